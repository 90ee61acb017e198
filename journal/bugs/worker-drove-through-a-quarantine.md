# A connected Worker drove through a quarantine

Topic: Workers

Found by a model that tested the clients and connectors.

**How it showed.** A restore lost a robot's last completion and its next claim. The robot was in reach, yet its job passed `check()` for all 30 s of the quarantine. `resume` then gave the task to a second robot, and both moved. Java and Python did the same.

**Cause.** On `session_expired` a worker only dropped its session. It learned of a lost task from the next opening, which a quarantine refuses to any holder.

**Fix.** All leases lapse with the session. A handler runs again once its task has been renewed in the new one. A late answer from the old session revives no lease.

**Cost.** A robot whose claim was kept now stands still through the quarantine too, as the manual says.

**Tests.** `WorkerOpeningTest.aJobStopsFromItsSessionsExpiryUntilItsTaskIsRenewed`, and its twin in `test_worker.py`.
