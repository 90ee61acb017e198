# A signal handler could still hang the Python client

Topic: The Python client

Found by a model that sent signals to a loop of claims, after [the first fix](python-signal-handler.md).

**How it showed.** About one handler in 300 never returned from its enqueue.

**Cause.** The signal came while the main thread held the lock of `Nodes`. That lock was reentrant, but the handler's request runs on another thread, which needed it too.

**Fix.** `Nodes` and `Host` have no lock. Each change is a single step, and the known nodes are kept apart from their order, so that a race loses only a preference or a sample of the answer time.

A second model met the same on free-threaded 3.14, in the lock that every `threading.Thread` takes as it begins. A third met it in the look-up of a host name. All of the client's threads now start through `_thread`.

**Cost.** Two threads may look one name up at once.

**Test.** `SignalsTest.test_wherever_the_signal_comes` runs a handler at each line, and the test after it under that lock. `NamesTest` has the look-up. The fork test that held that lock now forks at each line.
