# A restored secure cluster refused every request, while `status` said that all groups serve

Topic: Backups, founding and recovery

Found by a model testing the operator's tools.

**How it showed.** The nodes of `init --for-restore` were started, stopped, emptied, restored and started again. Every request got 503 "has yet to learn
which tokens are revoked". `status` exited with 0, and `recover` found nothing to do. `viewq cluster recover` ended it, and nothing was lost.

**Cause.** The first start founded the directory, whose data then went with every copy of its map. A node takes no token without a map that the
directory made. The commands looked only at the replicas, which were ready.

**Fix.** If the directory waits and some group serves, the commands ask each node for `/serving`. If all refuse, and none shows a published map, `status`
counts no group as serving, and both exit with 4 and name the command.

**Why the nodes still wait.** The [fallback on a serving group](stale-nodes-vouched-for-each-other.md) is not safe without a map. With that condition taken out, a node that
had lost its maps and was alone with its group took a revoked token. A stale map lacks the last revocations, but an implied one lacks them all.
To hear first from every node that it has no map either would be safe against that, but needs a roll call of the whole cluster, and was not built.

**Cost.** The outage lasts until the operator runs that command. With the directory down, the commands make one more request to each node.

**Tests.** In `ChangingClusterTest`, `commandsSayThatNodesWithoutAMapRefuseRequestsAndWhatEndsThat`. `aNodeThatHasLostEveryMapTakesNoTokenThoughItsGroupServes`
fails without the condition. `aRestoredClusterWhoseFirstDirectoryIsLostTakesTokens` is expected to fail.
