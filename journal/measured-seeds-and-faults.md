# Seeds and fault runs before 0.2.0

These are the long runs behind the [guarantees](../docs/guarantees.md#evidence), as they were reported.

| run | commit | size | outcome |
|---|---|---|---|
| `scripts/simulate` | Four early ones, with an older state machine | 1,015,000 fresh seeds | Four failed, through three bugs. Each is fixed and its seeds are pinned. |
| The same, with moves | `74660cf` and before | 60,000 fresh seeds | None failed. |
| The same, with wrong data paths, replicas given up and deferred operations | `bebab93` | 10,000 fresh seeds | None failed. |
| The same, with runs and their hash indexes | `34bac7a` | 10,000 fresh seeds | None failed. |
| The same, with slow disks and links | `ed33118` | 100,000 fresh seeds | Five failed. In three, messages that TCP could not deliver [cost a lease its grace](late-word-hides-an-outage.md). In two, a group waited after most of its nodes had been on [other data paths](seeds-on-many-wrong-paths.md) or disks. None lost or repeated an operation. |
| `scripts/plant-bugs` | `461b6bc` | 61 bugs | All were caught. |
| `viewq faults`, six fresh seeds of 4 minutes: plain, with `--secure`, with `--moves`, with both, with four groups and with one | `ace2082` | 1,505,134 exchanges, and 175 faults and changes of the cluster | No violation. |
| `viewq faults --cluster DIR --duration 16m --rate 1500`, on five 2-core virtual machines with TLS, 8 groups and the 10-minute window | `e5a5938` | 1,626,019 exchanges; 18,327 replays in the window's last second and 20,167 refusals just after it | No violation. |

The run on five machines had power cuts that dropped unsynced writes: twice on one, once on three and three times on all five. It also had a
machine destroyed and replaced, disks held to 20 and 200 operations a second, 3% packet loss, two partitions,
and two clocks an hour off in opposite directions.
