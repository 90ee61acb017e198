# What the fault tests found

Topic: Testing

## Seeds

Short sweeps found that a replica counted as a voter before its admission was on disk. It reported ready
too early (seeds 345, 487, 3782). The first fix delayed only `ready`, and was too shallow: seed 8766 founded
a group on such a voter, and a power cut left it blank. The standing itself now waits for the sync.

The long sweep found three more, none of which 10,000 seeds had shown:

| seeds | what happened | fix |
|---|---|---|
| 1311523, 3690538 | A late copy of a transfer's first request reached a donor that had forgotten the transfer. It took a new snapshot, and the receiver stored those chunks under the old checkpoint, then applied the entries in between twice. The replicas' comparison of digests stopped it. | Each snapshot has its own random id, and a transfer keeps to one. |
| 1290037 | A follower took its sequencer to have resigned, for good, while still acknowledging it. A probe can seem to say so when it comes late from an earlier life of that node. | The verdict lasts only until the sequencer speaks again. |
| 3081520 | Retries kept a slow group's queue longer than their timeout. | [A window and a short queue](overload.md). |

The first was a wrong state on one replica, at about two seeds in a million. The lesson is that an id
chosen by the asker does not name one answer once the answerer can forget.

## Fault runs

The only rule that they broke was the retry window's late edge: see [downtime.md](downtime.md).
