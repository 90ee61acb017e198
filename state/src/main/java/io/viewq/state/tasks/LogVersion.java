package io.viewq.state.tasks;

import java.util.stream.Stream;

/**
 * The version of a message in the log, which settles what it means as well as its format. Replicas
 * replay the log from different checkpoints and compare the digests of their results, so a message
 * must always give the result, to the byte, that it gave under the release that logged it.
 */
public enum LogVersion {
  /**
   * Level 2, which is release 0.4.0. The comments of this module describe it unless they name
   * another.
   */
  V7(7, 2),

  /**
   * Level 3, which is release 0.5.0. The manual's page on the state machine lists what it changes.
   */
  V8(8, 3),

  /** Level 4, which is release 0.6.0. That page lists its changes too. */
  V9(9, 4);

  /** The newest. A group sends the one {@linkplain #at at its level}. */
  public static final LogVersion CURRENT = V9;

  /** A message's first byte. */
  public final int number;

  /** The level from which groups send it. */
  public final int level;

  LogVersion(int number, int level) {
    this.number = number;
    this.level = level;
  }

  /** A new group sends the oldest until it has logged its level. */
  public static LogVersion at(int level) {
    return Stream.of(values())
        .filter(version -> version.level <= level)
        .reduce(V7, (_, newer) -> newer);
  }

  public boolean isAtLeast(LogVersion other) {
    return number >= other.number;
  }
}
