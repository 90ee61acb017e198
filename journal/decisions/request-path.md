# The CPU of a request outside the state machine

Topic: Speed and overload

## Problem

On the warehouse load at 30,000 a second an operation took 600 µs of CPU over five nodes, and the aim was 335. Ordering, clients, the log and the small threads had 1.9 cores a node, and were to get 1.2.
[Rounds of reads and small trims](read-rounds.md) had gained 7%. This time the counts came first.

## Counts, and the floor

One node of five, at 20,000 operations a second with rounds of 1 ms:

| a second | counted | the least for such rounds |
|---|---|---|
| Passes of the ordering thread | 7,600 | 4,000: send, take appends, acknowledge, deliver |
| Writes to peers, each a TLS record and a system call | 10,500 | 8,000 |
| Syncs, each with about four sleeps | 2,000 | 1,000 |
| Drains of a replica | 45,000 | About 30,000 |
| Sleeps of the ordering, apply and client threads | 3,600; 2,200; 3,000 | 3,000; 2,000; 2,000 |

Only the syncs were far from their floor. Rounds of 4 ms in place of 1 took just 16% off those four kinds of thread, so the rest is paid for each request and entry.
A device has a connection of its own, and so a read, a write and two TLS records for each request. The kernel and BoringSSL alone take a third of the client threads for that, and a quarter of the ordering thread.
Most of what remains is first touches of cold memory: a method that looks costly is often only the first to read an object, and its cost moves on when it is trimmed.

## How it was measured

Variants took turns every 230 ms, in a shuffled order, within one running cluster of five, for a minute. Each node added up its threads' `schedstat` and its writes' waits for each variant.
That resolves about 1% of the ordering and client threads even at a load average of 90. The apply threads' figure wanders by 3% with the write-backs.
Each row below is from one such run, at 18,000 or 20,000 a second. CPU is that of the ordering, apply, client and log threads. A wait is the node's own, plus half a round.

## Pacing

| variant | against | CPU | median wait | taken |
|---|---|---|---|---|
| No rounds | Rounds of 1 ms | +1% | −0.45 ms | |
| Rounds of 1.6 ms | The same | −6% | +0.5 | **Yes**, from 3,000 requests a second |
| Rounds of 2 ms | The same | −11%; −7%; −7% | +0.65; +0.45; +0.6 | |
| 0.6 ms between the starts of syncs | The same | −4% | +0.15 | |
| 1 ms between them | The same | −6%; −5% | +0.45; +0.5 | |
| 0.8 ms between them (`SyncPace`) | Rounds of 1.6 ms | −3%; the log's −27% | +0.35 | **Yes** |
| 0.4 ms between ordering passes | Rounds of 1 ms | −6% | +1.05 | |
| No ordering pass during a sync | The same | −5% | +1.0 | |
| Acknowledgements to two peers, or to all, wait for the next write to them | The same | −2%; −4% | +0.2; +0.3 | |
| Replies wait for the next read | The same | −3% | +0.2 | |
| Two followers hear only at ticks | Rounds of 1 ms; of 2 ms | −4%; −2% | +0.25; +0.5 | |
| A second apply thread after 0.25 ms, not 1 | Rounds of 1.6 ms | 0% | −0.25 | **Yes** |

The gains overlap: beside rounds and paced syncs, late acknowledgements saved 1%. Lazy followers would also leave a flush more to fetch.
The guess had been that an ordering thread which is clocked by its syncs would win, as it does in a minimal queue. It made a quarter of the passes, and saved only 17% of that thread.

## Less work

| change | gain by itself |
|---|---|
| Small writes skip Netty's pipeline, with its three pooled buffers and two queues (`SocketWriter`) | Client threads −8%, ordering −5% |
| A drain that follows only entries and acknowledgements reviews no status | Ordering −3% |
| A follower that keeps up ticks every 50 ms | Ordering −2% |
| A busy follower with parked claims applies once a tick. A task reaches such a claim up to 10 ms later | Apply −7% in one run, with larger batches, and −1% in another |
| No pipeline for a session with one write in flight | Nothing measurable. It had 2% of the bytes allocated |
| A ping is answered within its read | Nothing |
| Peers' messages are decoded from an array, and a token copies its request once | Not switched. They had 0.9% and 0.3% of a node's profile |

## HTTP

At 12,000 a second from 10,000 devices, before these changes, the client threads had 20% of a node. Parsing the head took 1.6%, reading JSON 1.1% and writing it 0.7%.
So the codecs are not the cost. Plain devices ask any node, so four requests in five take two more hops and make an entry of their own: ordering took 0.53 cores, against 0.43 for 15,000 a second from Java devices.

## An idle node

