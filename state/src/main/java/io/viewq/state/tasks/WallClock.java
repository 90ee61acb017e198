package io.viewq.state.tasks;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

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

  private static final int MOST_BREAKS = 16;

  /**
   * Group time stood still once the delays up to there had ended. Until then it had that offset.
   */
  private record Break(long delaysEndedMillis, long offsetMillis) {}

  private final Ledger ledger;

  /** Oldest first. Only reads use them, so replicas need not agree on them. */
  private final List<Break> breaks = new ArrayList<>();

  private long offsetMillis = NO_OFFSET;

  /** When it was first set, or 0. Any task without a time is older. */
  private long sinceMillis;

  WallClock(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Returns wall time minus elapsed time, as a group's store has it. */
  public static OptionalLong leadIn(Store store, long keepFinishedMillis) {
    WallClock stored = new Ledger(store, keepFinishedMillis).wallClock;
    return stored.isSet() ? OptionalLong.of(stored.offsetMillis) : OptionalLong.empty();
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
  public void forget() {
    noteBreak();
    offsetMillis = NO_OFFSET;
  }

  /** Whether a restored group has yet to hear the time. */
  boolean isForgotten() {
    return sinceMillis != 0 && !isSet();
  }

  /** Must come before group time falls further behind the wall clock. */
  void noteBreak() {
    long lastMillis = breaks.isEmpty() ? 0 : breaks.getLast().delaysEndedMillis();
    if (isSet() && lastMillis < ledger.delaysEndedMillis) {
      breaks.add(new Break(ledger.delaysEndedMillis, offsetMillis()));
    }
    if (breaks.size() > MOST_BREAKS) {
      int shortest =
          IntStream.range(0, MOST_BREAKS)
              .boxed()
              .min(
                  Comparator.comparingLong(
                      i -> breaks.get(i + 1).offsetMillis() - breaks.get(i).offsetMillis()))
              .orElseThrow();
      breaks.remove(shortest);
    }
  }

  /** Returns how long ago a delay ended, with the time that the group has missed since. */
  long millisSinceDelay(long dueMillis, long nowMillis) {
    for (Break later : breaks) {
      if (isSet() && dueMillis <= later.delaysEndedMillis()) {
        return millisSince(dueMillis + later.offsetMillis(), nowMillis);
      }
    }
    return Math.max(0, nowMillis - dueMillis);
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

  RowWriter writeBreaks(RowWriter out) {
    out.unsigned(breaks.size());
    breaks.forEach(it -> out.unsigned(it.delaysEndedMillis()).signed(it.offsetMillis()));
    return out;
  }

  void readBreaks(RowReader in) {
    breaks.addAll(in.list(_ -> new Break(in.unsigned(), in.signed())));
  }

  void read(RowReader in) {
    offsetMillis = in.signed();
    sinceMillis = in.unsigned();
  }
}
