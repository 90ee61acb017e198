package io.viewq.state.events;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides the events' numbers by the cluster and the era that gave them out. Two histories that
 * have an event with the same number from the same stretch agree on all events up to that one.
 *
 * <p>A stretch begins with its first event, not with its view. Replicas may have delivered a view
 * under different releases, and a recovery that loses no event should void no cursor.
 */
final class EventRanges {
  private static final int CLUSTER_BITS = 24;

  private record Stretch(long mark, long start) {}

  /** Oldest first. Only a recovery, a restore or a group's own name adds one. */
  private final List<Stretch> all = new ArrayList<>();

  /** Returns a number above 0, which is higher for a later era. */
  static long markOf(long clusterId, long era) {
    return ((era + 1) << CLUSTER_BITS) | (clusterId & ((1 << CLUSTER_BITS) - 1));
  }

  /** Must hear of the first event with each mark. */
  void note(long mark, long number) {
    if (all.isEmpty() || all.getLast().mark() != mark) {
      all.add(new Stretch(mark, number));
    }
  }

  /** Returns the number of the first event of any era but the first, or {@link Long#MAX_VALUE}. */
  long firstAfterRecovery() {
    for (Stretch stretch : all) {
      if (eraOf(stretch.mark()) > 0) {
        return stretch.start();
      }
    }
    return Long.MAX_VALUE;
  }

  Place placeBefore(long number) {
    for (Stretch stretch : all.reversed()) {
      if (stretch.start() < number) {
        return new Place(
            stretch.mark(),
            stretch.start(),
            number,
            stretch.equals(all.getFirst()) ? null : placeBefore(stretch.start()));
      }
    }
    return Place.ORIGIN;
  }

  /**
   * Returns the lowest number that a reader from that place may not have passed in this history.
   * That is the place's own only if all that it has passed is still part of it.
   */
  long firstUnread(Place place, long end) {
    if (!all.contains(new Stretch(place.mark(), place.start()))) {
      // If the place names no earlier stretch, none of those here need be the reader's past.
      return place.before() == null ? EventLog.FIRST : firstUnread(place.before(), end);
    }
    long shared = place.start();
    for (Stretch stretch : all) {
      if (stretch.mark() == place.mark() && stretch.start() == place.start()) {
        shared = place.next();
      } else if (stretch.start() >= place.start() || eraOf(stretch.mark()) > eraOf(place.mark())) {
        return Math.min(shared, stretch.start());
      }
    }
    return Math.min(shared, end);
  }

  void write(RowWriter out) {
    out.unsigned(all.size());
    all.forEach(stretch -> out.unsigned(stretch.mark()).unsigned(stretch.start()));
  }

  void read(RowReader in) {
    all.addAll(in.list(_ -> new Stretch(in.unsigned(), in.unsigned())));
  }

  static int clusterOf(long mark) {
    return (int) (mark & ((1 << CLUSTER_BITS) - 1));
  }

  static long eraOf(long mark) {
    return (mark >>> CLUSTER_BITS) - 1;
  }
}
