package io.viewq.state.tasks;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/**
 * From whom, and for how long, a lock's last place has been {@linkplain KeptLocks kept}. Locks have
 * this from level 4.
 *
 * <p>The holder that an urgent task waits for may itself be waiting for the kept place. So once
 * that has stood idle for long enough, it <em>lapses</em>: it is open to all until a task has taken
 * it, and for half as long as it stood idle. Each further lapse takes twice as long, or routine
 * tasks that outlast the wait would starve the urgent one after all.
 *
 * @param priority the most urgent of the tasks that are parked for its sake
 * @param endMillis when those must be reopened at the latest
 * @param idleSinceMillis {@link #NOT_IDLE} if the wait has {@linkplain #takenBy ended}
 * @param neededMillis when the need was last seen
 * @param lapses how many there have been since an urgent task last got the place
 * @param openUntilMillis the end of the time that follows the last of those
 */
record Keeping(
    long priority,
    long endMillis,
    long idleSinceMillis,
    long neededMillis,
    int lapses,
    long openUntilMillis) {
  static final long FIRST_WAIT_MILLIS = 30_000;

  /** Which makes 16 minutes. */
  private static final int MOST_DOUBLINGS = 5;

  private static final long NOT_IDLE = -1;

  static final Keeping NONE = new Keeping(Long.MAX_VALUE, Long.MAX_VALUE, NOT_IDLE, 0, 0, 0);

  /**
   * Takes a lock at which nothing is parked yet. A need that comes and goes is one long wait. It
   * does so with each claim of a device that claims too seldom to keep its queue attended.
   */
  Keeping begun(long nowMillis) {
    boolean goesOn =
        idleSinceMillis != NOT_IDLE
            && nowMillis - neededMillis < FIRST_WAIT_MILLIS << MOST_DOUBLINGS;
    return new Keeping(
        Long.MAX_VALUE,
        Long.MAX_VALUE,
        goesOn ? idleSinceMillis : nowMillis,
        nowMillis,
        lapses,
        openUntilMillis);
  }

  /** Takes the priority of a task that is being parked. */
  Keeping from(long parked) {
    return new Keeping(
        Math.min(priority, parked),
        endMillis,
        idleSinceMillis,
        neededMillis,
        lapses,
        openUntilMillis);
  }

  Keeping endingBy(long millis) {
    return new Keeping(
        priority,
        Math.min(endMillis, millis),
        idleSinceMillis,
        neededMillis,
        lapses,
        openUntilMillis);
  }

  Keeping neededAt(long nowMillis) {
    return new Keeping(priority, endMillis, idleSinceMillis, nowMillis, lapses, openUntilMillis);
  }

  /**
   * Takes the priority of a task that has got a place. The last one stays idle while routine tasks
   * come and go in the others.
   */
  Keeping takenBy(long taker, boolean isLastPlace) {
    if (!isLastPlace && taker >= priority && !hasLapsed()) {
      return this;
    }
    return hasLapsed()
        ? new Keeping(
            priority,
            endMillis,
            NOT_IDLE,
            0,
            taker < priority ? 0 : Math.min(lapses + 1, MOST_DOUBLINGS),
            neededMillis + waitMillis() / 2)
        : new Keeping(
            priority, endMillis, NOT_IDLE, 0, taker < priority ? 0 : lapses, openUntilMillis);
  }

  /** Whether the place has stood idle for too long, and no task has taken it since. */
  boolean hasLapsed() {
    return idleSinceMillis != NOT_IDLE && neededMillis - idleSinceMillis >= waitMillis();
  }

  boolean isOpenAt(long nowMillis) {
    return hasLapsed() || nowMillis < openUntilMillis;
  }

  private long waitMillis() {
    return FIRST_WAIT_MILLIS << lapses;
  }

  void write(RowWriter out) {
    out.signed(priority)
        .unsigned(endMillis)
        .signed(idleSinceMillis)
        .unsigned(neededMillis)
        .unsigned(lapses)
        .unsigned(openUntilMillis);
  }

  static Keeping read(RowReader in) {
    return new Keeping(
        in.signed(),
        in.unsigned(),
        in.signed(),
        in.unsigned(),
        in.upTo(MOST_DOUBLINGS),
        in.unsigned());
  }
}
