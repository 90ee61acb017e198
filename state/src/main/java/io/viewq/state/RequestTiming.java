package io.viewq.state;

import io.viewq.state.tasks.WallClock;

/**
 * What a request's sender knew of its age and its turn. It is logged with the request, since a copy
 * can be ordered any time later, when its client has long given it up and done something else.
 * Times are the group's elapsed time.
 *
 * @param askedMillis the earliest time at which the request may have reached the cluster
 * @param expiresMillis the copy does nothing if it is ordered later than this
 * @param follows if not 0, the copy is deferred while that SEQ of its session is undecided
 * @param wallOffsetMillis its wall clock minus group time, if it saw no {@link WallClock} set
 */
public record RequestTiming(
    long askedMillis, long expiresMillis, long follows, long wallOffsetMillis) {
  /** That of a request which never expires, and follows none. */
  public static final RequestTiming NONE =
      new RequestTiming(0, Long.MAX_VALUE, 0, WallClock.NO_OFFSET);

  /** Returns the same timing by a clock that has lost that much. */
  public RequestTiming backdated(long lostMillis) {
    return new RequestTiming(
        Math.max(0, askedMillis - lostMillis),
        Math.max(0, expiresMillis - lostMillis),
        follows,
        wallOffsetMillis);
  }
}
