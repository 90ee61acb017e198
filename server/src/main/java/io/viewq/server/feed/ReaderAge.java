package io.viewq.server.feed;

/**
 * How long ago a reader began. Nodes' wall clocks may disagree, so it also goes by the clock of the
 * first group that answered, and takes the longer time.
 */
final class ReaderAge {
  static final int NO_GROUP = -1;

  /** The reader's beginning by its first node's wall clock, and by that group's clock. */
  record Beginning(long wallMillis, int group, long groupMillis) {
    static Beginning at(long wallMillis) {
      return new Beginning(wallMillis, NO_GROUP, 0);
    }
  }

  private Beginning beginning;

  /** The reader's beginning, if it were to begin with this page. */
  private Beginning present;

  private long byGroupMillis;

  ReaderAge(Beginning beginning, long wallMillis) {
    this.beginning = beginning;
    this.present = Beginning.at(wallMillis);
  }

  void noteClock(int group, long groupMillis, long wallMillis) {
    present = new Beginning(wallMillis, group, groupMillis);
    if (beginning.group() == NO_GROUP) {
      beginning = new Beginning(beginning.wallMillis(), group, groupMillis - millisAt(wallMillis));
    } else if (beginning.group() == group) {
      byGroupMillis = Math.max(0, groupMillis - beginning.groupMillis());
    }
  }

  long millisAt(long wallMillis) {
    return Math.max(byGroupMillis, wallMillis - beginning.wallMillis());
  }

  Beginning beginning() {
    return beginning;
  }

  Beginning present() {
    return present;
  }
}
