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

**The lowest priority was not enough.** On five real servers of four cores at 30,000 operations a second, all five began their warm-up a minute after their start, and took 70 to 100 s over it.
Claims then took 51 ms in the median and 780 at p99, and the longest 2 s. A run without it had 18, 120 and 0.4 s. The first run also had younger code, so not all of that is the warm-up's.
Started from another login, where the kernel's grouping makes `nice` void, it tipped the cluster into waits of 25 s; at idle priority, of 2 s. So a node now waits for a minute in which its host had cores to spare.

## Replay before new work

A replica that is not serving yet asked only for leisurely turns. So the busiest group's replay waited behind every group that had finished its own and was working off arrears. A sequencer's turns now go first until it has served once (`Strand.setAhead`).
Followers' do not: a single node that returns replays for groups that are served elsewhere, and must not hold up those that it has taken back.

The clients' part is in [Cheap dials](standbys.md).

## The first figures

`viewq bench --scenario all-restart --backlog 1000000 --payload 40 --warmup 10s --trials 1`, with 40,000 devices on 17,000 Java clients, and five nodes beside them on 32 otherwise idle cores. Each row is one trial with the cache unless it says otherwise, and was ended before the bench's final check of answers.

| | all ready, s | longest wait, s | nodes' core-seconds |
|---|---|---|---|
| As it stands, while the host withheld 137 core-seconds from the run | 25.9 | **23.8** | 624 |
| Without replay first, on a calm host | 17.8 | **20.2** | 454 |
| An hour's commits earlier: no cache, and no replay first | 28.5 | Cut off | |
| That build, as `power-cut` | 22.9 | Not printed | 615 |
| That build, with one C2 thread and not two | 12.0 | Not printed | 477 |

Three more trials of that hour were cut off before all nodes were ready, among them the only one with the old client. So no change's own gain is known at this size, and replay first showed no gain: its one trial was the slower, on a worse host.

**The limit is CPU.** In the second row the nodes listened after 4 s and had their views after 5.4. They spent 119 core-seconds on applying, 109 on compiling, 50 on clients and 35 on handshakes. The bench's own devices took 255 more, which real ones bring along.
That is 22 s of all 32 cores, and 10 s would need less than half of it. A profile of the devices in a small outage was flat: a quarter dials, and a quarter looks at late calls, which they now take less often.

| what is left to try | why it was not done |
|---|---|
| One C2 thread | It halves the pace at which every node reaches its peak, and five servers do not share cores |
| C2 only after the arrears | No supported way was found. A directive that excludes a method does so for good, by my memory of the JVM's source |
| Deleting `Preload` | The cache spares reading and verifying classes, but not their initialisers, native libraries or Bouncy Castle's signed jars, which are what it overlaps. A node without a cache needs it too. Its gain beside the cache was not measured |

## Second by second

The same command on 32 quiet cores, with each thread's CPU read every second. This trial took 20.0 s.

| seconds from the kill | what happens | of the 32 cores |
|---|---|---|
| 0 to 0.7 | The old processes end | The devices' refused dials take 7 to 12, up to second 4 |
| To 4.4 | The JVMs start, read their logs and listen. An idle one needs 1.9 s | 5 to start and 6 to compile |
| To 5.9 | Links, the directory and the flushes. Nodes accept nobody before they know the revocations | The devices make their keys, on up to 11 |
| To 9 | Replay, and the first handshakes. A tenth of the devices are answered | 7 apply, 4 compile, 3 shake hands |
| 9 to 16 | **A second round of handshakes** | 4 to 7 at the devices, and 3 at the nodes |
| To 20 | The last first answers, behind 50,000 to 80,000 overdue operations a second | |

A client gave a returning node 5 s, and then dialled another, even if the first was talking. With the first round just taking that long, most of the fleet shook hands twice, the second time without a ticket.

- **Patience.** An unanswered handshake now gets 5 to 9 s. A node that has greeted the client may be silent for as long as that took, up to 5 s. So a calm restart costs a later failover nothing. Meanwhile a call is looked at once a second.
- **The sequencer first.** Each round of dials tries it, and another node only if it refuses.
- **Overdue arrivals.** A node's new connections yielded to the old ones without limit. Once their queue has lasted 500 ms they no longer yield, and get 20 ms of each pass, not 0.5.

