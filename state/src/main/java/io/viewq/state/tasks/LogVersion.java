package io.viewq.state.tasks;

import java.util.stream.Stream;

/**
 * The version of a message in the log, which settles what it means as well as its format. Replicas
 * replay the log from different checkpoints and compare the digests of their results, so a message
 * must always give the result, to the byte, that it gave under the release that logged it.
 */
public enum LogVersion {
  /** That of release 0.1.0. */
  V3(3, 0),

  /**
   * That of the build 6ff92d9. A release spares a running lease unless it expects one. An enqueue
   * describes the task that has a repeated id, and can reopen a cancelled one. An entry keeps to
   * the {@link EntryLimits}.
   */
  V4(4, 0),

  /**
   * That of release 0.2.0. Downtime counts towards forgetting finished tasks. A holder's command
   * that is deferred keeps its lease. Payloads are compared exactly. Freeing a lock without parked
   * lanes earns no lanes, and claiming a task with long names costs more. A request has terms, by
   * which a late copy expires, a write waits its turn, and an opening yields to a newer one. A
   * named worker's key outlasts the retry window. A timer says which leases may end. A write can
   * ask that an aborted operation does not satisfy its {@code after}.
   */
  V5(5, 0),

  /** That of release 0.3.0. Each place that asks for it says what it changes. */
  V6(6, 1),

  /** That of release 0.4.0. Each place that asks for it says what it changes. */
  V7(7, 2),

  /** That of release 0.5.0. Each place that asks for it says what it changes. */
  V8(8, 3);

  /** The newest. A group sends the one {@linkplain #at at its level}. */
  public static final LogVersion CURRENT = V8;

  /** A message's first byte. */
  public final int number;

  /** The level from which groups send it; 0 if it is older than levels. */
  private final int level;

  LogVersion(int number, int level) {
    this.number = number;
    this.level = level;
  }

  public static LogVersion at(int level) {
    return Stream.of(values()).filter(version -> version.level <= level).toList().getLast();
  }

  public boolean isAtLeast(LogVersion other) {
    return number >= other.number;
  }
}
