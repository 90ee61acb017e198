# Which assumptions are needed, and which were only unfixed

Topic: Backups, founding and recovery

A model listed every way in which 0.5.0 was admitted to lose confirmed work. Ten rested on an assumption of the manual. An assumption is earned only if a harmful history and a harmless one look the same to every node that must act, and the harmless one must go on.
So each was tried, and then fixed or given such a pair.

| case | shown by | verdict |
|---|---|---|
| A machine is restored with its memory | The simulator | Narrowed. A peer exposes it after its own restart too |
| Most disks go back to images | Three real nodes of 0.5.0 | [Fixed](../bugs/two-images-undid-confirmed-work.md) wherever a peer has seen them since |
| The last batch before a power cut is damaged twice | `StartupTest` | Not closed. It takes a second sync in every answer |
| A replaced disk passes for intact | `OldDiskTest` | [The clock's part is fixed](../bugs/former-disk-can-pass-for-intact.md#a-clock-that-was-set-back). The rest only delays |
| The directory is recovered from before a site | `NewSitesTest`, `ForgottenScenariosTest` | No fix is possible |
| `--start-empty` begins a group that has moved | It did not repeat on six real nodes of 0.5.0 | Closed long ago. Two entries still called it open |
| First nodes are installed anew on the first day | `OldFilesTest` | [Fixed without a reboot](../bugs/reinstall-without-a-reboot-founded-again.md). Otherwise only a founding command would do |
| A parent is recovered while its child is cut off | Seed 3062000165, on d43fe30d | No fix is possible |
| One era of the directory gets two histories | The simulator | [Fixed](../bugs/directory-shared-an-era.md), but for two recoveries in one second |
| An upgrade from 0.3.0 with damaged locks loses a claim | Not run again | No new release can prevent it |

## Images, with memory or without

B's image is taken, and C stops before it has seen B sync again. A and B confirm a task. A is lost or goes back too, and B returns from the image.
B and C are then bit for bit what they would be if B had been paused, or had lost power, at the moment of the image, and no task had been sent. There they must serve. So an image is exposed only by a node that saw the machine later, and that it meets before it is counted.

| further witness | why not |
|---|---|
| The hypervisor's generation id | It covers only hypervisors that offer one, and no machine here could test it |
| A client's last position | It comes after the group has formed, and any client could then stop a group with a false one |
| Setting an exposed image aside, as one with memory is | It was the first plan. It stops the node, and needs an exception for every copy that is put back on purpose |

A first version let any peer's count condemn a disk, and so condemned a history that an operator had recovered. An existing scenario caught that.

## The last batch

Take a disk whose last sync had not returned, with one sector missing, and one whose sync had returned, and which then lost that sector. They are the same, and the first is what every power cut under load leaves.
Only a record that becomes durable after the batch and before the answer parts them.

| way | verdict |
|---|---|
| Sync the mark after each batch | For 4 KiB batches on ext4 on a shared virtual disk, the median rose from 125, 167 and 142 µs to 288, 322 and 346 µs, and the 99th percentile from 417, 951 and 599 µs to 1,447, 1,973 and 1,579 µs. Those are three alternating runs of 1,000 bare writes and syncs. Every answer would pay it |
| Write the mark with the batch, under one sync | The mark can land while the batch tears, so a sound disk would be condemned |
| Count a disk with a torn batch as lost | A power cut under load tears most of them, and the group would wait for a person |
| The peers' milestones | They came free with the fix for images, and expose a lost batch that a peer had heard of. But a peer that loses power too has saved them up to a second earlier, so the cut of all machines stays open |

## A replaced disk

A former disk with other groups than its successor's looks like one whose successor began from an outdated map, and never had some of them. The former disk is then their only copy on this node. One that only releases before 0.2.0 used has no note, like a disk that an operator brings in on purpose.
Both are kept as unproven. No cold start counts them, since the roster names another disk.

## A recovery while nodes are only cut off

A directory that is recovered from before a site has, on all disks in reach, the bytes of a cluster that never had the site. The site meanwhile sees only a cut uplink, through which it must serve. So both own the zones once the operator recovers their groups, and no rule on either side can differ from the harmless case. What can be done is done: `recover` asks first, and the first contact fences one side and saves its tasks.

Seed 3062000165 is the same pair, for a move. Two nodes went back to before a zone's move, and the operator recovered the parent there, twice, while the other two served the child behind a cut. The zone had two histories for 15 s.
At the reunion the child was made again from the recovered parent, and the old child was set aside whole, like the parent's own old history. Had the two been destroyed, as the operator vouched, the recovering nodes would have seen the same. The checker excuses a task only if its own group was recovered, and was left as it is.

## An empty start of a group that has moved

Three first nodes were drained, and came back empty while their successors were off: once with their files from before the change, and once with a `cluster.map` from its beginning. Both `recover` commands refused each time, and the successors still had the task.
[An empty start needs the running directory](old-files-found-nothing.md), and that is recovered only from a map in some data directory. What is left is a directory recovered from an old disk, which is the case above.

## First nodes on the first day

After a reinstall and a reboot behind a cut, the machines have the files, the empty disks and the network of their first start. Only the date differs, and by no more than a slow first start.
A node's choice depends only on those, so a rule that founds in the one history founds in the other. Something must differ that a person or an outside store supplies.

| option | verdict |
|---|---|
| Always demand `viewq cluster found` | It closes the case, if the operator does not run it again. But every released procedure, unit and script starts the nodes and expects service |
| Mark `init`'s files as used | The commands that move a cluster off its first nodes already write `cluster.map` into them, and such files found nothing. A copy from before that cannot be reached |
| A shorter permit | It trades this case against first starts that wait for a person, and closes nothing |
| Refuse to drain the founders for a day | It would close the case while the clocks are right, and block the replacement of a machine that fails on the first day |
| Found only when a client or operator first asks | The devices that still list those nodes ask too, with good tokens |
| Have each founding draw a number, and stop the younger cluster when the two meet | It ends the second cluster sooner, but only once they are in reach, and its confirmed work is then as lost as now |
| Ask the witness | Built. It costs nothing, and covers a container that is made anew |

## Damaged locks in an upgrade from 0.3.0

Two nodes of 0.3.0 are a majority, and answer a claim by themselves from damage that is only in their state. The log is the same whether or not they acted on it, so the deciding node's next release, which [cannot compute that damage](../bugs/mended-replica-beside-damaged-ones.md#what-cannot-work), replays both cases alike.
Only a copy from the last old node could bring the answer over, and [its entry](../bugs/older-minority-answered-from-damaged-locks.md#what-stays-open) says why that would lose more. That step is also made by the frozen 0.4.0, which this release cannot change. Upgrading while devices are idle avoids it.
