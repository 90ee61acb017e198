# An exception that could not be described kept its task for ever

Topic: Commands

Found by a model testing the clients.

**How it showed.** A Java exception whose `getMessage` threw, or a dataclass that extended `GiveBackError`, left its task held and renewed.

**Cause.** Turning it into an outcome threw, and the handler's thread ended without one.

**Fix.** Such an exception is a crash like any other. Python also describes a result's encoding error without trusting its `__str__`.

**Test.** `BusyWorkerTest` and `test_worker.py`.
