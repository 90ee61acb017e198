package io.viewq.lab.traffic;

import static io.viewq.protocol.wire.ErrorCode.SESSION_SUPERSEDED;

import io.viewq.client.ViewqClient;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Request;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;

/** Sends decided operations again: at once, later, and on either side of the window's edge. */
final class Retrier {
  private static final int ONE_IN = 25;
  private static final int MAX_WAITING = 100_000;
  private static final long INSIDE_NANOS = 150_000_000;
  private static final long OUTSIDE_NANOS = 2_010_000_000;

  private final Wire wire;
  private final DeviceThreads crew;
  private final long windowNanos;
  // Not a device's client, which would put the retry in line with that device's new operations.
  private final ViewqClient client;
  private final Semaphore room = new Semaphore(MAX_WAITING);

  Retrier(Wire wire, DeviceThreads crew, Duration window) {
    this.wire = wire;
    this.crew = crew;
    windowNanos = window.toNanos();
    client = wire.newClient();
  }

  /** Follows up some operations, and all that were ruled out, unless too many are waiting. */
  void consider(Request operation, Exchange decision, SplittableRandom dice) {
    boolean ruledOut = decision.reply().hasResolved() || decision.failedWith(SESSION_SUPERSEDED);
    if ((ruledOut || dice.nextInt(ONE_IN) == 0) && room.tryAcquire()) {
      SplittableRandom own = dice.split();
      crew.start(
          () -> {
            followUp(operation, decision, own);
            room.release();
          });
    }
  }

  private void followUp(Request operation, Exchange decision, SplittableRandom dice)
      throws InterruptedException {
    long heardNanos = decision.receivedNanos();
    long[] timesNanos = {
      heardNanos + dice.nextLong(INSIDE_NANOS),
      heardNanos + dice.nextLong(windowNanos),
      decision.sentNanos() + windowNanos - dice.nextLong(INSIDE_NANOS),
      heardNanos + windowNanos + OUTSIDE_NANOS,
      heardNanos + windowNanos + OUTSIDE_NANOS + dice.nextLong(windowNanos)
    };
    for (long timeNanos : timesNanos) {
      if (!crew.awaitTime(timeNanos)) {
        return;
      }
      Request request = variant(operation, dice);
      int node = dice.nextInt(wire.nodes() + 1);
      if (node == Exchange.JAVA_CLIENT) {
        wire.call(client, request, Wire.PATIENCE).join();
      } else {
        wire.send(node, request, Wire.PATIENCE);
      }
    }
  }

  private static Request variant(Request operation, SplittableRandom dice) {
    Cancel other = Cancel.newBuilder().setTask("another command").build();
    return switch (dice.nextInt(10)) {
      case 0, 1 -> Wire.resolving(operation);
      case 2 ->
          operation.toBuilder()
              .setWrite(operation.getWrite().toBuilder().clearWaitMs().setCancel(other))
              .build();
      default -> operation;
    };
  }
}
