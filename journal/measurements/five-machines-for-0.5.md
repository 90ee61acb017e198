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
