package io.viewq.api.feed;

/**
 * How long ago a reader began. Nodes' wall clocks may disagree, so it also goes by the clock of the
 * first group that answered, and takes the longer time.
 */
final class ReaderAge {
  static final int NO_GROUP = -1;

  /** Wall clocks that differ by more say nothing of the age. */
  private static final long MOST_SKEW_MILLIS = 1_000;

  /** The reader's beginning by its first node's wall clock, and by that group's clock. */
  record Beginning(long wallMillis, int group, long groupMillis) {
    static Beginning at(long wallMillis) {
      return new Beginning(wallMillis, NO_GROUP, 0);
    }
  }

  private Beginning beginning;

  /** The reader's beginning, if it were to begin with this page. */
  private Beginning present;

  /** The beginning on this node's wall clock, once that group's clock has shown it. */
  private long byGroupMillis = Long.MAX_VALUE;

  private boolean isUnknown;

  ReaderAge(Beginning beginning, long wallMillis) {
    this.beginning = beginning;
    this.present = Beginning.at(wallMillis);
    this.isUnknown = beginning.wallMillis() > wallMillis + MOST_SKEW_MILLIS;
  }

  void noteClock(int group, long groupMillis, long wallMillis) {
    present = new Beginning(wallMillis, group, groupMillis);
    if (beginning.group() == NO_GROUP && !isUnknown) {
      beginning = new Beginning(beginning.wallMillis(), group, groupMillis - millisAt(wallMillis));
    } else if (beginning.group() == group) {
      isUnknown = false;
      byGroupMillis = wallMillis - Math.max(0, groupMillis - beginning.groupMillis());
    }
  }

  long millisAt(long wallMillis) {
    return Math.max(0, wallMillis - Math.min(byGroupMillis, beginning.wallMillis()));
  }

  /** Whether the wall clocks plainly disagree, and no group's clock has made up for that. */
  boolean isUnknown() {
    return isUnknown;
  }

  Beginning beginning() {
    return beginning;
  }

  Beginning present() {
    return present;
  }
}
