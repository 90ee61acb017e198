package io.viewq.lab.check;

/**
 * One device's hold on a task or a lock. The next holder's answer may overtake the answer to this
 * one's release, so their positions are compared when the later of the two arrives.
 */
final class Hold {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long NOT_YET_KNOWN = 0;

  private final String name;
  private long releasedAt = NEVER;
  private long succeededAt = NEVER;

  Hold(String name) {
    this.name = name;
  }

  String name() {
    return name;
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
