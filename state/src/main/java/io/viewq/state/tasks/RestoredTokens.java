package io.viewq.state.tasks;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/**
 * The tokens of the tasks that were held in a backup which release 0.3.0 or 0.4.0 restored. That
 * gave them consecutive tickets, and the group's first view adds one number to them all. Later
 * restores leave held tasks to a {@link TokenRenewal}.
 *
 * @param first the lowest of those tickets, or 0 if the group was not restored
 * @param last the highest
 * @param lift what their tokens are above them, or 0 until that view
 */
record RestoredTokens(long first, long last, long lift) {
  static final RestoredTokens NONE = new RestoredTokens(0, 0, 0);

  boolean awaitLift() {
    return first != 0 && lift == 0;
  }

  /** Returns them with tokens above that number. */
  RestoredTokens liftedAbove(long number) {
    return new RestoredTokens(first, last, number + 1 - first);
  }

  long tokenOf(long ticket) {
    return ticket >= first && ticket <= last ? ticket + lift : ticket;
  }

  RowWriter write(RowWriter out) {
    return out.unsigned(first).unsigned(last).unsigned(lift);
  }

  static RestoredTokens read(RowReader in) {
    return new RestoredTokens(in.unsigned(), in.unsigned(), in.unsigned());
  }
}
