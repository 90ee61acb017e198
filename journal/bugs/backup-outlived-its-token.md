# A revoked admin read on in a backup

Topic: Tokens and certificates

Found by a model testing tokens.

## How it showed

An admin began a backup at a node, which was then cut off. `viewq revoke` exited with 0, and said that the token could read no task. The token then fetched all 10,000 payloads from that node.

## Cause

The group judged the token once, when it was frozen. Each chunk was checked only against the node's own list of revocations.

## Fix

For each chunk, the node makes the smallest read of the group with the caller's token (`TokenCheck`), while it reads the chunk. Any replica may answer, and the read is repeated through a failover, since a failed chunk makes the command copy the whole group again.

The other reads that last were looked at. Waiting claims and waiting reads of events are judged when they are answered, and a search by each group.
The feed of many zones had the same mistake in the late answers that it keeps: see [fixed places](feed-places.md).

## Cost

In a secure cluster, a chunk of 1 MiB takes at least one round trip within the group, and a node that loses its group's majority stops giving chunks.

## Test

`BackupPagesTest.theGroupJudgesTheTokenForEachChunkAlsoThroughAFailover`.
