package io.viewq.group;

import java.util.List;

/**
 * Lets a new group, the child, go on from a point in the order of another, its parent.
 *
 * <p>The child is not founded. It begins as if all its replicas had just lost their sequencer, with
 * the voters that the parent had at that point. So it survives the faults that the parent does.
 */
public final class Split {
  private Split() {}

  /** Returns where the child's replicas start. It has no log before that point. */
  public static Checkpoint checkpointOfChild(Checkpoint parent) {
    View last = parent.view().orElseThrow();
    return after(
        parent,
        last.epoch(),
        last.roster().with(Lineup.founding(last.lineup().replicas())),
        View.Cause.SPLIT,
        "the group was split off another");
  }

  /**
   * Returns where a replica starts whose parent has been recovered to before the split. The child
   * may live on, so this counts as a backup that is older than all its history and seats nobody.
   */
  public static Checkpoint checkpointOfBackup(Checkpoint parent) {
    return after(
        parent,
        Epoch.firstOf(0, (parent.digest() >>> 1) | 1),
        Roster.vacant(parent.view().orElseThrow().lineup().replicas()),
        View.Cause.RESTORED,
        "the group was recovered from its parent's state before their split");
  }

  /** Whether the view is that of a {@link #checkpointOfBackup}. A {@link Seed} is not founded. */
  public static boolean isBackup(View view) {
    return view.cause() == View.Cause.RESTORED && view.founded();
  }

  private static Checkpoint after(
      Checkpoint parent, Epoch epoch, Roster roster, View.Cause cause, String reason) {
    View last = parent.view().orElseThrow();
    View first =
        new View(
            1,
            1,
            epoch,
            last.sequencer(),
            last.members(),
            roster,
            cause,
            reason,
            /* founded= */ true,
            0,
            last.downtimeMillis());
    return new Checkpoint(
        1,
        parent.position(),
        parent.timeMillis(),
        parent.digest(),
        List.of(new Checkpoint.DeliveredView(first, parent.position(), parent.digest())));
  }
}
