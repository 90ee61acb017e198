# A recovery began an era in which others had served

Topic: Backups, founding and recovery

Found by a model reading the code, and reproduced in the simulator.

**How it showed.** C is granted an era, promises its first epoch, and its flush fails. The real disks of A and B return, hear of that promise, and go on in that era by an ordinary flush. They give out its tokens and session numbers, unseen by C, and are lost again. The next recovery at C used the old grant, so the same numbers would be given out twice.

**A wrong guess** was that this needed both losses within the 10 s of a consent. The grant outlived its consent, for as long as the replica saw no view. The test waits 25 s.

**Fix.** A grant serves for one flush: it is dropped once any promise in its era is known. One that was never used is dropped when a lineup of that era or a later one is on record. A failed flush now costs one era, which is one second of tokens.

**That left a single flush.** C's wedge reaches the real disks, and C is paused, so its flush never fails. They serve in its era, and go back to their blank disks, with which C then finishes. The simulator reproduced it, once C heard nothing meanwhile and had the 4 s of patience of a third flush.

**Second fix.** The cause was on the other side: an ordinary flush entered an era that had been granted to another. It now asks for its own, and keeps its usual view, so it still needs no resume. If the earlier era is reported after all, the map has the group begin one above both, so that tokens still rise.

| option | why not |
|---|---|
| The candidate checks its peers' incarnations, or the wall clock | The real disks can serve after its last check, and even after its view |
| The ordinary flush stays in its old era | The replica that promised could never rejoin |
| Tokens and sessions leap only at an era's first view | Two histories would still share an era of epochs, within which nothing is set aside |
| Require another era after any later grant | Candidates that ask at once would overtake each other for ever. So the grant remembers the last ordinary one |

The price is that such a flush needs the directory. The directory's own group, and any at level 2, have no grants and keep the old rule.

**Test.** `EraScenariosTest.anEraInWhichOthersMayHaveServedSinceAFailedFlushIsNotBegun`, `norIsOneInWhichTheyHaveServedWhileItsCandidateWasPaused`, and the planted bugs `era-kept-after-a-failed-flush` and `ordinary-flush-shares-an-era`.
