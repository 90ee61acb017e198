# Which tests stand behind each promise

The numbers are those of the [guarantees](../../docs/reference/guarantees.md). The lists were made during the work on 0.5.0.

| promise | scenarios (`…ScenariosTest`) | simulator's checker | rules of a fault run |
|---|---|---|---|
| 1 | Cut, Promise, Retry, Transfer, LateMessage, GivenUp, UnknownFormat | `ExactlyOnceChecker`, `StabilityChecker`, `LateCopyChecker` | result, lost task, refusal |
| 2 | RetryWindow, LateDuplicate, ClockJump | `RetryChecker` | retry, window, revoked |
| 3 | Sender, InterruptedFlush, Divergence | `TotalOrderChecker` | views, digests |
| 4 | Pause, Retry | `NoGoingBackChecker`, `BarrierChecker` | real time, session order |
| 5 | View, PartialLink, Founding, StaleRoster, LoneMove | `PrimaryViewChecker`, `FlushChecker` | majority, views |
| 6 | PowerCut, DiskTrouble; `BackgroundWriteTest` on the real store | `DurabilityChecker`, `WordChecker` | result, under real power cuts |
| 7 | ForgetfulDisk, Admission, Readiness, CrowdedLog, Move, InterruptedMove | `CatchUpChecker`, `RosterChecker` | result, progress |
| 8 | Holder, WaitingHolder, LeaseGrace, QuietTime | `SingleHolderChecker`, `WaitingHolderChecker`, `DeadlineChecker`, `LeaseChecker` | single holder, lock, timer |
| 9 | `EntryLimitsTest`, `DeferralTest` | An invariant, under tiny limits | |
| 10 | One [table of outcomes](../../client/src/test/resources/outcomes.csv) for both clients; `RunningAgainTest` | | |
| 12 | `EventsTest`, `FeedsTest`, `ClusterFeedTest` | `EventChecker` | digests |
| 13 | Level; `UpgradeTest` | `LevelChecker` | all, on two builds |
| 14 | Standby; `StandbyTest` | `StandbyChecker` | |

The first two runs were made while 0.4.0 was being mended, and the others shortly before 0.2.0. The [journal](measured-seeds-and-faults.md) has the details.

| run | size | outcome |
|---|---|---|
| `scripts/simulate` | 33,204 fresh seeds | None lost or repeated an operation. One found a bug that is now fixed, and in one a request got 504 from its node instead of its group |
| `scripts/plant-bugs` | 111 bugs | All were caught |
| `viewq faults`, with and without TLS and moves | 1.5 million exchanges and 175 faults | No violation |
| `viewq faults` on five virtual machines, with real power cuts, slow disks, packet loss and wrong clocks | 1.6 million exchanges | No violation |

## Bad input

| input | what happens | tests |
|---|---|---|
| A malformed, truncated, oversized or deeply nested request | An error names the cause. The connection ends if its framing is lost | `HttpFuzzTest`, `NativePortTest` |
| A slow request, a reply that is not read, or an idle connection | The first two end after 60 s. Connections without a good token give way when the node is full | `BoundsTest`, `SecurePortsTest` |
| A flood of requests, or of requests with large answers | They are answered or get 429 or 504, within the node's memory | `MemoryBoundsTest` |
| A valid request at the edge of every limit | It is answered, and the replicas agree | `ExtremeRequestsTest` |
| Any change to the cluster, in the middle of any moves | It is refused, or gives a map that every node can read | `CarelessChangesTest` |
| A stranger, another cluster, another version or a malformed frame on the peer port | The connection ends, and the log has the cause | `MeshTest`, `BadPeerTest` |
| From a peer, an operation in an unknown format | The sequencer does not order it, and the sender's later operations wait behind it | `UnknownFormatScenariosTest` |
| From a peer, a malformed operation | Every replica skips it | `UnreadableMessagesTest` |
| A damaged log or snapshot | Checksums catch it before it is decoded | `LogCrashTest`, `ChunkTest` |
| Stored damage that no checksum caught | It is read as some value, or the node stops and names it. No length in it causes a large allocation | `TaskRowsFuzzTest` |
| A damaged PEM file or `node.toml`, or data in an unknown format | The node refuses to start, names the file, and changes nothing | `SecureInitTest`, `NodeFileFuzzTest`, `StartupTest` |
