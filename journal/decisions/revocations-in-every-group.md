# A revocation is a write in every group

Topic: The cluster

This replaces the waiting of [three](../bugs/stale-nodes-vouched-for-each-other.md) [earlier](../bugs/revoked-token-behind-a-slow-link.md) [fixes](../bugs/revoked-token-behind-a-stale-neighbour.md), and gives [the full list](../bugs/full-list-of-revocations.md) five times the room.

## The problem

`revoke` exited with 0 once the directory had the id. The map then spread by gossip, and each node guessed whether its copy was current. A group whose majority had missed it took the token for everything.
What must hold: after exit code 0 no group takes the token, whatever fails. And a site that is cut off must still restart and serve.

The first entry said that waiting for every group would stop revocations while one is down. It need not: a revocation takes effect wherever it reaches, and only its *confirmation* waits.

## The light design, and why it was not built

`revoke` succeeds once a majority of each group's nodes have saved the map, and a starting node serves a group once a majority of its nodes have answered. That guards starts alone.

| hole | why |
|---|---|
| A node of the minority is paused or cut off during the revocation, and never restarts | It still counts as current. When it is back, the robot's claim races the map, and the group orders it without knowing whose it is. A node without replicas is in no majority at all. |
| The two majorities meet in one node, which has lost its disk or gone back to an old `cluster.map` | The map is no part of the group, so nothing stops that node from answering. |
| A group moves | Its new majority need not have saved that version. |

The first needs only one pause. On three real nodes, one was stopped during a revocation, and four reads with the token were left in its sockets. In five rounds, release 0.2.0 answered all 20, and this design refused all 20.
The light design would have acted as 0.2.0, since the two running nodes were a majority, and none restarted.
To close it, either `revoke` waits for *all* nodes, and fails whenever one is down, or the group checks. The other two are what a group's log already solves.

## The design

- A request carries a `Bearer`: 8 bytes of its token id's digest. A logged write grows by 9 bytes in a secure cluster, and by 1 in any other.
- `RevocationCopier` has the sequencer log what its node knows and the group lacks. It logs differences, so a failover costs nothing, and a stale sequencer takes nothing back.
- The group refuses a write at delivery, and a read or backup behind its barrier. A check before sending would miss a replica that lags. A retry of a finished write gets `outcome_unknown`, since 401 says that nothing was applied.
- A copy is complete only in the era in which the directory's answer was added to it. The question is asked after the era has begun, so the answer has whatever the recovery took from the log. A restart keeps its era, and needs no directory.
- A change of the cluster carries its token's id, and the directory checks it.
- `RevocationProbe` reads from each group until it has the ids. It runs within the request that made the change, since an admin who revokes their own token cannot send another. It asks for ids, not a version, because a recovered directory can make a higher version that lacks them.

| not chosen | why |
|---|---|
| The log holds only the map's version, and requests the version that they were checked at | Every revocation would refuse all requests in flight, and a node behind a slow link would serve nobody until it had the map. |
| The directory pushes the whole list to each group | 160 KB for each group at each failover, or the same differences kept in another place. |
| Deleting the 503s of a starting node | It would accept a revoked token's `authenticate` and show it its pages for a moment after each start. The wait stays, but no task depends on it, so `AwaitedMap`, its frame and the calls on a group's nodes are gone. |

**The price.** A secure group that is new, upgraded or recovered serves no token while the directory is down. And `revoke` fails while a group is.

## Exit code 4 for a revoked token

| when | cause | now |
|---|---|---|
| Most nodes are down | The client ends a call only if half of the nodes refuse its token, since one may have another key | A command takes one node's word for a revocation, and exits with 6 |
| The node lacks the map, and the group refuses. The first test of this design found it | The client connected again, was let in, and was refused again, until its time was up | The node remembers a token that a group has refused on the native port |

## Room under a new key

An id does not say which key signed its token.

| option | why not |
|---|---|
| File an id under the key of the node that took the revocation | Halfway through a change of keys, an old node files a new key's token under the old key, and it is dropped with that. |
| The first revocation under a new key retires the old | A node whose old key was never recorded would pass for the newest, and void every token in use. |
| Put the key into new ids | Tokens that other programs sign, or an older command, have no such mark. |
| Record keys in the order in which nodes show them. When the list is full, retire those before the proposer's, and drop the ids revoked before its key was seen | Built first, and taken out again; commit `751d5449` has it. A token that was revoked before any node had its key went with the older keys, and worked again. The map's new field also broke the commands of 0.2.0, so it needed a header to ask for it. |
| Hide a check of the key in the id's 16 digits | With 16 bits, one foreign id in 65,536 passes for the old key's. With 24, two of a million tokens share an id one time in three. |
| Longer ids, or `revoke` sends the key from `issued.tsv` | Exact, but nodes of 0.2.0 refuse both, and every token issued so far would stay on the list anyway. |
| **Never drop an id, and allow 100,000** | Chosen. |

The cause was the wish to drop ids at all. Two ids that were revoked at the same moment look alike, whichever key signed them, so every rule that goes by time is wrong for one of them.
A list that only grows merges by union, and needs no keys in the map, in requests or in logs. That deleted about 300 lines.

**The price.** The limit is for a cluster's life: two and a half times the largest fleet that we plan for, or 50 tokens a day for five years. A full list costs each replica 800 KB, and each version of the map about as much.
`RevokedTokensTest` fills it on two real nodes, across a change of keys.

## Groups give revocations back

At first they flowed only from the directory to the groups. Nodes gave back what their maps had, but a recovered group took a token that only other groups' logs still refused.

- Each replica now tells its node what its log has, even without a quorum. The node refuses those tokens, and its sequencers copy them into their groups.
- If the map still lacks one after the directory has answered, the node revokes it again. Without that question, every ordinary revocation would be listed twice, since a log often outruns the map.
- A log has only digests, and an id cannot be got from one. So the map's list takes `sha256:` and the digest as well.
- Telling alone leaves a moment in which a recovered group has the directory's answer, and the other group's word is still on its way. So the node of a *recovered* group first reads the list of every group.
  It sends the sum of the digests that it knows, and a group with the same sum sends nothing, since a full list is 800 KB.

It waits 2 s for a group that is down, and no longer. Otherwise one group that the operator has chosen to wait for would keep all recovered ones from serving. What only that group knows comes back with it, like all else that only absent nodes have.
That return has no test on real nodes. In the one that was tried, with two nodes, `recover` never ended while the second was away.

## Tests that changed

| test | change |
|---|---|
| `aMajorityOfOneGroupThatMissedARevocationRefusesTheToken` | It had `revoke` succeed while a group was down, which is the fault. `RevokedTokensTest` has both halves: the failure, and a node on old files without the directory. |
| `AnnouncedMapTest`, `AwaitedMapTest` | Deleted with the waiting that they tested. `RevokedTokensTest` shows that a node without the map gives the token nothing. |
| `aRecoveredDirectoryKeepsTheRevocationsOfEveryNodeAndUsesNoVersionTwice` | It revokes while a group is down, so it proposes the change itself. Its checks are the same. |
| `aNodeThatHasLostEveryMapTakesNoTokenThoughItsGroupServes` | The node now learns of the revocation from its group, and says 401 at once. A second token, which is not revoked, shows the 503. |
| `LogMessageTest.keepsItsFormat` | One more byte, which says that there is no token. |
