# A Python Worker with 1,000 handlers lets short leases lapse

Found by a model testing the clients. It is open.

**How it shows.** With leases of 10 s and tasks of 20 s, 1,000 handlers had thousands of lapses in 70 s, and 300 had none. The machine's load was over 100. Handlers halt, so no two robots move.

**Cause.** The process is short of CPU for 500 renewals a second. A profile showed no single cost.

**What was tried.** The client now keeps as many idle connections as a Worker uses, in place of 16, so that renewals make no new handshakes. Three runs after that still had 475, 5,309 and 5,710 lapses. Untried: each `job.sleep` wakes four times a second, to notice that the device has slept, which the Worker's loop could do for all.
