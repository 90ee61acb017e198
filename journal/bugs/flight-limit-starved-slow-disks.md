# The limit on bytes in flight starved devices behind slow disks

Topic: Overload and memory

Found by a model that tested [that limit](../decisions/flight-limit.md). No release had it.

**How it showed.** Three real nodes took 1.3 s for each sync, and 300 devices each sent one small write at a time. In ten seconds, 10 of 1,104 calls got a 200, while `/ready` said 200. 0.5.0 answered all, in 2.2 s. It began at syncs of 1 s.

**Cause.** A message waits for up to two syncs, so it landed later than 2 s. That passed for a queue, and the limit fell to 1 KiB. Sending less made nothing sooner, so it stayed there.

Orders confirmed in 60 simulated seconds, one run each:

| option | 12 KB at 125 KB/s | at 70 KB/s | 2 KB at 30 KB/s | syncs of 1.3 s | verdict |
|---|---|---|---|---|---|
| No limit | 202 | 82 | 0 | 6,900 | Jams thin links |
| As it was | 502 | 245 | 444 | 449 | |
| Keep 64 KiB while messages land within 3.25 s | 432 | 212 | 468 | 6,900 | On a link too thin for that floor, messages took 5 s, which `FlightLimitTest` forbids |
| **Judge by messages that had little ahead of them** (a first form) | 448 | 195 | 377 | 6,900 | Chosen |

**Fix.** If even a message with under 4 KiB ahead of it takes over 750 ms, the path is slow, and only a landing after 3.25 s is late. A low limit then doubles in each round trip, since those take seconds.
Adding any such delay to the 2 s was tried too, and let a thin link's queue grow to 3.2 s. On real nodes the devices now get what 0.5.0 gave them.

**Cost.** A replica can take another's queue for a slow path, so thin links carry up to a fifth less in overload (measured with the first form). After syncs of 5 s that fall back to 1.3 s, most calls are refused for another 10 s.

**Tests.** `FlightLimitTest.disksThatMakeEveryMessageLateDoNotCloseIt` and `ifDisksSlowDownSoUnderLoadItSoonOpensAgain`.
