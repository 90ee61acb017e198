package io.viewq.group.detector;

/**
 * How far a peer must at least fall behind the others to lose its roles.
 *
 * @param silenceMillis after which it is late, on a network and machines that have been steady
 * @param delayMillis its average delay is excessive if it is this much more than twice theirs
 * @param lagMillis the same for its data link's present lag
 * @param lossyTicks see {@link DataPath#lossyTicks}
 */
record Leeway(long silenceMillis, long delayMillis, long lagMillis, double lossyTicks) {
  static final Leeway USUAL = new Leeway(30, 10, 60, 5);

  /**
   * For a peer that says it is {@linkplain Health#starved starved}. Its delays come in bursts that
   * end by themselves, sooner than a takeover among such machines does. See
   * journal/decisions/starved-nodes.md.
   */
  static final Leeway STARVED = new Leeway(100, 60, 300, 15);

  /** A takeover takes about so many round trips, so a shorter lag is better waited out. */
  private static final int TAKEOVER_ROUND_TRIPS = 3;

  /**
   * Returns it for a peer at that distance. TCP may hold a sound link still for a round trip, as
   * BBR does every ten seconds.
   */
  Leeway atDistance(long roundTripMillis) {
    return new Leeway(
        silenceMillis + roundTripMillis,
        delayMillis,
        lagMillis + TAKEOVER_ROUND_TRIPS * roundTripMillis,
        lossyTicks);
  }
}
