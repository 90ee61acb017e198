package io.viewq.server.peer;

/** Says whether so many bytes a second have lately passed. */
final class Rate {
  static final int CHECKS_PER_SECOND = 10;

  private final int muchBytes;

  /** About what has passed in the last second, but so little more that a stop soon shows. */
  private long recentBytes;

  Rate(int muchBytes) {
    this.muchBytes = muchBytes;
  }

  void add(int bytes) {
    recentBytes = Math.min(recentBytes + bytes, 2L * muchBytes);
  }

  /** Must run {@link #CHECKS_PER_SECOND} times a second. */
  void check() {
    recentBytes -= recentBytes / CHECKS_PER_SECOND;
  }

  boolean isMuch() {
    return recentBytes >= muchBytes;
  }
}
