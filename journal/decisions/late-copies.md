# A late copy of a request undid what its client had done since

Topic: Exactly once

Found by models testing replication, the clients and the host. The writes and the changes of the cluster were found by reading the code.

## How it showed

A robot sent its opening to a node that had just been cut off or paused, got no answer, and opened its session elsewhere. When the node returned, the robot got
`session_superseded`. With the same key that took a fault longer than the retry window; with a new key, a few seconds. A pause, release, claim or drain that had got 504 could
likewise take effect hours later.

## Cause

A request had no age. It could wait without a limit in a socket, in the queue of an apply thread, on a relay link, and in the `Outbox`.
Only a session's floor stopped a late write, and an opening had nothing but its key, which expired with the window.

## Fix

Dropping old messages from the `Outbox` was considered. It would miss the other three places and the sequencer's intake, and break the rule that a sender's messages
have no gaps. So the age goes into the log, and every replica judges it at delivery.

- A message has `Terms`: when its request may have arrived, and when it expires, which is when its caller is told 504. Both are in elapsed time, since group time stops
  while all replicas are down. A copy that expires while its caller still waits is sent again. The directory's messages expire too.
- What waited in the socket of a stopped process looks new. `Pauses` notices the stop, and dates what is read just afterwards back to its start. The age goes with a request that is passed on.
  A peer link that falls silent is reset, since a closed socket goes on sending for minutes.
- An opening is refused if its worker has opened a session since it arrived. The node does not send it again, as it cannot know whether anybody is waiting; a client that is will retry.
  Within the 100 ms by which replicas' clocks may differ, an opening that is ordered in 250 ms wins, so that opening twice in a row is never refused on a healthy cluster.
- A named worker's keys last 24 hours, so a copy of an opening that was applied is recognised wherever it has waited.

## Cost

About 9 bytes for each operation in the log, 8 for each that is passed on, and two small rows for each opening, for a day or two. For up to a second after a pause of 3 s, a node refuses
writes with `no_quorum`. A group that cannot order anything within 4 s applies nothing, where retries would have found the results before. Operations have version 5; earlier ones never expire.

## What is left

A copy that is held up before it reaches any node, under a key that none has seen, is byte for byte what a rebooted device would send. Only its client could order the two, with a counter that outlasts reboots
or a clock that it trusts, and the API asks for neither. An entry that a sequencer ordered just as it lost its majority counts when the group returns: a majority may hold it, and it may have been acknowledged.
It comes before all later operations.

## Test

`LateCopiesTest`, `PausesTest`, `RouterTest.aReplicaHearsOfAPauseAnywhereOnTheWay`, `StewardTest`, and `GivenUpScenariosTest`, whose last test is expected to fail.
`LateCopyChecker` watches every simulated run; the planted bugs are `copy-never-expires` and `late-opening-supersedes`.
