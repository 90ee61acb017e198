# A second reading of the tests of 0.4.0

Topic: Testing

A model that had written none of them took fixes out, and read how checks had changed since 0.3.0.

## Fixes taken out

The newest tests of `DiskGateTest`, `WaitingHoldersTest`, `AwakeningTest`, `OwnDelayTest` and `LastingTokenTest` then failed. So did the drain in `SplitsTest`, and `DamagedLocksScenariosTest`. Four parts went unnoticed:

| taken out | passed | now |
|---|---|---|
| The room that a bulk update reserves in flight | `DiskGateTest` | `norThatOfOnesInFlight` fails |
| That [only a mended lock counts as damage](../bugs/sound-store-taken-for-damaged.md), and not any unwritten row | `LockRepairTest` | Its stores carried no rows. A new test has some, and fails |
| That `Nodes` uses `OwnDelay` | `OwnDelayTest` | Unchanged. It shows only on a starved host |
| That `Credentials` uses `LastingToken` | `LastingTokenTest` | Unchanged |

## Checks, by reading

| check | verdict |
|---|---|
| `Simulation` | The same as in 0.3.0 |
| `BusyFollowerScenariosTest`, `PartialLinkScenariosTest`, `ForgetfulDiskScenariosTest`, `SecureClusterTest` | Stricter |
| `claim-unprepared`, `TestPorts`, `SessionOrderTest` | As strict |
| `StepsChecker` | As strict. It passes over only tasks that may be of a kind that the old workload lacked |
| `SitePaceScenariosTest` | Its assertions are as strict. All its stories, old ones too, drain their links before the last checks |
| `LongLinkScenariosTest` | As strict, but for a handover from the tenth second on, which is rightful |
| `ZoneMoveTest` | As strict about the tasks. The refusal is now tried without `--start-empty`, and the recovery with it |
| `BackupTest` | Its checks are the same. It no longer wipes the node with the directory's only copy |
| `InflowTest` | The same refusals. The numbers are no longer counts, so it reads them |
| `SeatsTest` | Easier: an expected failure passed once its client had a quick handshake. The first form is back beside it, and still fails |
| `test_discovery` | Easier: 20 s for 3. It now also bounds the pause that the client chooses by 3 s |
| `test_aio_turns` | Easier in time, 20 s for 2, which would fail on a busy machine. The stuck reads never end, so it still catches its bug |
| `ReturningNodesTest` | Easier: an excess must last five looks. One look would race with the end of a connection |
| `ReserveTest` | Easier: two tests went with their formula. `FinishingSpaceTest` and `FullDiskTest` test its successor |

## No test for the return of all nodes

What is left of [that wait](../bugs/storm-when-all-nodes-return.md) is the CPU time of starting JVMs and their compilers. The simulator has neither, and no count shows it, so a test could only read the wall clock.
