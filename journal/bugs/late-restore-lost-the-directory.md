# Groups that were restored late waited without saying what helps

Topic: Backups, founding and recovery

Met once by a test on a loaded machine, and then reproduced.

**How it showed.** With one replica, a host was left out of a restore, started, emptied and restored. Its groups then waited for "the directory's word", though every node ran.

**Cause.** The directory had been founded on that host, and its only copy went when the host was emptied. A node cannot tell that from a wrong data path, so only an operator may end the wait.

**Fix.** The reason now names `viewq recover`, which loses no task here.

**Cost.** None.

**Test.** `LateRestoreTest`.
