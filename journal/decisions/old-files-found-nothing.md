# Old files counted as permission to begin

Topic: The cluster

## Problem

`node.toml` and `cluster.map` can be copies of any age, yet silence plus those files let a group begin. Each earlier fix added a veto
([founding](founding.md), [reinstalls](../bugs/first-nodes-installed-anew.md), [read-only directories](../bugs/read-only-node-directory.md),
[maps from mid-move](../bugs/recovery-by-a-map-from-mid-move.md)), and six cases were left. `OldFilesTest` was written first and run against
the code before the change: 11 of its 12 cases failed. The twelfth guards what already worked.

| case | what happened before |
|---|---|
| First nodes installed anew while the cluster is out of reach | They founded a second cluster. |
| The same, followed by `viewq cluster recover` | A second directory, from the map that `node.toml` implies. |
| A host of a restored cluster installed and restored again | It founded its groups from the backup, with no word from anybody. |
| `recover --start-empty` on nodes with a `cluster.map` from before a move | The group served twice. |
| `POST /v1/node/recover` that names a moving group | It started empty. Only the command asked the group's new nodes. |
| All disks lost, and hosts installed from files that missed a revocation | The recovered cluster took the revoked token. |

## The rule

A file that can be copied never authorises a beginning for long.

| what begins | needs | where |
|---|---|---|
| The directory | A word of the last day, from `init`, `restore` or `viewq cluster found`, and the roll call as before | `FoundingPermit`, `FoundingGuard` |
| A data group, empty or from a backup | The running directory's map, read behind a barrier | `FoundingGuard` |
| The same, in a recovery | That map, read for this order, and answers from the nodes that the group was moving to | `Inquiry` |
| The directory, in a recovery from empty disks | A map that comes from some data directory | `MapCache.isFromData` |

A restart needs none of this, so nodes that are cut off from the directory start and fail over as before.

## Choices

| question | options | choice |
|---|---|---|
| How old are the files? | Their modification time; a date inside | The date. `scp` and configuration tools renew the other. Files of 0.2.0 have none, and count as old. |
| Where does a restore leave its date? | In `node.toml`; in the data directory | The data directory. The node's own may be read-only, and is what gets copied. |
| Does `init --for-restore` count as a word? | As any `init`; only the restore does | Only the restore. Nodes that were started too soon used to found the directory, and emptying them for the restore then lost it. Under the new rule that would have ended the cluster. |
| The directory's only node was left out of a restore | Ask for `cluster found`; pass the word on | It is passed along the map's links, since restored groups used to serve in that case. |
| How does a node know that a map is from a data directory? | Whether it is in its own | Not enough: a node saved whatever a peer gave it, so two reinstalled hosts would each have turned the other's `cluster.map` into one. The fact now travels with the map, and no other map is saved. |
| How does a node ask a move's targets? | Wait for their reports; ask which groups they hold | It asks. Waiting [had failed before](../bugs/recovery-by-a-map-from-mid-move.md). |
| What does the barrier's answer carry? | The map; its version | The version. Every node of a new cluster asks at once. |

A first plan let only a saved map vouch for the directory. But 0.2.0 could leave a restored cluster serving with no map at all, and its directory could then
never have been recovered. So a data directory with a group's own history vouches too.

The calls to a founder's first address (`Sentry`) were meant to end after the first day. They stay: a restore or `cluster found` gives a new word at any age,
and then only that call stops first nodes while the cluster runs elsewhere.

## Deleted

`empty_start_obstacle`; the rules that held moves up while `cluster.map` could not be written; the rule that commands write no map with an unfounded group;
the command's own check of a move's targets; and the special case for nodes that an earlier release's restore left out.

## Cost

- A cluster that first starts over a day after `init` needs one more command.
- With every disk lost, the cluster is gone. `viewq init` makes a new identity and signing key, so no revoked token comes back.
- A data group begins one round trip to the directory later. A restored group used to need no directory, and now waits for its founding, and so for the roll call.
- To start a group empty, the directory must serve. `viewq recover` recovers both in one run.

## What no rule can close

Dead and cut off look alike. Hosts that are reinstalled behind a cut on the first day, or restored again with all of the cluster's first nodes, see exactly what they
saw at their first start. So do nodes whose operator runs `cluster found` there. A group whose founding never reached the directory is founded again if every one
of its hosts is then installed anew.
