# Seeds and fault runs before 0.2.0

These are the long runs behind the [guarantees](../../docs/reference/guarantees.md#evidence), as they were reported.

| run | commit | size | outcome |
|---|---|---|---|
| `scripts/simulate` | Four early ones, with an older state machine | 1,015,000 fresh seeds | Four failed, through three bugs. Each is fixed and its seeds are pinned. |
| The same, with moves | `74660cf` and before | 60,000 fresh seeds | None failed. |
| The same, with wrong data paths, replicas given up and deferred operations | `bebab93` | 10,000 fresh seeds | None failed. |
| The same, with runs and their hash indexes | `34bac7a` | 10,000 fresh seeds | None failed. |
| The same, with slow disks and links | `ed33118` | 100,000 fresh seeds | Five failed. In three, messages that TCP could not deliver [cost a lease its grace](../bugs/late-word-hides-an-outage.md). In two, a group waited after most of its nodes had been on [other data paths](../bugs/seeds-on-many-wrong-paths.md) or disks. None lost or repeated an operation. |
| `scripts/plant-bugs` | `461b6bc` | 61 bugs | All were caught. |
| `viewq faults`, six fresh seeds of 4 minutes: plain, with `--secure`, with `--moves`, with both, with four groups and with one | `ace2082` | 1,505,134 exchanges, and 175 faults and changes of the cluster | No violation. |
| `viewq faults --cluster DIR --duration 16m --rate 1500`, on five 2-core virtual machines with TLS, 8 groups and the 10-minute window | `e5a5938` | 1,626,019 exchanges; 18,327 replays in the window's last second and 20,167 refusals just after it | No violation. |

The run on five machines had power cuts that dropped unsynced writes: twice on one, once on three and three times on all five. It also had a
machine destroyed and replaced, disks held to 20 and 200 operations a second, 3% packet loss, two partitions,
and two clocks an hour off in opposite directions.

## While 0.4.0 was being mended

The seeds were of all three kinds: plain, with sites, and with splits.

| build | fresh seeds | failed |
|---|---|---|
| 32e271d8, and just before it | 9,503 | |
| ca645e5b, at which all 111 planted bugs were caught | 14,000 | |
| ff414a40 | 8,000 | 21009878, [since fixed](../bugs/snapshot-that-no-witness-saw.md) |
| 3212c787 | 501 | |
| 51b8b839, with that fix | 1,200 | 31000142 |

Seed 31000142 also fails at 51b8b839 itself. A claim by id had no reply from its dispatcher after 4.3 s, when the node answers 504 in its place. It was [parked past its deadline](../bugs/parked-call-missed-its-deadline.md).
