# Five real machines, with a deep backlog

## The question

On one machine with ten million tasks, a silent server costs 73 ms in the median and 149 at worst. That run cannot show four things:

- Its links are loopback, so the limit that a follower learns from a link's silences has never met a real network.
- A frozen process is not a silent machine, since its kernel still takes data.
- Five stores of 200 million tasks do not fit on its disk, and its page cache holds all that does fit.
- Its nodes borrow each other's idle cores, so it cannot say whether four cores and 16 GiB are enough.

The smallest cluster that answers these has five servers of four cores, and five load machines of eight. It first runs with 10,000 tasks,
and then with as many of the 200 million as its disks hold. The busiest sequencer is cut off twenty times, and then all five lose power.

## The method

The machines were KVM guests with AMD EPYC cores on shared hosts, joined by tunnels in software. An idle round trip took about 2 ms.
The tunnel took half a core of each server, and the hosts stole up to four more at times. Each machine logged a ping to every server
25 times a second, and its stolen CPU. The load was `--scenario external --payload 40 --rate 30000`, with 40,000 devices. They shared
24,000 Java clients, since a process could open only 20,000 files. The runs with 10,000 tasks were at `932b38d5`, and those with 130 million at `2c4936ed`.
All of it took 97 core-hours.

## Four cores were not enough here

| server | busy | claim p50 and p99, ms | takeovers with no fault |
|---|---|---|---|
| 4 cores, 16 GiB | 72 to 99% | 48; 600, in the last 23 s | Several, from the slowest machine, which then fell behind |
| 8 cores, 32 GiB | Mostly 30 to 60% | 10.2; 29.9 | A few, when a host stole half of one machine |

The node itself took 1.2 to 2.3 cores. The rest was the kernel, the tunnel and stolen time, so four cores of real hardware might do. That is not shown.

## 200 million did not fit

Each server had 24 GiB free. A small run gave 118 bytes a task with its event, so `keep_events` was cut to five minutes, and 200 million looked just possible.
The loading stopped at 165 million, with 10 GiB still free. The estimate had left out the reserve's second term: a finished task leaves 96 bytes, which is
more than these tiny tasks took. The manual had left it out too. The nodes refused enqueues and said why, and the run began again with 130 million.

That took 14 minutes. Three of the five load machines were done in 7.5, and the rest of the time went to the busiest zones, as before.
A process held 23 GiB of each server's memory, which left under 5 GiB to cache a store of 11.5.

## The tail holds

| tasks | claim p50 in each minute, ms | p99 | cores of the node | 0.2.0's p99, on other guests |
|---|---|---|---|---|
| 10,000 | 10.2 | 29.9 | 1.6 to 2.1 | 41 to 48 |
| 130 million | 10.3; 10.1; 11.8; 12.4 | 26.8; 31.7; 37.8; 34.8 | 2.3 to 2.8 | 226 to 419, with 200 million and 1 GiB of cache |

The ratio is 0.9 to 1.3, against a limit of 2. A node took 2.7 to 3.3 GiB. The longest claim of a calm minute was 106 to 156 ms.

## The failover misses narrowly

The machine of the busiest zone's sequencer was cut off for 4 s, every 17 to 39 s. Two of the planned cuts fell after the measurement, and two more were made, so there are 19 trials.
In three of them, marked \*, the busiest group had not yet gone back to that machine.

| | each trial, ms | median; worst | limit, with 20 round trips |
|---|---|---|---|
| Whole | 228, 193, 339, 232, 376, 153, 146, 212, 144, 198\*, 216, 131, 143\*, 152, 155, 153, 221\*, 150, 182 | **182; 376** | 160; 290 |
| At the fault only | 228, 193, 231, 232, 172, 153, 146, 212, 144, 185, 216, 131, 143, 152, 145, 153, 221, 150, 182 | 172; 232 | |

All 34 million answers were right, no member was removed, and no healthy node lost a group to a takeover. The 376 came 4.6 s after a return, while one guest
had four of its eight cores stolen and pings between healthy machines took 83 ms. The 339 came at the return itself, with 2.6 stolen and 31 ms. At the other
faults, the longest ping was 9 to 45 ms and the most stolen 0.7 to 2.5 cores.

The fault costs about 100 ms more than on loopback. That was not traced. The likely causes are that followers learn a longer limit from links that are often
silent for 20 to 40 ms, and that each of the flush's round trips waits for the slowest of them.

## Restarts in turn

Each node got SIGTERM under the load and was started again. The five longest waits were 193, 150, 193, 186 and 175 ms, with no error and no takeover.
A node was ready 7 to 14 s after its start. So [the waits of a second on one machine](../decisions/restarts-in-turn.md) come from sharing its cores.

## All five lose power

The processes were killed under load, writes that had not been synced were dropped, and the witnesses were deleted, as by a reboot.

| tasks | what lost its unsynced writes | until every replica was ready | longest wait | check |
|---|---|---|---|---|
| 10,000 | The log and the store | 8 to 18 s on the three nodes that logged it | 26 s | All 6.2 million answers right, and the counts agreed |
| 130 million | Only the log, since the store did not fit on that volume. The page cache was dropped | 63 s; the busiest group served after 30 | 46 s | All 11.1 million right, and the counts agreed |

Nothing was lost, but the clients made the recovery slow. While handshakes were slow they dialled every node, until each node had its limit of 17,500 connections.
That is 87,500 where 48,000 are needed, on nodes whose code was not compiled yet. It is not mended.
