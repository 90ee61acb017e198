package io.viewq.server.api.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Bounds the time that one pass of a loop spends on decoding. A batch of tasks takes a millisecond
 * or more, a pass reads every socket that is ready, and no reply leaves until it is over. So once a
 * pass has run long, its further bulky requests are refused as they are, which costs little.
 *
 * <p>It runs on the loop's thread.
 */
public final class BulkyRequests {
  /** A request of up to this size costs about as much to decode as to refuse. */
  public static final int SMALL_BYTES = 1 << 10;

  public static final String REFUSAL =
      "This node has more large requests than it can read just now. Retry the same ID soon.";

  static final long LONG_PASS_NANOS = MILLISECONDS.toNanos(500);

  /** A loader's window, which passes however slow the node is. As many latecomers do, too. */
  static final int FEW = 64;

  private final LongSupplier nanoTime;
  private final Executor afterPass;

  /** The hashes of the zones that have had a request in this pass, since names are unchecked. */
  private final Set<Integer> zones = new HashSet<>();

  private long beganNanos;
  private int taken;
  private int latecomers;

  BulkyRequests(LongSupplier nanoTime, Executor afterPass) {
    this.nanoTime = nanoTime;
    this.afterPass = afterPass;
  }

  /** Whether to decode a request that is not small. A busy zone does not use up another's turn. */
  public boolean admit(String zone) {
    if (taken == 0) {
      beganNanos = nanoTime.getAsLong();
      afterPass.execute(this::reset);
    }
    if (taken >= FEW && nanoTime.getAsLong() - beganNanos >= LONG_PASS_NANOS) {
      if (latecomers == FEW || zones.contains(zone.hashCode())) {
        return false;
      }
      latecomers++;
    }
    taken++;
    zones.add(zone.hashCode());
    return true;
  }

  private void reset() {
    taken = 0;
    latecomers = 0;
    zones.clear();
  }
}
