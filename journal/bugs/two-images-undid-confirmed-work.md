# Two images undid confirmed work, though the third node knew better

Topic: Old, damaged and misplaced disks

The manual had it as an assumption. A model that listed the project's admissions pointed out that the evidence existed, and was thrown away.

## How it showed

On three real nodes of 0.5.0, n1 and n2 were copied whole, and ran on. n3 stopped, and the other two confirmed a task. All lost power, and n1 and n2 came back from their copies.
The group made a cold start, and answered 404 for the task. Nothing was logged.

## Cause

n3 had seen both disks further on than their images. But [milestones](machine-restored-with-its-memory.md) were compared only within one boot of a node, and its peers kept them in memory.

## Fix

A milestone names the disk as well as the boot. Peers only hand it back, so the heartbeat is unchanged, and a running node of 0.5.0 is a witness too.
Each node saves its peers' milestones once a second, in `peers-synced` beside `node.toml`. A node that is shown a later count from another boot makes its unproven replicas blank, and they keep their logs.
In the case above the group now waits, `status` says that only n3 is intact, and `viewq recover` goes on with a quarantine.

| choice | why |
|---|---|
| The node runs on, and sets nothing aside | Its log may be the best that is left, and `recover` can use it where it is. So a wrong verdict costs no data, and a copy that is put back on purpose needs no exception. That need was why this fix had been left |
| It ignores the peer that exposed it for 2 s | An exposed image could otherwise lead a flush that counts another, which has yet to meet the witness. On real nodes the second image met it 456 ms after the first |
| The file is outside the data directory | Release 0.5.0 refuses an emptied data directory with a file that it does not know. The file also outlasts the witness's own lost data |
| A recovered group ignores peers that it has not admitted | Without that, `RecoveryScenariosTest` waited for ever. Three images were recovered, the other two nodes returned during a power cut, and their old counts condemned the new history |

## Cost

- One more small write and sync a second in a busy node's own directory. No answer waits for it.
- An exposed image counts as a lost disk. After a power cut, a group of five with one image needs its other four, where any four did before. A group of three with two images needs `viewq recover`, even if the third had everything, since nothing shows that it had.

## Tests

`RestoredMachineScenariosTest`, with the planted bug `image-counts-as-intact`, `FailureDetectorTest` and `OldDiskTest.thePeersMilestonesOutlastARebootAndDamageToOthers`.
The simulator saves milestones at once and without disk work, so seeds without an image keep their timing.

`UnrecordedForkScenariosTest.soDoesAParentThatNeedsNoRecovery` relied on two images of three passing for intact. Its third node now lacks the file, as with a read-only directory, and a new case has the same history with the file.

## Exposed twice

Seed 818 then waited for ever. An image was exposed, caught up and was admitted. After a power cut, a peer that still had its old count exposed it again, and with two wiped disks that made three. This had been foreseen as a cost, but it counts a sound disk as lost, beyond the faults that really happened.

A node now notes the furthest count by which it has been exposed, once its replicas have had their 2 s to sync the fact, and ignores any that goes no further. The note lies in `peers-synced`, so an older image takes it back too.
Making the node's count leap past the evidence would be exact, but the leap would have to be durable before any peer saw it, or a crash would look like a restored memory.
`FailureDetectorTest.anImageIsExposedAgainOnlyForAFurtherLoss` has both sides of the rule.

[Three ways around this fix](images-that-the-third-node-did-not-expose.md) were closed later.
