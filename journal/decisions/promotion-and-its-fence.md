# A promotion, and its fence

Topic: Backups, founding and recovery

A standby's copies could only be backed up and restored, which took as long as the data is large. Now `standby promote` makes them serve where they are. A site works while it is cut off, so nothing can stop the old side, and the design is about living with that: the new side sends no robot until a person says so, and the old side stops, and keeps its data, as soon as it hears. [The manual](../../docs/operating/losing-a-site.md) has the steps.

## One act

A promotion is the [reseating](backups-by-site.md) of a site's restore, onto the keepers, and then the [usual recovery](one-rule-for-a-new-era.md). A copy already handed its store to a replica when its node got a seat. So no flush, view or rule of the state machine was added, and `recover` can finish a promotion whose command was killed. `remove-site --discard` and `promote` share one loop (`ReseatedGroups`).

| option | why not |
|---|---|
| The map holds the consent, and the nodes recover by themselves | A keeper that comes late may have the best copy. The command can wait for every seat that runs, and a node cannot tell a slow peer from a dead one |
| The copy keeps its journal as it becomes a replica | Keepers that differ would be spared a local snapshot. But they draw level within moments of the site's loss, and the handover exists already |
| The command reports the kept positions | Entries arrive after it has looked, and a repeated command would have none. The new sequencer reports its first view's position to the map |

The new era is at least 3,600 above the old, so that an old side which runs on for days gives no token that the new side has passed. It is the date unless the last era is under an hour old. The price is that an undoing puts tokens an hour ahead of the clock.

## The old side

An old replica becomes a copy, in its own store and journal, and applies **all** of its log. Its last entries may have been acknowledged though only the sequencer knew them to be stable, and that disk may be the one that is gone. The copy notes the last position that was sure, and makes its journal a copy's before it applies more, so no crash leaves a replica with unstable entries in its state.

| option | why not |
|---|---|
| Set the data aside, as after a recovery | It doubles the space, leaves the tail unapplied, and an undoing would have to load it again |
| Let the old replicas go on among themselves, as on a fenced node | They would settle their tail. But timers would go on, and nobody could say that the era had ended |
| Leave the files, and run nothing | `gap` needs the tail's events, and an idle journal holds the node's log back |

An undoing is the same promotion the other way. It takes back the groups that the first one took, wherever they are by then. The position that it reports is where the two histories parted, and not where the old one ends.

## The confirmation

Each old node tells the directory that it has stopped. A majority of such words is not enough: one node can confirm, lose its disk, and be seated in the old era again before the next confirms. So the map notes the version that first had each word, and a node repeats its word, from the same process, once it has seen the others'. That shows one moment at which all had stopped.

A group that was moving may since have seated its recruit and released any one seat. It can take no further step without the map. So the rule is that too few of seats and recruit are left for a majority of the smallest roster, which is three of four, or two of three.

Destroyed nodes confirm nothing, and neither do removed ones, whose links are refused. For those an admin vouches. `replace-site` and `remove-site --discard` get the same record, which closed a hole: `revoke` exited with 0 while a replaced site that was cut off still took the token.

## A later era's clients

A robot that has been to the new side and then reaches the old would get 410, open a session there, and be sent to a pallet. The first idea was 503 for any session, generation or cursor from a later era. But a cluster that was made anew has era 0, and its robots' stored generations would be refused for ever. So the node asks the directory, and gives 503 only until that has answered. Only groups with a standby pay for the look at each request.

## What the tests found

The first 61 seeds passed, and the first version had these faults all the same:

| what happened | cause | found by |
|---|---|---|
| A child whose split lay in the gap started empty, and the command advised `--start-empty` | The check that its parent's copy was yet to be handed over went by the map before | 1 of 640 seeds, and real nodes. It showed only after an undoing, since the checker believed the kept position. It now also demands what the standby had |
| A split's child would not have been fenced after an earlier recovery | Its epochs are in its parent's era, and its lineup in era 0 | Reading the trace of a checker's false alarm, which had made the same mistake |
| An undoing left a zone that had been leaving the site | The standby no longer covered it | 2 of 701 seeds |
| A keeper that had restarted within 10 s of its first copy was said to have none | It had not yet saved when it was complete. A copy is a prefix all the same | Real nodes |
| A zone that was being split off for the lost host stayed behind, and the promoted parent gave it up | The standby no longer covered a child that had "arrived" without moving. It now covers any until it is founded. That child then moved home onto its own old copies, so no group now moves to a node that keeps its old data | One seed, twice |
| A directory that took a promotion back sent groups to the lost site | It had kept its older targets, and an undecided split | Two seeds |
| An undoing went ahead without `--force` after one zone of a group had been resumed | The command took "quarantined" for "nothing resumed" | A model testing on real nodes |

One seed set a whole disk aside after a crash. That was the simulator: with the real directory, a committed snapshot had never been durable there.

### A directory that has yet to be reminded

Three seeds recovered the directory from before the promotion, and it acted before the new side had reminded it.

| seed | what happened | cause | now |
|---|---|---|---|
| 5000001095 | The old side answered a session of the new with 410 | The directory told it that nothing was newer | It answers 503 while a node that may know of a promotion is unheard |
| 5000000291 | A split's child waited for good | The directory decided a split that the promotion had called off. The parent then went to the new side, and the child kept its seats at the old | The decision waits for the same nodes |
| 5000000426 | The standby never became current | Another site's zone was being split off for the promoted one. Taking the promotion back restored the targets of decided children only, so this one went to the keepers' nodes | It restores those of undecided children too |

