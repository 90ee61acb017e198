# An upgraded replica confirmed what two wrong ones on 0.3.0 took back

Topic: Halts and the task board

Suspected by a model testing the core, and shown in the simulator.

**How it showed.** Two replicas of three were left wrong in the same way, as [adding a site](scans-missed-pending-writes.md) could under 0.3.0. The third was upgraded, answered from its own state, and was outvoted.

**Cause.** An upgraded minority relayed its requests only where [locks](mended-replica-beside-damaged-ones.md) may be damaged.

**Fix.** It now does so in every group to which a site was added at level 1, also if that happens while it runs. The wrong replicas refuse such a zone before they order anything, so nothing is confirmed. An older minority need not be left out, since it only refuses.

**Cost.** One more hop for those groups until their majority is upgraded. Until then, a zone that the older replicas have lost is refused.

**Tests.** In `WrongZonesScenariosTest`: `anUpgradedMinorityConfirmsNothingThatTwoWrongReplicasCouldTakeBack`. `aChildThatAWrongReplicaForkedIsRepairedToo` tries a second suspicion, which needed no fix.
