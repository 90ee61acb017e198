package io.viewq.state.events;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a reader stands among one group's events. Numbers are alike on all replicas, and a copy of
 * the group goes on from them. But after a recovery or a restore, lost events' numbers are given
 * out again. So a place also names the {@link EventRanges stretch} of the event before it.
 *
 * @param mark that stretch's, or a lower number than any if there was no event before it
 * @param start the number with which that stretch began
 * @param next the reader has passed all events with lower numbers
 * @param before the end of the stretch before that one, if there was any and the cursor has it
 */
public record Place(long mark, long start, long next, @Nullable Place before) {
  /** A cursor names at most so many stretches before the last. */
  static final int MOST_BEFORE = 8;

  /** The marks up to this one mean other things in {@link FormerCursors}. */
  private static final int MARKS_BEFORE_LOSSES = 3;

  /** That of an {@link #inherited} place. */
  private static final int INHERITED_MARK = -1;

  /** Before every event that the group has ever had. */
  public static final Place ORIGIN = new Place(0, EventLog.FIRST, EventLog.FIRST);

  /**
   * The same, for a reader that has read the group. In a child it has passed the split, and has
   * been told if the child was started empty.
   */
  public static final Place BEGUN_EMPTY = new Place(1, EventLog.FIRST, EventLog.FIRST);

  /** Stands for the oldest event that is kept. It is only asked for, and never answered. */
  public static final Place OLDEST = new Place(0, 0, 0);

  /**
   * No group has it, so a read from here is told that events are gone. It stands for a place in a
   * history that a restore undid, or in a group that the reader's zones had left when it began.
   */
  public static final Place OF_LOST_GROUP = new Place(0, EventLog.FIRST, Long.MAX_VALUE);

  public Place(long mark, long start, long next) {
    this(mark, start, next, null);
  }

  /**
   * Returns this place of a parent as its child takes it, from a reader that has passed their
   * split. A recovery may have parted their histories before the split, and only this can tell.
   */
  Place inherited() {
    return new Place(INHERITED_MARK, EventLog.FIRST, next, this);
  }

  public boolean isInherited() {
    return mark == INHERITED_MARK && before != null;
  }

  /** Returns the place that was {@link #inherited}, or else this one. */
  Place plain() {
    return isInherited() ? requireNonNull(before) : this;
  }

  /** Whether there is an event before it. */
  public boolean hasEra() {
    return mark >= EventRanges.markOf(0, 0);
  }

  /** Returns the era of the event before it, or 0 if there is none. */
  public long era() {
    return hasEra() ? EventRanges.eraOf(mark) : 0;
  }

  /** Only a group that has been recovered can be a zone's second owner. */
  public boolean isInRecoveredEraBelow(long era) {
    return plain().era() > 0 && plain().era() < era;
  }

  /** Counts the stretches before the last that a cursor may name. */
  int earlierEras() {
    return plain().withEarlier(MOST_BEFORE).size() - 1;
  }

  /** Returns the ends of at most so many earlier stretches, oldest first, and then this place. */
  List<Place> withEarlier(int most) {
    List<Place> all = new ArrayList<>();
    for (Place place = this; place != null && all.size() <= most; place = place.before) {
      all.add(place);
    }
    return all.reversed();
  }

  /**
   * Returns {@link #ORIGIN} for a reader that knows that the group was started empty after that
   * many splits, which are at least one.
   */
  static Place emptiedAfter(int splits) {
    return new Place(MARKS_BEFORE_LOSSES + splits, EventLog.FIRST, EventLog.FIRST);
  }

  /** If not, and the group is a child, the reader must first pass the split in the parent. */
  public boolean isBegun() {
    return !equals(ORIGIN) && !equals(OLDEST);
  }
}
