package io.viewq.state.sessions;

/** For how long, by the group's elapsed time, a result or an open key is remembered. */
record RetryWindow(long lengthMillis) {
  /**
   * Half of the two seconds that the API allows. A retry sent just inside the window is ordered a
   * little later, and group time may fall a little behind real time; this leaves room for both.
   */
  private static final long GRACE_MILLIS = 1_000;

  static RetryWindow promising(long millis) {
    return new RetryWindow(millis + GRACE_MILLIS);
  }

  /** Returns the time stamp of the oldest thing that is still remembered. */
  long startMillis(long nowMillis) {
    return nowMillis - lengthMillis;
  }

  boolean covers(long stampMillis, long nowMillis) {
    return stampMillis >= startMillis(nowMillis);
  }
}
