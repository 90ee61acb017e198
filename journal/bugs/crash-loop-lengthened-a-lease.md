# A Worker in a crash loop made its task's lease grow without end

Topic: Workers

Suspected by a model reading the Workers, and then shown on a real node.

**How it showed.** After 25 quick restarts, a lease of 300 s had 1,678 s left. The next Worker had to wait all of that out.

**Cause.** A successor waits for the lease and a fourteenth more, and renews for as long as it waits, so that a third process cannot start sooner. The third then added its own fourteenth.

**Fix.** Beyond `max_resumes`, a Worker still waits the longer time, but renews for no more than the lease that it found. The same run then left 360 s. Doing so from the first restart would lose the margin where all replicas restart twice.

**Cost.** That margin is lost in a crash loop, where the task is only requeued.

**Tests.** `test_a_crash_loop_does_not_lengthen_that_lease_at_each_turn`, and its like in `WorkerDoubtsTest`.
