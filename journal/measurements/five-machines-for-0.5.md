# Five real machines, with the new engine

## The question

Do the engine's and the failover's gains hold on real links and cold stores? [The earlier run](five-machines.md) saturated servers of four cores. With eight, a silent machine cost 182 ms in the median and 376 at worst, and a power cut 46 s.
The targets are now four cores, 120 and 250 ms, and 15 s.

One machine cannot answer this, for the reasons that the earlier run gives. Besides, when all its nodes start at once, they share their cores with the 40,000 devices that dial them.
The smallest cluster that can has five servers of four cores, and five load machines of eight.

## The method

The machines were KVM guests on shared hosts, joined by tunnels in software. An idle round trip took 2 ms, and one under load 6 to 15. The tunnels took about one core of each server, and the hosts up to half of any machine.
The load was the warehouse's: 40,000 devices that shared 24,000 Java clients, with TLS, at 30,000 operations a second. A fault cut the machine of the busiest zone's sequencer off for 4 s.
A power cut dropped the log's unsynced writes, the witness and the page cache. The store was on another volume, which kept its writes.

**Only 28 million tasks of 40 bytes fitted.** A server had 24 GiB free, and the [reserve](../../docs/internals/storage.md#the-reserve) holds about 500 bytes for each unfinished task, five times what these take. So the stores were dropped from the page cache every 5 s instead.

## Four cores were not enough here

This ran at `1e38f572`, and dropped the whole page cache, the program's files too. All answers were right.

| | |
|---|---|
| A node's own cores, with 10,000 tasks | 1.3 to 1.6. The earlier run had 1.2 to 2.3 |
| Claim p50, with 10,000 tasks | 16 to 20 ms, against 48 |
| Servers busy with 28 million, without a fault | 60 to 95% |
| Claim p50 then | 18 to 166 ms in each minute |
| The longest wait in each of eight cuts | 6.7, 5.6, 1.0, 17.7, 16.0, 4.9, 2.8 and 5.9 s |
| A power cut | 81 s |

After the tunnels and the hosts a node had about 2.4 cores, and so could hardly drain any arrears. Four cores of real hardware may do; that is still not shown.
This run found that a node's [background warm-up](../decisions/quick-start.md#making-it-without-a-step-to-remember) harmed it.

## Eight cores, a first run

At `10ffe1e9`, six cuts cost 495, 550, 487, 225, 482 and 180 ms, and a power cut 17.6 s. The four long ones came while a host took 38 to 63% of a surviving server or of a load machine. The 5 s before each of those had waits of 110 to 410 ms without any fault.
Two groups were taken over away from a fault.

## Eight cores, on starved hosts

The run of the release, at `797bfcbb`, met the worst hosts of all. Throughout, they took 35 to 69% of one server, up to 69% of two more, and about 60% of the busiest zone's load machine.
With no fault, the longest wait of 5 s was 0.6 to 12.6 s. Fifteen cuts cost 1.5 to 14 s, a power cut 34 s, and 59 groups were taken over away from a fault. All answers were right.
So it measures the hosts, and shows only that a cluster with three starved servers of five stays correct. The starved ones also lost their groups again and again, in spite of their [leeway](../decisions/judging-paths.md).

## Eight cores, on other hosts

That run was repeated once on fresh machines, at `79a87aab`. The hosts still took up to 54% of single servers, and 30 to 58% of the busiest zone's load machine throughout. A round trip took 6 ms. All answers were right, and no group was taken over without a fault.

| | ms |
|---|---|
| Claim p50, by minute and load machine | 11 to 57 |
| Claim p99, likewise | 80 to 378 |
| The longest wait in the 5 s before each of ten cuts | 288, 492, 522, 167, 347, 178, 176, 520, 229, 313 |
| In the 5 s from each | 1,039, 735, 308, 341, 359, 429, 1,043, 599, 528, 323 |
| In the 30 s from each, with the return | 1,039, 943, 324, 413, 359, 433, 1,043, 775, 528, 375 |
| A power cut | 31,000 |

The busiest group was not at the cut machine in the third and fourth trials.

## The answer

**All three targets are missed.** Four such cores do not suffice. With eight, a silent machine cost 0.5 s in the median in two runs, and a power cut 18 to 34 s in three.
The hosts alone made waits of 170 to 520 ms, which is above the target of 120, so these runs cannot show the product's own cost. They are worse than the earlier run's 182 ms, which met calmer hosts. No older build ran beside them, so a loss is not ruled out.
The two calmest cuts, in the first run, cost 180 and 225 ms. After a power cut the nodes of the first two runs listened 7 s after their start. Then they used nearly all their cores for handshakes, compiling and the arrears.
