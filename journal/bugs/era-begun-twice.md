# A recovery began an era in which others had served

Topic: Backups, founding and recovery

Found by a model reading the code, and reproduced in the simulator.

**How it showed.** C is granted an era, promises its first epoch, and its flush fails. The real disks of A and B return, hear of that promise, and go on in that era by an ordinary flush. They give out its tokens and session numbers, unseen by C, and are lost again. The next recovery at C used the old grant, so the same numbers would be given out twice.

**A wrong guess** was that this needed both losses within the 10 s of a consent. The grant outlived its consent, for as long as the replica saw no view. The test waits 25 s.

**Fix.** A grant serves for one flush: it is dropped once any promise in its era is known. One that was never used is dropped when a lineup of that era or a later one is on record. A failed flush now costs one era, which is one second of tokens.

**What is left**, by reading: within a single flush, a paused candidate whose peer goes to its real disk, serves, and comes back to a blank one.

**Test.** `EraScenariosTest.anEraInWhichOthersMayHaveServedSinceAFailedFlushIsNotBegun`, and the planted bug `era-kept-after-a-failed-flush`.
