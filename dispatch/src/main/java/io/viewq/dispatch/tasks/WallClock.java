package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;

/**
 * Turns group time into the times that users see, alike on all replicas. They decide nothing.
 *
 * <p>Entries carry only group time. So the log tells once how far the sequencer's wall clock is
 * ahead of that, and again whenever the two have drifted apart. The offset is kept against elapsed
 * time, so that it is still about right after all replicas were down.
 */
public final class WallClock {
  /** In place of an offset: nothing is known, or there is nothing to tell. */
  public static final long NO_OFFSET = Long.MIN_VALUE;

  /** The end of the year 9999, which is the last that RFC 3339 can write. */
  private static final long LAST_MILLIS = 253_402_300_799_999L;

  private final Ledger ledger;
  private long offsetMillis = NO_OFFSET;

  /** When it was first set, or 0. Any task without a time is older. */
  private long sinceMillis;

  WallClock(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Returns wall time minus group time, or {@link #NO_OFFSET}. */
  public long offsetMillis() {
    return offsetMillis == NO_OFFSET ? NO_OFFSET : offsetMillis + ledger.downtimeMillis;
  }

  /** Takes wall time minus group time, unless that is {@link #NO_OFFSET}. */
  public void set(long wallOffsetMillis, long nowMillis) {
    if (wallOffsetMillis != NO_OFFSET) {
      offsetMillis = wallOffsetMillis - ledger.downtimeMillis;
      sinceMillis = sinceMillis == 0 ? at(nowMillis) : sinceMillis;
    }
  }

  /** For a restored group, whose time goes on from the backup's. */
  void forget() {
    offsetMillis = NO_OFFSET;
  }

  boolean isSet() {
    return offsetMillis != NO_OFFSET;
  }

  /** Returns milliseconds since 1970, and never 0, which stands for no time. */
  long at(long groupMillis) {
    return Math.clamp(groupMillis + (isSet() ? offsetMillis() : 0), 1, LAST_MILLIS);
  }

  /** Returns how long ago that wall time was, or at least how long if it is 0. */
  long millisSince(long wallMillis, long nowMillis) {
    long fromMillis = wallMillis != 0 ? wallMillis : sinceMillis;
    return isSet() ? Math.max(0, at(nowMillis) - fromMillis) : 0;
  }

  RowWriter write(RowWriter out) {
    return out.signed(offsetMillis).unsigned(sinceMillis);
  }

  void read(RowReader in) {
    offsetMillis = in.signed();
    sinceMillis = in.unsigned();
  }
}
