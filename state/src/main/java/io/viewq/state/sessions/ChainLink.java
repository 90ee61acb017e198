package io.viewq.state.sessions;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/**
 * Points at a result in a session's {@link Chain}. It repeats the result's SEQ and time, so that a
 * search never reads a result that is too low or has been dropped.
 *
 * @param rank a milestone's jump leads 2^rank - 1 milestones back
 */
record ChainLink(long seq, long millis, long address, int rank) {
  /** Stands before a chain's first result. Its SEQ is below every operation's. */
  static final ChainLink NONE = new ChainLink(0, 0, 0, 0);

  void write(RowWriter out) {
    out.unsigned(seq).unsigned(millis).unsigned(address).unsigned(rank);
  }

  /** Writes it for a later result with that SEQ and time, which are mostly near its own. */
  void writeBefore(long laterSeq, long laterMillis, RowWriter out) {
    out.unsigned(laterSeq - seq).unsigned(laterMillis - millis).unsigned(address);
  }

  /** Reverses {@link #writeBefore}, but for the rank, which searches do not need. */
  static ChainLink readBefore(ChainLink later, RowReader in) {
    return new ChainLink(later.seq - in.unsigned(), later.millis - in.unsigned(), in.unsigned(), 0);
  }

  static ChainLink read(RowReader in) {
    return new ChainLink(in.unsigned(), in.unsigned(), in.unsigned(), in.unsignedInt());
  }
}
