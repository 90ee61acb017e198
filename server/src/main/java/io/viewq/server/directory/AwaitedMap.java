package io.viewq.server.directory;

/**
 * Word of a newer map that is on its way to this node, or to one that it reaches. The word lasts
 * for some rounds, so that it outlives a link that breaks and is made again. Only a link that is
 * bringing the map renews it in full, and it is passed on with the rounds that it has left. So
 * nodes cannot keep each other waiting for a map that no running node has.
 */
final class AwaitedMap {
  static final int ROUND_MILLIS = 250;
  static final int ROUNDS = 20_000 / ROUND_MILLIS;

  private long version;
  private int roundsLeft;

  void hear(long newer, int rounds) {
    version = roundsLeft > 0 ? Math.max(version, newer) : newer;
    roundsLeft = Math.max(roundsLeft, rounds);
  }

  /** Ages the word, and returns it for passing on. */
  DirectoryFrame.Awaits endRound() {
    roundsLeft = Math.max(0, roundsLeft - 1);
    return new DirectoryFrame.Awaits(version, roundsLeft);
  }

  boolean isNewerThan(long present) {
    return roundsLeft > 0 && version > present;
  }
}
