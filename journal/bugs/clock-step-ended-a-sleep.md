# Setting the clock forward ended Java's `job.sleep`

Topic: Commands

Found by a model testing the clients.

**How it showed.** A sleep of 60 s returned after 4 s, and the unfinished task was completed.

**Cause.** It went by the clock for leases, which counts a step as time in which the device slept.

**Fix.** It goes by the monotonic clock. Python's clock never sees such steps. A step can still shorten a grace period, which halts handlers and completes nothing.

**Test.** `JobTest`.
