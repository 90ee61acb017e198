package io.viewq.state.tasks;

import io.viewq.protocol.wire.Where;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/**
 * When a task last joined a queue or a tag, and when one last died there, since {@link
 * LogVersion#V7}. Each is a number that only rises in its group, or 0. No value comes twice, so
 * they show a newcomer even if another task has left, or the row has been forgotten and made again.
 */
final class ArrivalTimes {
  long arrivals;
  long deaths;

  void noteArrival(long mark) {
    arrivals = mark;
  }

  void noteDeath(long mark) {
    deaths = mark;
  }

  boolean isAsExpectedBy(Where where) {
    return (!where.hasArrivals() || arrivals == 0 || where.getArrivals() == arrivals)
        && (!where.hasDeaths() || deaths == 0 || where.getDeaths() == deaths);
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
