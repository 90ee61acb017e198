# What a thousand nodes would have tripped over

Topic: The cluster

Nothing had run above ten nodes, and a run on a thousand machines could be paid for once. So the code was read for
whatever grows with the cluster, and then tried at size where that was cheap. The group layer needed no change. All that was
found lay around it.

## Devices

Each Java client fetched and kept the whole map. It also sent its first request at once, to a seed, and a seed knows the
sequencers of hardly any group but its own. With 400,000 devices over 900 seeds, each seed would have dialled about 320 nodes.

| option | verdict |
|---|---|
| The seed refuses with a redirect | A new error code, which every client would have to learn. |
| A map with empty entries for the other groups | No new message, but 640 objects in each client. |
| An excerpt, which the first request waits for | Chosen. It costs a new client one round trip. A second zone makes it fetch the whole map. |

The wait is an exchange like any other. Polling the seeds' links would have been shorter, but without the rule that holds
back a third handshake it would have had a slow fleet dial one seed after another.

## Passing requests on

A node that takes requests for any zone kept a link to each of 640 sequencers, and as many came in, each with signs of life
both ways. These were weighed by counting.

| option | links out | verdict |
|---|---|---|
| A cap, closing the least used | 128 | Under even traffic, most requests would cost a TLS handshake. |
| Two hops over a grid | about 64 | The only real bound. But a silent node in the middle would delay groups that have no replica on it. |
| Prefer a replica that has a link, and let idle links rest | 250 to 300 | Chosen. It still grows, but an idle link costs only memory. |

With 100 processes and HTTP devices spread evenly, the median node went from 26 connections to 59, and the busiest to 101.

## The first start

Each group reports its founding to the directory. Each verdict carried the whole map, which took 6 ms to pack and 30 to 45 to
unpack, at every hop. Versions came every 100 ms, and each cost every node the same 30 to 45 ms. Reports now get a bare verdict,
and versions are spaced by the cluster's size.

Spacing alone was wrong. Five stewards whose offers collide take turns, and the last would have waited five seconds, with a
patience of three. So one that has lost offers again after 100 ms.

The test that spreads the map over real sockets has never passed at 1,000 nodes. Each version costs the one process 1,000
readings, the directory's five replicas get a thread's share of the cores, and they keep suspecting each other. It made steady
progress, in 35 versions. At 400 nodes it failed likewise on eight busy cores, and passed on 24 with the disks in memory. So at full size, only
the stewards' turns and the tree's repair are tested, each by itself.

## One core

Five nodes with four groups and TLS, each pinned to a core, with `-XX:MaxRAM=4g` and 2,200 devices. Three clusters ran at once
on one disk, beside other work, so only large differences count. Each cell has one figure for each run.

| JVM | longest wait in the first 15 s at 2,000 a second, ms | in the next run, at 10,000 | saturation, thousands a second | longest pause, ms | lines about false suspicions |
|---|---|---|---|---|---|
| ZGC, both compilers | 6,595; 347 | 674; 5,681 | 45; 51 | 67; 64; 79 | 0; 0; 0 |
| ZGC, the quick compiler only | 235 | 764 | 35; 47 | 29; 21 | 0; 0 |
| ZGC, compilers at nice 10 | 256 | 3,303 | 53 | 31 | 1 |
| ZGC, compilers at nice 19 | | | 58 | 106 | 45 |
| Serial collector | 10,158 | 3,570 | 44 | 319 | 3 |

The optimising compiler took 13 of a node's first 30 s, and 25 s in all. The first guess was that lowering its priority would
give the best of both. It gave false suspicions instead, probably because other threads wait for a compiler thread that holds a lock.
The serial collector, which the JVM would pick for one core, paused for longer than the detector waits.

## A hang that was not one

Twice the bench never ended after a rack of 20 processes had been frozen. It was asking each of 100 nodes about each of 80
groups' views, one request at a time.

## Left alone

- With fewer groups than nodes, each group's second choice is the next node on the ring. So a failed rack's groups all go to one
  other rack. No node gets more than two.
- With 800 nodes in five racks, the stride between homes skips one rack, which then sequences nothing. At 900 and 1,000 the
  racks have 120 to 160 groups each.
