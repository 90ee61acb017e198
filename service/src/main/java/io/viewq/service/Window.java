package io.viewq.service;

/**
 * How much work a replica may have in flight. Everything from the multicast on is first come, first
 * served, and shared with the node's other groups, so a queue there delays everyone. The window
 * keeps that queue short, and the rest waits in the {@link FairQueue}.
 *
 * <p>No fixed size would do, since what a group gets through varies a hundredfold with the requests
 * and the machines. So, as in FAST TCP, each round trip scales the window by how its delay compares
 * with a target, and adds a constant, which evens out the shares of competing replicas.
 */
final class Window {
  /**
   * The size while there is no congestion and no need for more. A burst this large goes at once.
   */
  static final int RESTING_WORK = 1_024;

  /** Added in each round trip, and so also the least size. */
  static final int LEAST_WORK = 4;

  private static final int SMALL_WORK = 16;
  private static final int PASSING_WORK = 128;

  private final DelayTarget target = new DelayTarget();
  private double size = RESTING_WORK;
  private long inFlight;
  private long smallInFlight;

  /**
   * What was in flight when the last message left. Deliveries come in runs, and empty the window.
   */
  private long inUse;

  /**
   * The last message may overshoot, or else a large one could never go.
   *
   * @param assuredWork may be in flight on top of the window, up to its resting size
   */
  boolean hasRoom(int assuredWork) {
    return inFlight < size + Math.min(assuredWork, RESTING_WORK);
  }

  /**
   * Whether a message is small and there are few such, so that it need not wait for a large one.
   * Were it to pass at other times too, a stream of them could keep the window full for ever.
   */
  boolean letsPass(int work) {
    return work <= SMALL_WORK && smallInFlight < PASSING_WORK && smallInFlight < inFlight;
  }

  void take(int work) {
    inFlight += work;
    smallInFlight += work <= SMALL_WORK ? work : 0;
    inUse = inFlight;
  }

  void giveBack(int work) {
    inFlight -= work;
    smallInFlight -= work <= SMALL_WORK ? work : 0;
  }

  /** Learns from a message that has been delivered. */
  void observe(int work, long delayMillis, long nowMillis) {
    double targetMillis = (double) target.millisWith(delayMillis, nowMillis);
    if (delayMillis > targetMillis) {
      size = Math.min(size, (double) inUse + LEAST_WORK); // Room that is not in use is no brake.
    }
    double scaling = (targetMillis - delayMillis) / Math.max(targetMillis, (double) delayMillis);
    double change = work * scaling + LEAST_WORK * Math.min(1, work / size);
    size = Math.clamp(size + change, LEAST_WORK, Math.max(size, RESTING_WORK + 2.0 * inUse));
  }

  /** Opens up after a break in service, which has left a backlog that is no sign of congestion. */
  void reopen() {
    size = Math.max(size, (double) inFlight + RESTING_WORK);
  }
}
