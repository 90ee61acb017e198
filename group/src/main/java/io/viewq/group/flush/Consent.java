package io.viewq.group.flush;

import io.viewq.group.log.Mark;

/**
 * What an operator accepts in a recovery, beyond the loss of what only the absent disks hold.
 *
 * @param leastEnd no log is adopted that ends before this
 * @param mayStartEmpty whether the group may go on from a log that holds nothing of it
 */
public record Consent(Mark leastEnd, boolean mayStartEmpty) {
  /** Accepts the newest log that the replica has heard of, if that holds anything. */
  public static final Consent TO_NEWEST_LOG = new Consent(Mark.ORIGIN, false);

  /** Accepts the newest log that the replica has heard of, even if all are empty. */
  public static final Consent TO_ANY_LOG = new Consent(Mark.ORIGIN, true);

  Consent raisedTo(Mark end) {
    return end.isAfter(leastEnd) ? new Consent(end, mayStartEmpty) : this;
  }
}
