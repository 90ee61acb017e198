# A restarted Worker drove beside its predecessor's child

Topic: Workers

Found by two models, which tested the devices and what the code assumes of its libraries.

**How it showed.** A handler drove from a child process, and the program crashed. Its successor moved for the same task at once, for 6 to 12 s beside the child. That child had been forked while an earlier program still had the lock, or had closed its descriptors, or came from Python 3.14's fork server.

**Cause.** The lock file stood for all of a program's processes, but only some children of `fork` hold it. None that Java starts does.

**Fix.** Both clients [mark their processes](../decisions/marking-a-workers-processes.md), and a successor waits until none has the mark.

**Cost.** Some programs that resumed at once now wait. That entry lists them.

**Tests.** `test_device_lock.py` leaves seven kinds of real child, and passes on Python 3.11 and 3.14. `DeviceLockTest` has Java's side. Its made-up process that reuses an id now also has limits of its own.
