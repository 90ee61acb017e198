package io.viewq.group.detector;

/**
 * How long a peer may be silent: a base, plus an allowance for the round trip and its variation.
 */
final class Timeout {
  private static final long BASE_MILLIS = 200;
  private static final long LARGEST_ALLOWANCE_MILLIS = 1_000;

  private double roundTripMillis;
  private double deviationMillis;

  /** Smooths as TCP does. A sample that spans a restart or a long pause is not about the link. */
  void sample(long millis) {
    if (millis >= 0 && millis <= LARGEST_ALLOWANCE_MILLIS) {
      deviationMillis += (Math.abs(millis - roundTripMillis) - deviationMillis) / 4;
      roundTripMillis += (millis - roundTripMillis) / 8;
    }
  }

  long millis() {
    long allowanceMillis = Math.round(roundTripMillis + 4 * deviationMillis);
    return BASE_MILLIS + Math.min(allowanceMillis, LARGEST_ALLOWANCE_MILLIS);
  }
}
