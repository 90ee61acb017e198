# A split that no map knows comes back from its parent

Topic: Backups, founding and recovery

A replica forks when its log says so, which may be before its node's map does. If every map that had the split is then lost, the parent still refuses the moved zones, and the recovered directory sends them to it. The zones had no group, and their tasks stayed in a store that never started. `UnrecordedForkScenariosTest` pinned that.

Now the parent's sequencer reports any split of its own state that the map lacks. The directory records it under the next free number, on the parent's nodes, and the child waits for `viewq recover`.

| option | why not |
|---|---|
| Let no replica hold or apply the entry before its map has the split | [Rejected earlier](../bugs/forgotten-child-under-a-new-number.md): a site that is cut off would stall the parent |
| The parent takes the zones back | It has purged their tasks, and both sides have numbered on from the same counters |
| Set the child aside, for an import | The zones would still need an owner, and an import keeps neither holders nor history |
| The node with the fork reports it at its start | The parent may go on without the split, so only its serving history can say. That report would have been needed as well |
| The node writes the split into its own map, for an adoption | That map would be one that no directory made, under a version that one did |

## The child

- **It needs an operator's word and a new era.** It may have served on the lost disks, so robots may be at its pallets. A `Reseating` gives both, and the quarantine.
- **It waits for unheard nodes**, like any new group. The child may be alive on them, and their map is then adopted with nothing lost.
- **It takes the place of an undecided split of the same parent.** No replica reports its copy for such a split meanwhile, since a group's splits must keep their order.

## Its number

The parent's state does not hold the child's number, and the directory may have given that out again while the parent waited. So a node matches stores to groups by the split's version, and copies a store that is under the wrong number.
A store that is in another group's way first moves to a spare number, above all that a map can have. To hold the number back instead would cost that group a replica, and two forks that must swap numbers would wait for each other.
A replica that applies the entry only after the number has gone to another group forks straight to the spare one. A fork is set aside once its parent serves without the split.

## A wrong guess

The pinned test was thought to recover the parent. Its three disks were old but intact, so the parent came back by a cold start, with nobody's word. A fix inside `viewq recover` would have missed that.

## Limits

- It needs level 3. Below that, the sequencer logs that the level must be raised.
- The child appears only once the parent serves, so `viewq recover` may have to be run a second time.
- It stays at its parent's site, since the split's destination is in no state. The move can be repeated.
- The copy under a new number ran only in the simulator, on stores in memory.

**Tests.** `UnrecordedForkScenariosTest`, `ForgottenSplitsTest`, and the planted bug `forgotten-split-unreported`.
