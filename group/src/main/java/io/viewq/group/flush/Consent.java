package io.viewq.group.flush;

import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;

/**
 * What an operator accepts in a recovery, beyond the loss of what only the absent disks hold.
 *
 * @param leastEnd no log is adopted that ends before this
 * @param mayStartEmpty whether the group may go on from a log that holds nothing of it
 * @param mayStartFromBackup whether it may go on from a log that is as a restore wrote it
 */
public record Consent(Mark leastEnd, boolean mayStartEmpty, boolean mayStartFromBackup) {
  /** Accepts the newest log that the replica has heard of, if that holds anything. */
  public static final Consent TO_NEWEST_LOG = new Consent(Mark.ORIGIN, false);

  /** Accepts the newest log that the replica has heard of, even if all are empty. */
  public static final Consent TO_ANY_LOG = new Consent(Mark.ORIGIN, true);

  public Consent(Mark leastEnd, boolean mayStartEmpty) {
    this(leastEnd, mayStartEmpty, /* mayStartFromBackup= */ true);
  }

  /** Returns the consent for a host that cannot rule out that the group lives on elsewhere. */
  public Consent toOwnHistoryOnly() {
    return new Consent(leastEnd, /* mayStartEmpty= */ false, /* mayStartFromBackup= */ false);
  }

  boolean covers(LogOutline log) {
    return log.isAsRestored() ? mayStartFromBackup : log.holdsData() || mayStartEmpty;
  }

  Consent raisedTo(Mark end) {
    return end.isAfter(leastEnd) ? new Consent(end, mayStartEmpty, mayStartFromBackup) : this;
  }
}
