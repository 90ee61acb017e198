# A restore hid a Worker's predecessor

Topic: Backups, founding and recovery

Found by a model testing the clients.

**How it showed.** After a restore, a cut-off process got through first and was cut off again. Its successor then moved at once, and both moved for 13 s of a lease of 15 s.

**Cause.** The successor knew of other openings by a rise of `resumed`, which a restore takes back.

**Fix.** After it has had to open a new session, a Worker waits out the lease of any task that has seen another opening. So a task that it had itself resumed is now halted once more.

**Test.** `WorkerDoubtsTest` and `test_worker.py`.
