# The clock by which a Worker judges its lease

Topic: Workers

A robot must halt before its lease ends, also after its device has slept or its wall clock has been set. Three Workers failed at that in three ways. Each now reads a clock that counts sleep and cannot be set, found by asking for it and not by the platform's name. Where there is none, any sign of a sleep ends every lease. Python also stopped trusting its locks' timeouts.

## How it showed

| Worker | cause | harm |
|---|---|---|
| Python and asyncio, built without `sem_clockwait` | The lease was judged by the right clock, but each timed wait went by the wall clock. Set back by 30 s, nothing woke up to renew or to judge | A robot drove for 25 s beside a second holder |
| Python 3.13 on Android | `sys.platform == "linux"` chose the clock, and that name became `"android"` | Checks passed for 7.7 s after a sleep |
| Java on Android | A sleep was seen as a gain of the wall clock, which a step back hides. So was the age of a late answer, on every platform | Found by reading |

## The clocks

| platform | the monotonic clock | what counts sleep | read in |
|---|---|---|---|
| Linux | Stops in a sleep | Python: `CLOCK_BOOTTIME`. Java: `/proc/uptime` | Earlier entries |
| Android | Stops | Python: the same. Java: `SystemClock.elapsedRealtime`, which is `CLOCK_BOOTTIME` | Android's `SystemClock.java` and `SystemClock.cpp` |
| macOS | `mach_absolute_time` in both languages, which stops | Python: `CLOCK_MONOTONIC_RAW`. Java: nothing without native code | HotSpot's `os_bsd.cpp`, CPython's `time.rst`, and the review of libc++'s `steady_clock` (D74341) |
| Windows | `QueryPerformanceCounter`, or `GetTickCount64` before Python 3.13 | The same | HotSpot's `os_windows.cpp`, and Microsoft's pages on time |

Only Linux was run. The tests model the others. Java cannot learn that its monotonic clock is Windows' without the platform's name, so it takes the way below there too.

## Where there is no such clock

| option | verdict |
|---|---|
| Refuse to start | No Java Worker would run on a developer's Mac |
| Count the wall clock's gain as the sleep, as before | A step back shortens it |
| Count a year whenever the wall clock parts from the monotonic one, either way | Chosen. The job halts, and the next renewal resumes it |

An earlier entry rejected the last, because a mere correction halts a robot. That now happens only where nothing better exists. What stays unseen there is a step back that equals the sleep to within 250 ms, and a wall clock that itself stops in a sleep.

No Worker can see those. Its only readings are the two clocks, and after either both read just what they would have read had the device never slept. Only a node can tell, and the first renewal after waking asks one. To ask before every `job.check()` would halt a robot in each gap of its Wi-Fi, which leases exist to bridge. What is needed is a third clock, and on macOS Java 8 has none without native code.

Since that clock can jump, waits that must not end early go by the monotonic one: `job.sleep`, and the wait for an earlier session's lease. Java did so already.

## Python's waits

| option | verdict |
|---|---|
| Have the Worker's sleep watcher also watch the wall clock | It leaves out the waits of calls, so a renewal at a silent node would never be hedged |
| Wait on sockets, whose timeouts are monotonic | Two descriptors for each waiting handler and call |
| One thread that sleeps 0.1 s at a time, and ends every wait that is overdue | Chosen. It reads no wall clock, and replaces the sleep watcher. Locks' timeouts still give the precision |

Two waits are left to their locks, since neither bears on a lease's end: that for a session's turn, and that for a name server. Each ends when what it waits for does.

## Cost

Java reads `/proc/uptime` at each check, from a file that stays open. Requests share a reading that is at most 10 ms old.
