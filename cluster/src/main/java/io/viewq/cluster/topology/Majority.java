package io.viewq.cluster.topology;

/** The arithmetic behind every answer to "how many more failures can this group take?". */
public final class Majority {
  private Majority() {}

  /**
   * Counts the ready replicas beyond a majority of the roster; negative if there is none. Ready
   * replicas are members of the view, which is part of the roster, so a majority of the roster
   * among them is one of the view as well.
   */
  public static int spare(int ready, int roster) {
    return ready - (roster / 2 + 1);
  }
}
