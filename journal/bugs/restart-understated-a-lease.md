# A successor waited too little just after a restart of all replicas

Topic: Leases, sessions and time

Found by a model testing the clients.

**How it showed.** For leases of 2 to 5 s, `held` gave an end up to 0.65 s before the predecessor would have halted.

**Cause.** So that a lease [never seems to grow](quiet-time.md), a node then shows it as shorter, by a second or a fifteenth. It does so even for one that began after the restart, since a task does not say when its lease began.

**Fix.** A successor adds that much to its wait, which also works with nodes of 0.3.0. A reboot in mid-task costs up to 22 s more under the default lease.

**Test.** `WorkerDoubtsTest` and `test_worker.py`.