Two clusters with 64 groups ran side by side on a busy machine, once. Without the compiler's threads a node took 0.101 cores before and 0.095 after, and **the aim of 0.05 is missed**.
Its timers now run together, and it works out less for each group, which took ordering from 0.039 to 0.033. The heartbeats take 0.027, and a dozen other threads share the rest, at about 60 µs for each of their wake-ups.
Reaching the aim needs slower heartbeats while no group is in use, and groups that sleep through ticks. `Paces` learns its limit from silences, so the first would slow a failover that follows a rest. [That was built later](idle-cost.md#fewer-heartbeats).

## At full load

The warehouse load at 30,000 a second with a million tasks, on a calm host. The second build also has [cheaper applying](apply-path.md) and other changes, so only the rows of these three threads are mostly this entry's.

| | b55abd75 | 4ba4679d |
|---|---|---|
| CPU, µs an operation | 591 | 411 |
| Claim p50 and p99, ms | 5.8; 19 | 4.6; 9.5 |
| A node's cores: ordering | 0.67 | 0.63 |
| Clients | 0.65 | 0.57 |
| The log's writer | 0.18 | 0.18 |

**These threads gave back 0.12 cores, where 0.7 were wanted.** A build between the two, f650cefa, had 0.77, 0.72 and 0.20 without this entry's changes, which would make it 0.31.
The likely reason is that quicker applying makes smaller batches, and the other threads then spend part of what it saves.

## What the seeds found

New timings tell new stories, and two of `SeedsTest` failed for older reasons.

- The simulator never ended a false doubt that was still in force when a run healed, so every handover to that node was undone. Healing now ends it, as it does all other faults.
- A node that was back from a wrong data path called itself ready, though an unstable view in its log admitted the other directory. Another disk was then taken, and the group waited. It is now unready until a flush would count it (`WrongPathScenariosTest`).

## What is left

| step | share of a node | why not yet |
|---|---|---|
| Waiting Java clients ping half as often | About 1.5%, by counts | A device whose address changes would notice it half a second later |
| Generated codecs | About 2%. Protobuf had 5% of the busiest node | Android needs the lite classes, and the node shares them |
| One frame for all groups' acknowledgements | Under 1% | They already share a write, and decoding them has 0.3% |
| A plain write skips its first visit to the apply thread | Under 2% | Most of the visit's 3.3% is encoding, and reading rows that applying then finds warm |
| No timer for each request | 0.3% | |
| Reads skip Netty's TLS handler | Under 1% | It also answers alerts and key updates |

## Against 0.2.0, with cheaper applying too

The warehouse load with a million tasks, on a quiet machine, three runs of each in turn.

| | 0.2.0 | 21c9e54e |
|---|---|---|
| CPU-µs an operation | 512; 509; 512 | 381; 394; 380 |
| Claim p50, ms | 3.4; 3.3; 3.3 | 4.3; 4.4; 4.2 |
| Claim p99, ms | 14; 10; 19 | 8.5; 8.6; 8.5 |
| The largest node, MiB | 3,980; 4,061; 4,094 | 1,786; 1,731; 1,798 |
| Loading, thousands of tasks a second | 205; 217; 197 | 182; 193; 182 |

That is 0.74 times the CPU, and the aim is 0.65. In one run of each over HTTP, e5c872b2 took 495 µs against 573.

## A last attempt

A profile of one node over HTTP, at 17,000 a second, gave applying 32%, ordering 27%, the client threads 23% and the log 6%. In the ordering and client threads no method had 1.5%.
Sending, with TLS, had 11%. Parsing HTTP had 1.9%, reading JSON 1.5% and writing it 1%.

Two earlier profiles were useless. In one the compiler took a third of the node, just after the profiler had been attached to it, so load the agent at the start. The other met a load average of 300.

| change | gain by itself |
|---|---|
| A new segment is filled with zeros 64 KiB at a time, not 1 MiB | A write of 3,000 bytes and its sync took 39 µs of CPU, not 49, in a loop on ext4. Fills of 256, 16 and 4 KiB gave 43, 41 and 43. The profile showed each sync going through many blocks, so the kernel presumably caches the file in pieces as large as its first writes |
| Fewer lambdas for each entry and request | Not timed. They had 0.7% of the profile |
| The last valid `Host` header is remembered | Not timed; 0.4% |
| A peer's sign of life is noted once for each read | Not timed; at most 0.4% |

Then the warehouse load ran on a quiet machine, once each, with those changes and with the heap in huge pages.

| rounds | Java client: µs an operation | times 0.2.0 | claim p50, ms | HTTP: µs | times 0.2.0 | claim p50, ms |
|---|---|---|---|---|---|---|
| 1.6 ms | 377 | 0.74 | 4.23 | 463 | 0.81 | 4.56 |
| 2 ms | 354 | 0.69 | 4.57 | 458 | 0.80 | 5.03 |

The ratios use the earlier runs of 0.2.0, not runs in turn. Rounds of 2 ms break the limit of 5 ms over HTTP, so **they are now 1.8 ms**, which lies between the two and was not timed here.

**The aim of 0.65 is missed.** Longer rounds are the only large gain left, and the median has no room for them. The rest is paid for each entry on five replicas, and for each request on a cold connection.
Over HTTP, four requests in five also arrive at a follower, and so cost two more messages and an entry that they seldom share.

| not done | why |
|---|---|
| Half as many pings from waiting Java clients | About 1.5%, and nothing over HTTP. A device whose address changes would wait half a second longer |
| Deleting the timer for each request | 0.3%, and it is what answers while a stalled disk blocks the apply thread |
| Deleting `ToReplica` and `ToDispatcher` | They have about 1% on the ordering thread. Something must carry calls between two threads, so they can go only if ordering and applying share one |
| Encoding an append once for all followers | At most 0.4% |
| Not hashing the token of each HTTP request | 0.4%, but the heap would then hold tokens |
