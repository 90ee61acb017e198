# Events stay bytes until they leave the node

Topic: Speed and overload

## The problem

Reading events was to be 1.5 times as fast as in 0.4.0, and [was 1.1 to 1.25](applying-from-bytes.md#reading-events). Each event was decoded from its block into strings, built as a protobuf object, sized by reflection, and encoded again.

## Options

| option | verdict |
|---|---|
| Keep the objects, and size and encode them by hand | Not built. Protobuf's remembered size cannot be set, so eight bounds on memory would each walk the page. HTTP would gain little |
| Hide the bytes among a page's unknown fields | Not built. Every port would work unchanged, but it needs reflection into protobuf |
| **A field that is never sent, with each event's encoded form** | Chosen |

`BlockReader` copies an event's texts from the block's columns into its encoded form. A feed merges groups by reading only each time. The native port and the relay write the bytes under the number of `events`.
Both fields have tags of one byte, so every bound still sees the true size, and nothing on the wire changes. JSON is written from the same bytes, and a time is formatted once for each second, not each millisecond.

The price is that code within a node sees no `events` unless it calls `EncodedEvents.decoded`, as the simulator's connections and the tests' callers do. A part from another node is parsed and encoded again, which was not timed.

## Figures

One node and its reader shared two otherwise idle AMD EPYC cores of a busy machine. Each figure is the median of three rounds, or in a cell's second run of five. The node's CPU includes its idle work and some compiling.

```sh
bench/wide --nodes 1 --shapes --loads --rounds 18 --launcher BUILD/viewq
```

| ms taken / the node's CPU-ms | 0.4.0 | `8c462faf`, before | after |
|---|---|---|---|
| 512,000 events, zone by zone, in Java | 1,610 / 1,280; 1,522 / 1,110 | 1,511 / 1,100 | 899 / 1,030; 901 / 510 |
| The same as one feed | 2,278 / 2,220; 1,928 / 2,020 | 1,991 / 1,960 | 1,575 / 1,500; 1,201 / 1,180 |
| That feed over HTTP | 3,877 / 2,850; 2,967 / 2,110 | 3,591 / 2,560 | 3,535 / 2,400; 2,694 / 1,780 |
| A recall of 50,000 | 723 / 740 | 409 / 420 | 347 / 390 |
| An update of 50,000 | 917 / 1,300 | 703 / 1,220 | 653 / 950 |

So a zone's events come 1.7 to 1.8 times as fast as in 0.4.0, and a feed's 1.4 to 1.6 times. **Over HTTP it is only 1.1, which misses the aim.** That reader also parses the JSON on the same two cores; that path was not profiled.
The middle column lacks other changes too, but none to reading events. The parts of this change were not timed apart.

The recall is about twice as fast, from the new state machine alone. Its profile is flat: taking a task from its run has 35%, archiving it 19%, the tag's index 14% and its event 7%. So nothing was changed for it.

**Not shown:** any of this on five nodes under load. `--scenario recall` scales its wave by the fleet, so a small run of it says nothing about 50,000. In the one run on a quiet machine, the new build's figures were lost from the output.

## Over HTTP, profiled

`bench/wide`'s reader takes about as much CPU to parse a page as the node takes to make it, and the two take turns. So even a node that cost nothing would be only about twice as fast there.
A reader that parses just the cursor read 256,000 events of 256 zones, with one node on two quiet cores. The builds took turns, and each figure is the median of 18 to 33 readings.

| ms taken / the node's CPU-ms | first run | second | third |
|---|---|---|---|
| 0.4.0 | 686 / 818 | 766 / 895 | |
| The new build | 558 / 637 | 622 / 669 | 587 / 604 |
| With fields found by hand, and not by protobuf's reader; and with a group's run of events merged at once | | | 561 / 615 |
| With the last block that was read kept in each group | | | 544 / 563 |
| With both | | 527 / 579 | 530 / 558 |

So the node is **1.23 times as fast** as 0.4.0, and would be about 1.4 with both changes. Neither was kept. The first is within the noise, and is a second parser. The second gains 7%, for up to 17 KB a group that no share of the heap counts.

Writing JSON has 27% of the node, reading the groups' blocks 14%, and merging 6%. Much of the rest is paid for each group: a page of 1,000 asks all 64 for 16 events, each with a request, a barrier, a cursor and a block of 256.
Larger pages would spread that, but change the documented limit.
