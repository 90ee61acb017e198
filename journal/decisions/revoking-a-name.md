# Revoking a name

Topic: Tokens and certificates

`revoke --name` turned the name into the ids in the local `issued.tsv`. A token from a copy of the directory went on working, and the command exited with 0. Now tokens carry their date, and the cluster revokes the name up to a second. That second is the latest that any clock or any token in use shows, and a replacement is dated after it, so that skewed clocks refuse too much and not too little.

## Where the date goes

`viewq token` needs no running cluster, so it cannot know the level, and nodes of 0.4.0 refuse an unknown claim. They do not read the header, which is signed all the same. So `iat` is there. The same goes for `site`, which only widens the claim `zones` by one zone.

## What "so far" means

| option | a token from a fast clock | a replacement from a copy that has not heard | chosen |
|---|---|---|---|
| The command's clock | Missed | Works | No |
| A counter for each name, and no clock | Covered | Always refused, until `cluster wait` | No: two operators are the very case |
| Nodes refuse dates in the future | Covered, if it ever worked | Works | No: one node's slow clock would lock every new device out |
| The latest of all clocks and of the dates that nodes have seen | Covered, if a running node has seen it | Works, unless some clock is ahead | Yes |

Each node keeps one number for that, the latest date that it has verified. One for each name would be tighter, but the cache of tokens evicts, and then it would miss. The price is that one token from a fast clock moves every name's revocation ahead. The command says so, and `viewq token` dates a replacement after the revocation in its own maps.

The command waits until that second is over. Otherwise a token issued just after it, from a copy, would be refused.

What is left: a token that is dated ahead of all clocks, is not on record, and has been seen by no running node.

## How it is stored

As an ordinary revocation: the digest of the name, and the second in the bits of the key's fingerprint. Real fingerprints are odd, so an even one is free. 0.4.0 stores and passes on such an entry as a token that nobody has. So the map, the groups' rows, the probes and the recoveries needed no change, and a name that is revoked during an upgrade holds at each node as soon as that is upgraded.

A third field was the plainer design. But it would have waited for level 3, and `revoke --name` would have had to fail or miss until then.

Groups judge a request by its name only from level 3, since the log entry must carry the name and the date: 13 more bytes. One trap: 0.4.0 keeps the unknown fields of a relayed opening, and logs them. So they are dropped when such an entry is read, too.

A restore drops these revocations as it does all others, which is safe because the new cluster has a new key.

The tokens on record are still revoked by their ids, for nodes of 0.4.0.

A name's revocation cannot lapse, since nothing says when an unrecorded token expires. They have a limit of their own, 50,000, which keeps a full list (4 MB) within one log entry.

## Tokens and sites

With sites, `token` demands `--site`, `--zones` or `--all-zones` for every role, since a supervisor's or a reader's token exposes as much as a device's. A prefix cannot say "`wh01` and `wh01-...`, but not `wh011`", hence `site`. It cannot leave out an inner site such as `wh01-annex` either, so `--site wh01` is then refused.
At first searches and feeds were narrowed to the prefix alone, with a remark in the manual. A model testing it showed the harm: a supervisor got an empty success while a task of the zone `wh01` was overdue, and `import` missed a label's earlier queue. So `ZonePrefix` now takes that zone to every group. The prefix `wh01` with a filter would have been less work, but it needs the shared groups, which a site that is cut off cannot reach.
The first version read only the map's finished sites. A test showed that a token issued just after `cluster add --site` slipped through, so planned sites count too.
