package io.viewq.fleet.link;

/**
 * How many of a queue's tasks are in each state.
 *
 * @param held claimed or overdue
 * @param other delayed, dead or cancelled, which the fleet's tasks never become
 */
public record Counts(long ready, long held, long completed, long other) {
  public static final Counts ZERO = new Counts(0, 0, 0, 0);

  public Counts plus(Counts more) {
    return new Counts(
        ready + more.ready, held + more.held, completed + more.completed, other + more.other);
  }

  public long total() {
    return ready + held + completed + other;
  }
}
