package io.viewq.state.sessions;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/**
 * An operation that takes several entries. Nothing can abort it or begin it again.
 *
 * @param number the one by which the task board knows it
 */
public record RunningOperation(long number, String zone, String session, long seq, long fingerprint)
    implements OperationVerdict {
  void write(RowWriter out) {
    out.unsigned(number).text(zone).text(session).unsigned(seq).fixed(fingerprint);
  }

  static RunningOperation read(RowReader in) {
    return new RunningOperation(in.unsigned(), in.text(), in.text(), in.unsigned(), in.fixed());
  }
}
