# A wall clock that was set back hid a Java device's sleep

Topic: Workers

Found by a model testing the clients. This fixed it on Linux, and [a later design](../decisions/lease-clocks.md) on Android.

**How it showed.** A robot slept for 13 s under a lease of 10 s, and its wall clock was set back by 20 s before it ran again. Without Wi-Fi, its checks passed for 8 s while a second robot held the pallet.

**Cause.** Java's monotonic clock stands still in a sleep, so the Worker saw a sleep only as a gain of the wall clock. Python reads `CLOCK_BOOTTIME`.

**Fix.** Whenever the two clocks part, in either direction, the Worker also reads `/proc/uptime`, and counts the longer of the two sleeps.

**What stays.** Android hides that file from apps. Taking every step back for a long sleep was weighed. It would halt robots whose clocks are only corrected, and would still miss a step that is shorter than the sleep.

**Cost.** One read of a file at such a moment.

**Test.** `LeaseClockTest`, whose last case is expected to fail.
