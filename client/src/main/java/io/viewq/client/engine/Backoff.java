package io.viewq.client.engine;

import java.util.concurrent.ThreadLocalRandom;

/** Pauses that grow with each failure, and are random so that devices fall out of step. */
final class Backoff {
  private static final long FIRST_MILLIS = 10;
  private static final long LONGEST_MILLIS = 1_000;

  private Backoff() {}

  /** Returns between one and two times the pause that is due after that many failures in a row. */
  static long millis(int failures, long atLeastMillis) {
    long grown = Math.min(LONGEST_MILLIS, FIRST_MILLIS << Math.min(failures - 1, Byte.SIZE));
    long pause = Math.max(grown, atLeastMillis);
    return pause + ThreadLocalRandom.current().nextLong(pause);
  }
}
