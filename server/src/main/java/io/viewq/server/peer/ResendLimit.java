package io.viewq.server.peer;

import java.util.function.IntConsumer;

/**
 * For how long the kernel may fail to deliver on a link before it drops that by itself. A process
 * that is paused or dead cannot reset a silent link, and a peer whose end rests would take what
 * comes after a long cut for new.
 *
 * <p>The kernel also counts the time in which the receiver's window is closed, which a tunnel on a
 * slow link causes for seconds. So bulk raises the limit, until the link next rests.
 */
final class ResendLimit {
  private static final int BULKY_BYTES = 16 << 10;
  private static final int BULK_BYTES_PER_MILLI = 100;
  private static final int LONGEST_MILLIS = 60_000;

  private final int usualMillis;
  private final IntConsumer tellKernel;
  private int millis;

  ResendLimit(int usualMillis, IntConsumer tellKernel) {
    this.usualMillis = usualMillis;
    this.tellKernel = tellKernel;
    set(usualMillis);
  }

  void sending(int frameBytes) {
    if (frameBytes > BULKY_BYTES) {
      set(Math.min(millis + frameBytes / BULK_BYTES_PER_MILLI, LONGEST_MILLIS));
    }
  }

  void resting() {
    set(usualMillis);
  }

  private void set(int limitMillis) {
    if (limitMillis != millis) {
      millis = limitMillis;
      tellKernel.accept(limitMillis);
    }
  }
}
