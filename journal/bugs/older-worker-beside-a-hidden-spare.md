# After a restore, an older Worker moved beside a spare that was cut off

Topic: Workers

A model that read the Workers listed it as a lead, in 0.4.0.

**How it showed.** A robot with a lease of 60 s froze after a backup. A spare took its name, waited the lease out, and moved. The spare was cut off, the cluster was restored and resumed at once, and the first robot woke. Both moved for 32 s, in Python and in Java.

**Cause.** A Worker went on at once if the count of openings showed only its own. A restore takes that count back.

**Fix.** A spare waits out the lease, and begins only with a third of its own left. So there can be one only if the Worker went unrenewed for over a third of a lease. If it did, and the task's token has changed, the task now waits for one lease from when the Worker heard that its session had expired. The first robot then went on 25 s after the spare had halted.

**Cost.** After an outage of over 100 s, with the default lease, a running Worker stands for up to five minutes. The quarantine counts towards that.

**What is left.** A spare with a longer lease can outlast the wait. A Worker that restarts waits only for the lease that the cluster shows, which may end before a hidden spare's. The manual's first step after a restore, to stop all robots, covers both.

**Tests.** `HeldTaskTest`, and `test_after_a_restore_it_stands_until_a_spare_that_was_lost_must_have_halted`.