A node counts as heard only once the map has all that it knows, so the marks that hold back new groups serve here too. Only the nodes of the standby's host are awaited, and during a switch those of both places. To await all would let any dead node hold these splits up. Reseating the child with its parent, as the promotion is taken back, had been tried for the second seed, and did not mend it.

That rule still read the standby from the recovered map. A directory from before the standby, or before its host, cannot know whom to wait for, and a scripted history showed the 410 again. So a site's node now doubts a later era while any node is unheard, or while it keeps a map that the directory lacks. The splits first kept the narrower rule, on the guess that they only wait. A trial of seeds that recover the directory from the cluster's first day disproved it in 1 of 201: the old side founded the child from its own history, and the promoted parent gave the zone up. So a split that is under way now waits for every unheard node that has a site. New splits were refused meanwhile anyway.

Groups without a standby were at first still exempt at other times, for fear that a session from before a site was added would look like a later era. That guess was wrong, since a new site's positions begin above its zones' former numbers. And once the checker no longer went by the node's own map, seed 5000000181 showed a site that was cut off before it had heard of its standby. So every site's group now looks at each request, which also covers a site that is replaced.

A promotion was also taken back only if the directory knew all its nodes and groups. That had looked like a loss of convenience. But after a keeper was replaced, or a zone split off, the adoption took the promotion's era without its fence, so `resume` needed no word while the old side served. Two scripted histories showed it. The adoption now restores the fence after the nodes and groups, and judges "recovered since" by the map from before. Until then the new side keeps its own map.

The directory's own group has no grants, and neither has a group at level 2, so the real disks can still serve in the era of a paused recovery. By reading, two histories then need those disks to return during the recovery and be lost again, which the assumption about `recover` rules out. It was [reproduced and fixed later](../bugs/directory-shared-an-era.md).

### A copy that has missed an era

Of 4,030 further seeds, 6 failed. One was the product's fault.

| seeds | what happened | now |
|---|---|---|
| 5000101489 | A keeper heard of neither an undoing nor its discard. The next promotion went on from that discarded history, and reported its position. Tasks before that position were missing, and `gap` would not have listed them | The fence records the era that it replaced, and the report names the era that it went on from. If that is earlier, the kept position is 0 |
| 5000100623, 5000100995, 5000101571, 5000103683 | The checker's fault. A zone was split off, and its new group then lost every disk in reach and was begun empty. The checker excused that only in the task's first group | It follows the zone through splits |
| 5000101528 | The checker's fault. It asked an old side that had yet to hear of its fence | It asks the nodes whose map has the fence |

The same holds for a copy from before a site's own `recover`. Refusing such a copy was the other option, but it may be all that is left. The true parting point is known only to the old side, which may be gone.

### Found by later seeds

| seed | what happened | now |
|---|---|---|
| 5000200210 | The site was cut off before it heard of its standby, and answered the new side's session with 410. The first guess was another gap, found by reading: a replica serves on between the directory's answer and the saving of that map | Every site's groups doubt later eras, and do so while the map has a later era than the replica |
| 5000200038 | A zone had left the promoted site for the host, which was then cut off. An undoing took the zone back, and the host answered 410, since the group had no standby | It doubts later eras in every group that an undoing could take |
| 5000200304, 5000203841 and others | In a switch the old site has keepers too. One pulled the new era before it heard of the promotion, or while the directory had forgotten that. Its copy then outranked the old data, so an undoing undid nothing | Such a copy is set aside once the map has the fence |
| 5000206933 | The old side got a split and its fence in one map. It served until that was on its disks, logged the split, and dropped the zone's rows, which an undoing then lacked. Forking there instead did not mend it | An old side takes no zones from such a map |
| 5000204669 | A keeper took a split's entry before it had prepared the fork, and before its own map had decided the split. The zone had no copy when the site was lost | It stops taking entries as soon as one replica is prepared. A keeper that gets no maps at all still copies the child anew |
| 5000203297, 5000205327 | The simulated operator's faults. It waited for a removed node to delete its data, and cut the power of a group's second seat of three | It does neither |

## Measured

Of the seeds 5000000000 to 5000001499, 1,497 passed, in 406 s on five threads. At over a CPU-second each, the goal of 50,000 was not reached. The three that failed are explained above. With their fixes, they and the first 80 seeds pass. The rest were not run again.

On nine secure nodes with 100,000 tasks, on a crowded machine, a site was cut off and promoted by a command that was killed and repeated. Both sides served, the fence was confirmed 2 s after the link returned, and an undoing took 6 s and brought the gap's enqueue and claim back. That is one run.

## Not closed

- A feed's reader that is behind the gap is not told that there was one. Only one that has passed its start gets 410.
- With three sites, the directory has two replicas left after one is lost. If one of those then loses power, no promotion is granted until the site returns or the directory is recovered.
- If a directory that has forgotten a promotion recovers the group at the old side, that later era wins, and the fence is gone. The operator has then said that the absent nodes are gone.
- `recover` only points to the standby. It cannot choose between a copy and the site's own disks.
- A copy that has never caught up counts as a copy. The table then has no time for it.

**Tests.** `PromotionsTest` has the map's rules, `PromotionScenariosTest` the histories, with seven planted bugs, and `PromoteTest` the commands on real nodes.
