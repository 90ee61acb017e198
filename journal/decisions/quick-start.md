# A quick start when all nodes restart

Topic: Replication and failover

## The problem

When all five nodes restarted under 40,000 devices, a device waited 27 s, and 46 s after a power cut on five machines. The targets are 10 and 15 s.
An idle node listens after 2 s. The rest is a queue for cores that feeds itself: five JVMs compile, replay and shake hands, and each second adds 30,000 overdue operations for cold code.

## The cache holds no profiles

The plan was the JVM's ahead-of-time cache with method profiles, so that hot code would skip the slow profiling tier. A prototype had seemed to gain 6 s with it, among other changes. So I wrote a training load of 1,600 devices that took 240 core-seconds.

**JDK 25 keeps no profiles under ZGC.** It stores them only with linked classes, which need an archived heap, which ZGC cannot have. It says nothing of that. A loop of five million map operations shows it, with `-Xlog:aot=debug` and `-XX:+PrintCompilation`:

| collector | `MethodData` in the cache | the hot method's tiers |
|---|---|---|
| G1 | 258 | 2, then 4 |
| ZGC | 0 | 3, then 4, as without a cache |
| Made with G1, run with ZGC | The cache is refused | 3, then 4 |

Another collector would cost every failover its pauses. So the cache holds classes alone, the training shrank to 24 devices and 65 core-seconds, and the compiled code, and so the peak throughput, has nothing to depend on. A JDK whose ZGC can archive a heap would need the large training again.

One idle secure node with 64 groups, on two cores, three starts each in turn:

| | until ready, s | CPU, s |
|---|---|---|
| No cache | 6.4; 6.2; 6.7 | 10.8; 10.4; 11.4 |
| **The ahead-of-time cache** | 5.3; 4.5; 5.3 | 8.9; 7.6; 8.8 |
| A dynamic archive (`ArchiveClassesAtExit`), which also holds the lambdas | 5.0; 4.3; 4.6 | 8.5; 7.3; 7.8 |

The dynamic archive is a little quicker, but it needs the JDK's own archive for exactly these options, which a vendor may leave out.

## Making it without a step to remember

| option | verdict |
|---|---|
| In the build | It would slow every build of a checkout, and an archive does not know its JDK. Only the image does it so |
| Before a node's first start | It delays the very start that an upgrade waits for |
| Record the real node, and write at its exit | A cluster that has never been stopped would meet its first power cut without one |
| **A temporary cluster, a minute after a start without a cache, at the lowest priority** | Short-lived nodes and local clusters never do it, so tests pay nothing |

The JVM does not check a cache's contents, so the file's name has a checksum of it, the jars, the JDK and the launcher. Cached adapters are turned off: they are machine code, and [crash a JVM on another processor](https://github.com/adoptium/adoptium-support/issues/1507), as an image would meet.

## Replay before new work

A replica that is not serving yet asked only for leisurely turns. So the busiest group's replay waited behind every group that had finished its own and was working off arrears. A sequencer's turns now go first until it has served once (`Strand.setAhead`).
Followers' do not: a single node that returns replays for groups that are served elsewhere, and must not hold up those that it has taken back.

The clients' part is in [Cheap dials](standbys.md).
