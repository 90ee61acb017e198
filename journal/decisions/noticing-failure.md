# Noticing that a node has failed

Topic: Replication and failover

## The problem

A killed sequencer held devices up for 155 to 209 ms even in a small fleet, hardly less than a silent one,
though its closed connections were meant to be evidence at once. On a busy machine the survivors' logs
even said that it "went silent".

## Where the time went

The first guesses were the flush and the client. Both were wrong: the sockets really were still open. When a
process is killed, its last thread frees the address space first, and closes files afterwards. A test
program with a touched ZGC heap was killed three times, and the other end timed the close of two sockets.

| heap | an ordinary socket, ms | a socket in one thread's own table of files, ms | process gone, ms |
|---|---|---|---|
| 3 GiB | 258; 201; 211 | 0.7; 0.6; 2.3 | 1,040; 829; 844 |

## Options

Only the last was built.

| option | why not |
|---|---|
| A shorter timeout | A pause of 100 ms must not change a view. |
| Huge pages, so that there is less to free | ZGC's heap is shared memory, for which they are off by default. |
| A second process that watches the node | One more thing to start, secure and kill. |
| A process that shares the address space, and frees it later | It cannot be written in Java. |
| A *lifeline*: one thread takes a table of files of its own, holding one idle connection | Chosen. One system call, and without it the old path still works. |

If a lifeline's thread happens to be the last, that one neighbour hears late. The other three are a majority.

The first version closed every other file in that thread, and a node died without a word just after it
started; another ran on with a third of its heap. ZGC keeps the heap in a file, and grows it from whichever
thread needs memory. The second version kept that file, and crashed when it loaded a class. The third kept the JDK's
modules too, by guessing which of the first 16 files were the JVM's. Two test JVMs died without a log after that. A stress
test of 3,370 lifelines under three collectors did not crash it, but showed the JVM writing its own log to a file that
the thread had closed. No list of the JVM's files can be complete, so the thread is no longer a Java thread: it runs four
calls to the C library, chained with `makecontext`.

A thread that blocks in `read` on a socket also holds it open until the thread dies, and needs no table. It was
rejected without a trial: SIGSTOP ends the call too, so a pause would look like a death.

## The timeout

A build that logged every long gap between heartbeats gave the suspicions that each timeout would have
raised, with the usual allowance for the round trip added. A view changes only if a majority suspects, so
those cases are in brackets. A silent sequencer costs devices about the timeout plus 60 ms.

| timeout, ms | five 8-core machines at the full load, 30 min | five nodes on two busy cores, 59 min | the same, with a pause of 100 ms about every 2 s |
|---|---|---|---|
| 60 | 229 (13) | 47 (9) | 4,821 (1,664) |
| 80 | 63 (1) | 3 (1) | 1,697 (1,662) |
| 100 | 41 (1) | 1 (1) | 1,622 (1,451) |
| 125 | 37 (1) | 1 (0) | 582 (326) |
| 150 | 27 (1) | 0 | 3 (0) |
| 200 | 21 (1) | 0 | 0 |

The first column counts only the four healthy nodes during forty failovers; its network stalled for up to a second,
which no timeout would have ridden out. While their code was still being compiled, in the first two minutes, the nodes
on two cores suspected each other even at 200 ms. So 150 ms would just have done, and would save 50 ms of each silent
failover. It stays at 200: the longest gap with pauses was 179 ms.

## Errors that are not refusals

A refused connection, just after a link has closed, counts as a death. Netty has the same `ConnectException` for a refusal and for
a lack of ports or buffers, a local firewall's rule and the kernel's timeout, so each of those could have made a node suspect a healthy peer.
"No route" has an exception of its own, and a lack of files fails before `connect`. `Dialer` now looks for the error's number. This was found by
reading, and was never seen in a run.

## A healthy sequencer that "resigned"

On [real machines](../measurements/real-machines.md#what-is-left) a new sequencer was replaced 0.6 s after it had trusted a starved machine again. The rule for resigning
could not explain it, since three followers were answering. But followers say "resigned" of any sequencer that gives up its epoch, whatever its reason.
`StarvedNodeScenariosTest` gets the same view with the same words:

1. The starved node reads probes from the first failover seconds late, and concludes that a majority has no sequencer.
2. It promises itself a newer epoch. Its links are down again, so nobody hears its wedge.
3. When they are back it must refuse the sequencer's epoch, and the sequencer must give that up.

It seemed to cost one short flush, and was left at first. That was wrong. On 27 machines, two of five nodes that woke from a freeze of 15 s
unseated their healthy successors within 2.5 s. The old probes had waited in their sockets. Such a node is the preferred sequencer, so it takes its turn at once, and its
group then waits while it fetches 15 s of log: 2 s in that run.

Now a question does not count if its sender's promise is older than an epoch that another replica has named. The first failover loses nothing, since all have
made the same promise. After a failed flush the replicas may need each other's answers, which takes one round trip. Old *answers* still count, but a frozen
sequencer asked nothing. Counting a replica's own failed epochs too kept one whose messages were lost from ever trying again.

| option | why not |
|---|---|
| Count only answers, always | It adds a round trip to every failover, and an answer can be as old as a question unless probes are numbered. |
| Let a candidate take back a promise that only it has made | It cannot know that nobody heard, and safety is argued from promises that only rise. |
| Have the sequencer flush at once, without a search | One that really has been replaced would then depose its successor. |

## What else lengthened waits

- **Clients that dialled every node.** A late handshake made a client try the next node, and so on through all
  five. When 20,000 devices started on one machine, that made every handshake late. The spare connections were
  closed after 12 s, their ports ran out (74,000 sockets in `TIME_WAIT`, 5,800 connected), and the fleet had not
  started after two minutes. A third connection now waits ten hedge delays, and each further one four times as
  long. With that, fewer sessions opened at a time and reuse of those ports, the fleet started in 45 s.
- **A full heap.** ZGC let the heap reach 89%, and a burst stalled one node's threads for 30 ms. It now aims for 75%.
- **Leaving all at once.** A node that stopped closed all its connections in one pass. It now takes up to a second.
- **Refusing on return.** A node that had just started had heard from no peer, so it passed no request on, and
  answered `no_quorum`. It now tries peers that it has not yet heard from.

## What is left

The worst moment of a kill is often the node's return, not its death: in 8 of 20 trials the longest wait came as
the survivors began to send it the log. The first failover of a cluster's life was also its slowest, at 330 ms
against a median of 80. [Compiled code, the heap's growth and the replay](first-failover.md) each turned out to have a part.

When a machine was cut off, three trials had a few devices that waited 600 to 770 ms while the rest waited about 290,
with no stall in the pings. A lost packet on a client's only live connection, followed by the patience before a third
one, would fit. That is a guess, and that patience would then be what they paid for.
