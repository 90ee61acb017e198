# What the windows and the result log buy

Topic: Exactly once

## The problem

Two known ways for such a system to fail are a flush that must first deal with everything in flight, and a table of
results that grows without end. The design guards against both, so each guard was taken out in turn to see the failure.

## A flush behind 50,000 messages

`flush-backlog --groups 8 --connections 2 --rate 1000`, with five nodes on one machine of 8 cores. Without the windows, a
sender hands its whole backlog to the new sequencer at once, and the view is delivered behind that work.

| build | detection to view, ms | the same with none in flight | death to the last answer, ms |
|---|---|---|---|
| As it is | 29; 41; 16 | 15; 10; 5 | 722; 500; 391 |
| No window in the dispatcher, and one of 1 GiB in the group | 289; 93; 69 | 13; 8; 6 | 784; 445; 252 |

The windows make the view two to ten times quicker, and do not speed up the drain. On that one machine, where the nodes
compete for cores, the flush still took two to four times as long as with no backlog. On five it took 0.9 and 1.6 times.

## Results

`dedup-growth --servers 1 --rate 15000 --duration 9m`, so with a window of 3 minutes, and a heap of 1 GiB.

| build | results on disk at minutes 3, 6 and 9, MiB | outcome |
|---|---|---|
| As it is | 262; 280; 280 | Ran to the end |
| Results never expire | 260; 504; 745 | Grew by 80 MiB a minute |
| Each result also takes its size in a map on the heap, for ever | | The node died after 6 minutes |

Resident memory still rose by 8% in the first build, as in the second, so it does not follow the results. The store's
cache of 512 MiB was probably still filling. At the full load it rose by 8% from minute 11 to minute 21, and then by 0.5%.
