package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.protocol.wire.Where;

/**
 * How many tasks have joined a queue or a tag, and how many have died there, since {@link
 * LogVersion#V7}. These never fall, so they show a newcomer even if another task has left.
 */
final class Inflow {
  long arrivals;
  long deaths;

  boolean isAsExpectedBy(Where where) {
    return (!where.hasArrivals() || where.getArrivals() == arrivals)
        && (!where.hasDeaths() || where.getDeaths() == deaths);
  }

  /** Must end its row. It writes nothing below level 2, where nothing is counted. */
  void write(RowWriter out) {
    if (arrivals + deaths > 0) {
      writeEvenIfNone(out);
    }
  }

  RowWriter writeEvenIfNone(RowWriter out) {
    return out.unsigned(arrivals).unsigned(deaths);
  }

  void read(RowReader in) {
    if (in.hasMore()) {
      arrivals = in.unsigned();
      deaths = in.unsigned();
    }
  }
}
