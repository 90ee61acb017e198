package io.viewq.group.local;

import io.viewq.group.Checkpoint;
import io.viewq.group.Epoch;
import io.viewq.group.View;

/**
 * What the first replica of a {@linkplain io.viewq.group.Split child} on a node takes over from the
 * parent's replica there: its clocks, and its tenure, which makes it the incarnation that the
 * child's first view admits. A later replica gets nothing, since it has forgotten what the first
 * one promised.
 *
 * <p>Both replicas must be on one thread, and their journals must reach the disk in one order.
 */
public final class StateFromParent {
  /** No flush begins an earlier one. */
  private static final Epoch EARLIEST = Epoch.NONE.next(Long.MIN_VALUE);

  private final Local parent;
  private final int child;

  public StateFromParent(Local parent, int child) {
    this.parent = parent;
    this.child = child;
  }

  /**
   * The parent's note follows the child's state. So a crash may lose the note, which the next start
   * writes again, but never the vote.
   */
  void passTo(DurableState state, GroupClock clock, Checkpoint saved) {
    if (parent.state().hasPassedTenureTo(child)) {
      return;
    }
    if (state.isNew()) {
      state.inherit(parent.state(), saved.view().map(View::epoch).orElse(EARLIEST));
      clock.inherit(parent.groupClock(), saved);
    }
    parent.state().notePassedTenureTo(child);
  }
}
