package io.viewq.api.connection;

import io.viewq.group.Clock;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The pauses of the process in which requests may have gathered that one loop has yet to read.
 * Reading thousands of sockets can take seconds, and the last request is as old as the first.
 */
final class UnreadPauses {
  private record Pause(long number, long beganMillis) {}

  private final Clock clock;

  /** Each is a quarter of a second long or more, and stays for some passes of the loop. */
  private final Queue<Pause> pauses = new ConcurrentLinkedQueue<>();

  private volatile long pauseCount;

  UnreadPauses(Clock clock) {
    this.clock = clock;
  }

  /** Only for the thread that accepts. */
  void addPause(long beganMillis) {
    long number = pauseCount + 1;
    pauses.add(new Pause(number, beganMillis));
    pauseCount = number;
  }

  /** Notes that all that gathered in the oldest pause has been read. */
  void removePause() {
    pauses.remove();
  }

  long pauseCount() {
    return pauseCount;
  }

  /** Returns for how long a socket's bytes may have waited, if it was emptied at that count. */
  long waitedMillis(long emptiedAtCount) {
    for (Pause pause : pauses) {
      if (pause.number > emptiedAtCount) {
        return clock.monotonicMillis() - pause.beganMillis;
      }
    }
    return 0;
  }
}
