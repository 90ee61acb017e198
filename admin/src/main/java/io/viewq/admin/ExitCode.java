package io.viewq.admin;

import java.util.stream.Stream;

/** How a command ended. Scripts rely on the numbers, which {@code docs/reference/cli.md} lists. */
public enum ExitCode {
  OK(0),
  /** Anything that has no code of its own. */
  FAILED(1),
  /** The command line or the request is wrong. Nothing changed. */
  USAGE(2),
  /** The cluster gave a final refusal, such as a stale token. Nothing changed. */
  REFUSED(3),
  /** The cluster, or a group of it, is not serving. No task changed. */
  UNAVAILABLE(4),
  /** The operation may or may not have happened. */
  OUTCOME_UNKNOWN(5),
  /** A certificate, the token or the cluster's id is not accepted for this. Nothing changed. */
  DENIED(6),
  /** Every answer was right, but a scenario missed a target. */
  MISSED(7);

  private final int number;

  ExitCode(int number) {
    this.number = number;
  }

  /** Returns {@link #FAILED} for a number that is none of these. */
  public static ExitCode numbered(int number) {
    return Stream.of(values()).filter(code -> code.number == number).findAny().orElse(FAILED);
  }

  public int number() {
    return number;
  }
}