One trial each. A later trial on the same cluster has a warm driver, which saves about 20 core-seconds of compiling.

| | trial | longest wait, s | devices' handshakes, core-seconds |
|---|---|---|---|
| Before | First | 20.0 | 65 |
| The same, with only the nodes' first compiler | Later | 15.5 | 42 |
| Handshake threads that stop yielding, alone | First | 20.2 | 65 |
| The same, without replay first | Later | 19.8 | 53 |
| **All three changes** | First | **16.1** | 38 |
| The same, without replay first | Later | 18.0 | 49 |
| The same, with replay first and one C2 thread | Later | 14.6 | 29 |

So replay first pays once the clients go to their sequencers, and it stays.

A resumed handshake costs the JDK's client 2.0 ms of this machine's CPU, and a full one 3.3. Offering only X25519 would save 0.55 ms, and only P-256 costs 0.6 more. Neither is worth a balancer that lacks the group.
The dials could be halved by longer gaps. That would help only this bench, since real devices bring their own processors, and would delay every small cluster's return.

## The targets are missed

**The limit is still CPU.** The trial of 16.1 s took 305 core-seconds at the nodes and 171 at the simulated devices, and from the fifth second on no more than one core was idle. Ten seconds have 320 in all.
The nodes spent 82 on applying, 80 on compiling, 32 on clients, 28 on handshakes, 20 on collecting and 19 on ordering.

A later build took **22.7 s**, and 20.8 s as `power-cut`, in one trial each. Its host withheld 45 core-seconds, and it had a new apply path and an ordering thread that worked on a beat, which has since been taken out.
Its handshakes cost as little as before, but its groups then served 40,000 to 55,000 operations a second where they had served 60,000 to 70,000, and the busiest came last. Which difference did that is not known.
Neither this run nor that of 16.1 s reached the bench's final comparison of counts. Each answer was checked as it came.

## A third of it is the optimising compiler

These are four trials of `power-cut` in a row on one cluster, with a million tasks on 32 quiet cores. The host withheld 50 core-seconds in all. The run was ended before its final comparison of counts.

| the nodes' options | listening, s | longest wait, s | nodes' core-seconds of C2; applying; handshakes |
|---|---|---|---|
| As they are | 5.1; 5.2 | **16.3; 17.4** | 60 and 74; 75 and 102; 25 and 26 |
| `Tier3DelayOn=0` and `Tier3DelayOff=0`, so that code is profiled only while C2 has no queue | 5.2 | 16.0 | 59; 82; 24 |
| `TieredStopAtLevel=1`, which also makes all three compiler threads C1's | 3.9 | **11.7** | 0; 60; 18 |

So a node that neither profiled nor optimised until its arrears were gone would meet the 15 s. I found no supported way to begin later:

| option | why not |
|---|---|
| Only C1, for good | It gives up the peak throughput for the sake of one moment |
| Exclude C2 by a directive, and lift that | By my memory of the JVM's source, an excluded method stays so. Not tried |
| Lower the C2 threads' priority at first | Without a privilege it cannot be raised again, and a saturated node would never be compiled |
| The second row | One trial is within the first row's spread, and its cost to a cold node's throughput was not measured |

A JDK whose ZGC can load profiles from the cache would remove most of this.

## On five small machines

Servers of four cores, of which about 2.4 were the node's, took **80 s** after a power cut with 28 million tasks, in one run. They were 70 to 90% busy at 30,000 operations a second before it, and 90 to 98% after.
The busiest group's sequencer had replayed about 23 s after the cut. Followers replay last, and took up to 80 s. But the calls that were due in the first seconds waited 37 to 69 s at all five load machines, so replay was not their limit.
A node's handshake threads had about a fifth of a core, and the arrears shrank only by what little CPU was left. Meanwhile busy groups handed over 83 times for lagging in applying, which cannot help where all nodes lag. What those handovers cost was not measured.
In the simulator, three replicas that apply nothing while they lead pass the role back and forth 15 times in each half minute. An heir must have kept up for 10 s, but a new sequencer begins with no record of the others, and so hands back to the one that has just lagged.
