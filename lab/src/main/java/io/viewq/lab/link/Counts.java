package io.viewq.lab.link;

/**
 * How many of a queue's tasks are in each state.
 *
 * @param held claimed or overdue
 * @param other delayed or dead, which the fleet's tasks never become
 */
public record Counts(long ready, long held, long completed, long cancelled, long other) {
  public static final Counts ZERO = new Counts(0, 0, 0, 0, 0);

  public Counts plus(Counts more) {
    return new Counts(
        ready + more.ready,
        held + more.held,
        completed + more.completed,
        cancelled + more.cancelled,
        other + more.other);
  }

  public long total() {
    return ready + held + completed + cancelled + other;
  }
}
