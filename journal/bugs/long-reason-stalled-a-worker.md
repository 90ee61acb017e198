# A long exception stalled a Worker on a full disk

Topic: Workers

Found by a model testing the clients.

**How it showed.** A handler raised with 150 characters. The Worker did none of its other 19 tasks in a minute.

**Cause.** A low disk refuses reasons of over 128 bytes, and the Worker retried for ever.

**Fix.** It is treated like a completion that also claims: after a second, a plain report follows, with the reason's first 128 bytes. The token lets only one apply.
The first version did so after any second without an answer, and a further model saw an outage of 2 s cut half of the reasons. Now a node must have refused the full one.

**Test.** `BusyWorkerTest` and `test_worker.py`.
