package io.viewq.lab.check;

import io.viewq.lab.check.QueueLedger.Task;

/**
 * One device's hold on a task or a lock. The next holder's answer may overtake the answer to this
 * one's release, so their positions are compared when the later of the two arrives.
 */
final class Hold {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long NOT_YET_KNOWN = 0;

  private final String name;
  private final Task task;
  private long releasedAt = NEVER;
  private long succeededAt = NEVER;

  Hold(String name, Task task) {
    this.name = name;
    this.task = task;
  }

  String name() {
    return name;
  }

  /** Returns the task whose claim began it. */
  Task task() {
    return task;
  }

  /** Whether the holder has yet to send its release. */
  boolean isOn() {
    return releasedAt == NEVER;
  }

  void releaseSent() {
    releasedAt = NOT_YET_KNOWN;
  }

  /** Returns false if the next hold began before this release. */
  boolean releasedAt(long position) {
    releasedAt = position;
    return releasedAt <= succeededAt;
  }

  /** Returns false if this hold lasted beyond the next one's start. */
  boolean succeededAt(long position) {
    succeededAt = position;
    return releasedAt <= succeededAt;
  }
}
