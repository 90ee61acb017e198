# CI from 47 minutes to under 10

Topic: Testing

**Problem.** `.ci/run` took 47 minutes on 32 cores. It ran one thing at a time, and most of that time was tests waiting for timeouts on real sockets.

## What was done

| change | what it gained by itself |
|---|---|
| Tests with real sockets run as about 200 steps, each with its own JVM and network namespace | Their times add up to 60 minutes on a loaded machine, and they end in 5.5 |
| `mvn verify` runs beside them, in a copy, with lint and the modules whose tests only compute | Its 6.7 minutes are the longest lane, not an addition |
| Planted bugs try a recorded hint first, and stop at the first catch | See below |

The first whole run, without planted bugs, took 7 min 52 s, while other work drove the load average to 115. No test failed for timing.

## Choices

**JUnit's console launcher, not Surefire, for the shards.** Maven runs a module's tests before it compiles the next, and forks share one network, where
`Ports.free` races. The launcher takes its JVM options from the poms, so they are written once. It also discovers tests in a dry run, and writes the
same XML as Surefire, so one comparison covers both.

**The comparison found something at once.** `SampleWriter` has a `@Test` that Surefire's name pattern passes over. That one is meant, and is now tagged `manual`.

**Costs are measured, not listed.** A step reserves half a core plus 1.5 times its mean use. Only the head of the queue may start: with backfilling,
short steps would keep a wide one waiting for ever.

**One Maven at a time, on one thread.** On a cold cache, a build with two threads once left two empty jars. So `format` waits for `verify`.

**No PID namespaces.** They would end orphans for certain, but JVMs with equal process ids fight over `/tmp/hsperfdata`. Each step has a process group instead.

## Planted bugs

The old search went on after a catch by an invariant or a timeout, through all 1,000 seeds on one thread, only to print a more telling one.
The verdict was the same either way. It took 14 min 50 s and 7,600 CPU-seconds on 12 threads. That search is now `--record`.

A hint is only an order of search. Any change of timing gives each seed another story, so a miss is normal: the next ten seeds follow, and then the whole search on four threads.

**Two catches were false.** `wall-clock-noted-late` and `delivered-before-founding-recorded` were reported as caught by a scenario about a lagging hub. It is expected to fail,
and it has nothing to do with either bug. Nobody would have noticed if nothing else caught them. The search now leaves such scenarios out, and both bugs fall to
the scenarios that were written for them.

**With fresh hints** all 61 took 2 min 46 s on six threads, and 850 CPU-seconds. **With outdated ones,** after the simulator began to run the real host, 15 bugs needed the whole search,
and eight threads of a loaded machine had not finished in ten minutes. So the lane now gets 20 of 32 cores, at a lower priority than all else.
Not yet tried: recording a scenario in place of a late seed, since a scenario's hint lasts.

## A small machine

It has not been run on two cores. The recorded costs, which come from a loaded machine, give about 62 minutes for the tests with sockets, and about 20 more for the rest if the hints are fresh.
