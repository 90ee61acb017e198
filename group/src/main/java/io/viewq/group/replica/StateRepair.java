package io.viewq.group.replica;

import io.viewq.group.local.Local;
import io.viewq.group.member.CrossCheck;
import io.viewq.group.member.Follower;
import io.viewq.group.replica.Phase.Following;
import io.viewq.group.transfer.SnapshotDonor;
import io.viewq.group.transfer.SnapshotReceiver;
import java.util.List;

/**
 * Replaces a state that {@linkplain CrossCheck#needsRepair needs repair} with the sequencer's, once
 * it has been set aside. The log is sound, so the replica keeps it and votes all along. One right
 * replica can therefore mend all the others.
 */
final class StateRepair {
  private final Local local;
  private final CrossCheck crossCheck;
  private final PhaseMachine phaseMachine;
  private final SnapshotDonor donor;
  private final SnapshotReceiver receiver;
  private boolean isUnderWay;

  StateRepair(
      Local local,
      CrossCheck crossCheck,
      PhaseMachine phaseMachine,
      SnapshotDonor donor,
      SnapshotReceiver receiver) {
    this.local = local;
    this.crossCheck = crossCheck;
    this.phaseMachine = phaseMachine;
    this.donor = donor;
    this.receiver = receiver;
  }

  /** While it is, the replica may not serve, lead or be copied. */
  boolean isUnderWay() {
    return isUnderWay;
  }

  /** The copy that is set aside gets all that is stable. Later entries wait for the new state. */
  boolean holdsDeliveries() {
    return isUnderWay && !local.outranked().awaitsCopy();
  }

  void tick() {
    if (!isUnderWay && crossCheck.needsRepair()) {
      setUnderWay(true);
      donor.closeAll();
      local.outranked().copyOutvotedState();
    }
    if (isUnderWay
        && phaseMachine.phase() instanceof Following(Follower follower)
        && crossCheck.mayCopy(follower.leader().node())) {
      receiver.start(List.of(follower.leader().node()), follower.sequencerStable());
    }
  }

  void snapshotInstalled() {
    if (isUnderWay) {
      crossCheck.repaired();
      setUnderWay(false);
    }
  }

  private void setUnderWay(boolean underWay) {
    isUnderWay = underWay;
    phaseMachine.setHasWrongState(underWay);
    receiver.setHasWrongState(underWay);
  }
}
