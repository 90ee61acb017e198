package io.viewq.state.sessions;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/**
 * Points at a result in a session's {@link Chain}. It repeats the result's SEQ and time, so that a
 * search never reads a result that is too low or has been dropped.
 */
record ChainLink(long seq, long millis, long address) {
  /** Writes a link for a later result, whose SEQ and time are higher by those steps. */
  static void writeBefore(long seqStep, long millisStep, long address, RowWriter out) {
    out.unsigned(seqStep).unsigned(millisStep).unsigned(address);
  }

  /** Reverses {@link #writeBefore}. */
  static ChainLink readBefore(ChainLink later, RowReader in) {
    return new ChainLink(later.seq - in.unsigned(), later.millis - in.unsigned(), in.unsigned());
  }
}
