package io.viewq.service;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One session's calls in the {@link FairQueue}, in their order. It exists while there are any. */
final class SessionQueue {
  /**
   * A burst, or a client that waits for its answers, stops adding to its lane by itself, and should
   * only be delayed. This is long enough for either to show that it does.
   */
  static final long LONGEST_WAIT_MILLIS = 1_000;

  /** A shorter wait may be one hiccup, and says little about the pace. */
  private static final long TELLING_WAIT_MILLIS = 500;

  /** A call, when it joined, and how long that made the lane. */
  private record Place(Call call, long sinceMillis, int length) {}

  private final Object lane;
  private final ArrayDeque<Place> places = new ArrayDeque<>(2);
  private int turns;
  private long maxLength = Long.MAX_VALUE;

  SessionQueue(Object lane) {
    this.lane = lane;
  }

  /** See {@link Call#lane}. */
  Object lane() {
    return lane;
  }

  boolean isEmpty() {
    return places.isEmpty();
  }

  /** Whether another call would wait too long, at the pace of the last that left. */
  boolean isFull() {
    return places.size() >= maxLength;
  }

  void add(Call call, long nowMillis) {
    places.add(new Place(call, nowMillis, places.size() + 1));
  }

  /**
   * Gives the lane a turn. Returns its first call once that has had a turn for each unit of work.
   */
  @Nullable Call takeTurn() {
    Call first = places.getFirst().call();
    turns = Math.min(turns + 1, first.work());
    return turns < first.work() ? null : first;
  }

  /**
   * Removes the first call.
   *
   * @param resumedMillis when the last break in service ended; waiting before that is not counted
   */
  void remove(long nowMillis, long resumedMillis) {
    turns = 0;
    Place first = places.removeFirst();
    long waitMillis = nowMillis - Math.max(first.sinceMillis(), resumedMillis);
    maxLength =
        waitMillis < TELLING_WAIT_MILLIS
            ? Long.MAX_VALUE
            : first.length() * LONGEST_WAIT_MILLIS / waitMillis;
  }

  void removeIf(Predicate<Call> matches, Consumer<Call> removed) {
    for (int left = places.size(); left > 0; left--) {
      Place place = places.remove();
      if (matches.test(place.call())) {
        removed.accept(place.call());
      } else {
        places.add(place);
      }
    }
  }
}
