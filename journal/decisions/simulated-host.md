# The simulator runs the host and the relay

Topic: Testing

**Problem.** The simulator ran the replica, the dispatcher and the log, but a copy of everything around them: about 570 lines that started, steered, saved and dropped replicas. `server/host` (3,200 lines) and
`server/relay` (1,060) ran only on real clusters, where no failure can be replayed. Moves of zones and sites will live there. The copy had also drifted: it knew nothing of links going down, of other nodes' full
disks or crowded logs, of gathered deliveries, or of the deadline for a blocked apply thread.

## Options

| option | verdict |
|---|---|
| Write a second, deterministic node | Not tried. Two nodes would drift as the copy did. |
| Simulate under Netty and RocksDB, with a fake channel and file system | Not tried. It would test the most, but both bring threads and native code, and each frame would cost microseconds. |
| Give the host interfaces for what it uses, and implement them twice | Chosen. The host changed by about 300 lines and no decision in it moved. |

Each interface lies beside its real implementation (`Scheduler` in `loop`, `Peers` in `peer`, `NodeDisk` in `storage`, `MapSource` in `directory`), so a node needs no adapters and no package cycle arises.
Four were planned. The host also needed `Workers` and `Alarms`, whose contracts differ from a loop's, and `FoundedGroups`; the relay needed `RelayLinks`.

- **`Peers` carries messages, not bytes.** Scenarios pick packets by their type, and the measures of a link's quality need real sockets. So `Mesh`, `Link` and their framing stay unsimulated.
  `RelayLinks` carries bytes, since nothing intercepts them, and so the relay's codec runs too.
- **`ReplicaTap` is the one hook.** The checkers must see calls at the replica's edge, and label its multicasts. A real node's tap adds no call.
- **`HostTuning` holds what seeds shrink:** pools, the cache, transfer slots and the checkpoint interval. One heap size could not do, since pools of a few hundred bytes would leave no room for any request.
- **The stand-in directory never forbids or delays a founding.** A real one does. That would hide a break in the groups' own rule, which the planted bug `founded-twice` tests.

## Connections

The host trusts a peer only while its data link is open, so the simulator needed connections. That also ended its one known false alarm: messages that
[outlived two reboots](../bugs/late-word-hides-an-outage.md#messages-that-outlived-two-reboots).

"A message dies with either process" would be kinder than TCP. What a dead sender has sent still arrives, until the receiver closes its end. So the rule is at the receiver:

| event | the receiver's end closes |
|---|---|
| The receiver's process ends | At once. Nothing reaches its next process |
| The sender crashes, or hangs up | Behind the data in flight |
| The sender loses power, or its goodbye meets a cut | After 2 s of silence |
| The sender's next process connects | Then |

Two things stay harsher than TCP on purpose, because `Transport` promises no more. Between two live processes, messages are still lost, repeated, reordered and up to 12 s late, even across a new connection.
And a scenario's `release` still reaches whichever process runs, so no scenario got weaker. Seeds use `releaseIntoConnections`. `ConnectionScenariosTest` pins both sides of the rule.

## Relayed and direct seeds

A router keeps most requests away from a replica that is not serving, which is where several planted bugs show. So only half of the seeds relay. In those, every running node owes an answer within 5 s,
whether or not it has a replica. `CatchUpChecker` at first compared a relayed answer only with the group's head, which was weaker than before. Answers are now observed where the replica gives them.

## Cost and reach

| | with the copy | with the real host and relay |
|---|---|---|
| CPU-seconds for 400 seeds, run side by side on a busy machine | 269 | 406 |
| Claims answered in a seed | 64 | 67 |
| Snapshots installed in a seed | 3.5 | 3.6 |
| Failovers in a seed | 3.9 | 3.7 |

The first row also includes what came in meanwhile: events, their checker, and the faster heartbeats of early takeover. I did not separate those. In a profile just after the switch, the host's guards took about a tenth.
Timers of one length that are set in one pass share one simulated event, since the host has a dozen.

All 62 planted bugs of the time were still caught. Those that no checker caught were caught as before, except that `results-apart-from-tasks` fell to an invariant and no longer to a checker.

## A safety net hid a planted bug

The host answers a request after 4.3 s if its dispatcher has not. So `deferred-claim-forgotten`, which the check for a missing reply had caught at seed 4, was caught by luck or not at all.
That deadline is for a thread that cannot run, and `SimulatedDeadlines` now fails a run in which one expires without such a fault.

## What it found

I expected the real host to fail many seeds at first. It failed none of the first 200, and one scenario of 413. That one had relied on the copy: it sent an enqueue while three of five disks were full,
which a real node refuses. It now checks the refusal, and orders a large completion instead.

The relay failed one of its first 200 seeds. A request for a group of one that is changing hands waits up to 2 s for the next map, and that wait ignored the request's own deadline.
After two slow dials it was answered at 6 s, against the promised 5. The wait now ends with the deadline.

A fresh seed then found a write that was applied 9.6 s after it had arrived. Its node had passed it on into a cut, and then died. The node resets a silent link, but a dead or paused one cannot.
Its kernel went on resending, and the other end, which was resting and expected nothing, took the request for new when the cut ended. On Linux, four bytes sent into a cut of 2.5 s arrived after 3.1 s
from a closed socket, and never with `TCP_USER_TIMEOUT` at 1 s.

| option | verdict |
|---|---|
| `SO_LINGER` 0 from the start | Covers a crash, but not a pause. |
| A `Stamp` round trip for the first write after each rest | Correct, but it adds a round trip to most requests of a quiet node, and sends a large one twice. |
| Date each request by the other node's clock | The most general: it would also replace `Stamp` and the guess after a pause. But time behind bulk must not count, and clocks drift, so it is a redesign. Left for the one `Deadline`. |
| `TCP_USER_TIMEOUT` on the dialling end, as long as the link's silence | Chosen. The kernel then does what the node would have done. A loss that holds a link up for that long already ended it, at the other end. |

One limit for everything was the first form, and wrong. The kernel also counts the time in which the receiver's window is closed, so a large request through a slow tunnel would have been dropped again and again.
So at first each large frame added 10 ms for each KB, until the link next rested. That let a large frame, and all behind it, arrive up to a minute late.
Now a call goes ahead of a link's first large frame, after which neither end rests, and only its echo lifts the limit. At any time, either the sender's kernel or the receiver ends a link that is cut for a second.

The simulator models the option, so it cannot test that the node sets it. `SocketRelayLinksTest` does that, on real sockets.

Another seed left a group of one unable to move back to its first node, for good. That node had been admitted, had given its groups away and had lost power. The file that marks a disk as never admitted had been
deleted without a sync, so it came back, and the host took the disk for a wrong path. The deletion is now synced. A journalling file system would hardly show this, since any later sync commits the deletion too.

One failure was the checker's. `RosterChecker` let a replica depart only once somebody had *delivered* its release, but the protocol needs the release only to be stable. A real host gathers deliveries, so with tiny pools
every replica can be a second behind. The checker now also accepts a release that `StabilityChecker` has found stable, from the acknowledgements alone.

A shift in timing then failed a scenario, which showed a race that real nodes have too. The sequencer answers each mismatch with `NeedsSnapshot`, and one that crossed the end of a transfer started another,
so a donor froze its state and sent a chunk for nothing. The message now names the end of the log that it judged. Resting after an install would have needed no new field, but a guess at the link's delay.
