# A child that ran its own Worker shed its parent's mark

Topic: Workers

Found by a model that tested the devices, before the marks were released.

**How it showed.** A robot's handler started a program for its arm, which also ran a Worker. The robot's program crashed. Its successor started a second arm at once, and both moved for one task, in Python and in Java.

**Cause.** A process had one [mark](../decisions/marking-a-workers-processes.md). The arm's Worker replaced the robot's with its own. A child whose Worker had begun first never got the robot's.

**Fix.** The soft limit is a process's own mark, and the hard limit has that of the program which started it. A successor looks at both. It leaves out its own processes, since a program may start its own successor.

Keeping only the inherited mark would have been safe too, but then every worker that another had started would wait for its living parent. Replacing a mark once its owner is dead is not safe: the arm may take its first task just after the robot's crash.

**Cost.** A worker two levels below another cannot be marked, and waits out its leases after a crash.

**Tests.** `test_device_lock.py` leaves three more kinds of real child. `DeviceLockTest.norWhileAChildIsLeftThatRunsAWorkerOfItsOwn` has Java's side.
