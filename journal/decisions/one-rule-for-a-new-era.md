# One rule for a new era

Topic: Exactly once

A recovery and a restore both go on without entries that clients were told of, and each had its own partial defence. Four runs of 0.4.0 showed the holes: a retry was applied again after `recover`, a new queue gave out a pallet after a restore, a `Worker` repeated a finished task, and replaced nodes served from old images. Now the directory grants each era, its first view ends the sessions and quarantines the whole group, and a node that is told of its removal stops.

## The grant

A replica asks its host for an era just before a flush that needs one, and the host asks the directory. The request names the era, a nonce, and the era of the lineup that it counted its majority in. The directory refuses an era that is not above all earlier ones, and a request whose lineup has been replaced.

| option | why not |
|---|---|
| The command asks, and hands the era to the nodes | A restored group has no command at hand, and every caller of `Replica.recover` would need the step |
| Keep the consent in the map, and mark the grant as used | Any replica with an older map could then begin the era again, so each group would have to wait for the mark, and a second beginning would already be on disks |
| Record the renewed lineup with the grant | A recovery that fails would fence the group's real disks, which until then end the wait with nothing lost. A replica that the lineup leaves out could also drop the log that is to be adopted |
| Put each era 3,600 above the last | Each failed attempt would put tokens an hour ahead of the clock, and a later restore's tokens would be smaller |

So a grant lives in one process's memory, and serves for one flush. If that process dies, the era stays unused. The last two options are what a promotion needs, since its old side may be running: the asker can name a higher era already, and the request can gain seats.

At first a flush that failed could be tried again under the same grant. [That began an era twice](../bugs/era-begun-twice.md), so each flush now has its own.

## Level 2

A replica of 0.4.0 applies a recovery's view without any quarantine, so no rule can hang on that view.

| option | why not |
|---|---|
| Refuse claims before they are ordered | Messages from before the recovery are sent again after it, and a resume needs a replicated record that 0.4.0 drops from its snapshots |
| Raise only the group's level | A node of 0.4.0 that returns, or gets the group by a move, halts with all its other groups. The map could hold no grant |
| Raise the cluster's level first | Chosen. The hello already keeps older nodes out |

The first view has a new cause, which 0.4.0 cannot decode, and old recoveries in a log keep their old meaning. The view itself raises the group's level, since the entry that did so may be lost. The price is that a half-upgraded cluster must finish its upgrade, or go back, before a recovery. A restore writes level 3 into each group, so 0.4.0 never serves its rows unpaused. The first plan was to refuse files from an earlier `init`, but an operator may keep those ready with their certificates, so a restored group raises the cluster's level before it begins. What 0.4.0 restored keeps its paused queues and its lifted tokens, and `resume` still unpauses them.

## The first view

- **Sessions** below one stored number decide nothing. Dropping them would be simpler, but would refuse results that survived. `superseded` also becomes `session_expired`, since it promises that the operation was never applied.
- **The quarantine lists the prefixes that are resumed**, not the queues that are held, since lost entries may have made any zone. It is one row, so splits and snapshots carry it. A new site has no such row, so its zones' former owners withhold their report until the resume.
- **Holders** get 503 at their opening. Refusing only `extend` would stop our Workers, which renew before they start, but not a program that goes by `held`. Both are refused.
- **Tokens** are renewed by a job, and none counts meanwhile. The former single offset needs consecutive tickets, which only an offline pass could give. Adding the era's date to tickets that are dated already would pass 2^53 within four eras.
- **Leases.** One hold for the group would keep resumed zones' leases running for as long as any other zone waits. Postponed alarms are looked at again by each timer message, so quarantined ones would crowd out the rest. They go to an index of their own.

No recovery skips the quarantine. Whenever the disks can show that nothing is lost, an ordinary flush serves without one.

## A tail that others have decided otherwise

A model's check under load recovered a group from a sequencer that had been cut off. Its last entries had never been stable, and the lost majority had given the same operation IDs other results. A retry then got the survivor's result, and an aborted cancel took effect. The kept position was 3090, where the histories had parted at 3081.

| option | why not |
|---|---|
| Drop what the survivor did not know to be stable | A follower learns that last, so every recovery would lose acknowledged work that it has |
| Keep those entries, but answer `session_expired` for them | The first view would have to carry the position, and the aborted operation would still take effect. It helps only a client that retries after it was answered. One that was not answered is told what the surviving history holds |

So it is an assumption, and `recover` says so before it asks.

## Adoption

A group that is adopted from a second owner has lost nothing of its own, so it was first left out. A trial then gave one pallet to two robots, the second with token 11 after one of sixteen digits. A log entry that only quarantines would have needed its own rules for tokens, sessions and later eras. Instead the map requires an era above the second owners', and the usual flush begins it. The duty is judged by the lineup's era, not the epoch's: a failed flush can leave a later, ordinary one in the new era without its first view.

## Removed nodes

Two hellos within a minute, from peers with valid certificates, stop the node. It first writes a file, since its next start may reach only nodes as old. A node that is leaving waits 3 s for its last map, or an orderly removal would end in an exit by chance. Old nodes that reach no present member still serve.

## Reproductions that had to change

Three scripts for earlier bugs went on after a recovery or a restore without a resume. Their mended copies run `viewq resume` first: those on the order of held tasks, on a moved zone's set-aside copy, and on restored tokens. The last also opens a new session after its recovery, and takes the renewed token from it. Their verdicts are unchanged.

A fourth failed now and then, and showed a race that 0.4.0 has too. A recovered parent told its host of a split before it asked for the child's backup, so the host could start the child empty.
