package io.viewq.state.zones;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a group's counters stood at its splits. Both sides go on from the same numbers, so this
 * tells whose a session or an event is.
 *
 * @param ancestors the splits that led to this group, oldest first
 * @param children those that it has made itself, oldest first
 */
public record SplitCounters(List<Point> ancestors, List<Point> children) {
  public static final SplitCounters NONE = new SplitCounters(List.of(), List.of());

  /**
   * The group that was split, at that moment.
   *
   * @param lastSession no session had a higher number
   * @param eventsEnd the number of its next event
   */
  public record Point(int group, long lastSession, long eventsEnd) {}

  /** Returns that of a group which is split off this one. */
  public SplitCounters ofChild(Point split) {
    return new SplitCounters(adding(ancestors, split), List.of());
  }

  public SplitCounters withChild(Point split) {
    return new SplitCounters(ancestors, adding(children, split));
  }

  /**
   * Returns it with a child that goes before so many later splits, and shares the point of the
   * first of those. If that split is not listed, neither is the child.
   */
  public SplitCounters withChildBefore(int laterSplits) {
    int index = children.size() - laterSplits;
    if (index < 0) {
      return this;
    }
    List<Point> all = new ArrayList<>(children);
    all.add(index, children.get(index));
    return new SplitCounters(ancestors, List.copyOf(all));
  }

  /** Returns the group in which the session with that number was opened. */
  public int groupOfSession(long number, int ownGroup) {
    for (Point split : ancestors) {
      if (number <= split.lastSession()) {
        return split.group();
      }
    }
    return ownGroup;
  }

  /** Returns the number below which all events are copies of the parent's. */
  public long firstOwnEvent() {
    return ancestors.isEmpty() ? 0 : ancestors.getLast().eventsEnd();
  }

  /** Returns what was {@link #firstOwnEvent} for the parent. */
  public long firstEventOfParent() {
    return ancestors.size() < 2 ? 0 : ancestors.get(ancestors.size() - 2).eventsEnd();
  }

  /** Counts the children that were split off after the event with that number. */
  public int childrenAfter(long event) {
    return (int) children.stream().filter(split -> split.eventsEnd() > event).count();
  }

  public RowWriter write(RowWriter out) {
    for (List<Point> points : List.of(ancestors, children)) {
      out.unsigned(points.size());
      points.forEach(
          it -> out.unsigned(it.group()).unsigned(it.lastSession()).unsigned(it.eventsEnd()));
    }
    return out;
  }

  public static SplitCounters read(RowReader in) {
    return new SplitCounters(readPoints(in), readPoints(in));
  }

  private static List<Point> readPoints(RowReader in) {
    return in.list(_ -> new Point(in.unsignedInt(), in.unsigned(), in.unsigned()));
  }

  private static List<Point> adding(List<Point> points, Point last) {
    return Stream.concat(points.stream(), Stream.of(last)).toList();
  }
}
