package io.viewq.api.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.viewq.group.Clock;
import io.viewq.service.holders.HolderCommands;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Does for new connections what {@link ReadProgress} does for a loop's: tells an {@link
 * HolderCommands} up to what time they have been accepted, and their TLS handshakes answered. It
 * runs on the thread that accepts.
 */
final class AcceptProgress {
  private final EventExecutor thread;
  private final ConnectionSlots seats;
  private final HolderCommands intake;
  private final Clock clock;
  private final Supplier<CompletableFuture<Boolean>> handshakes;
  private long accepted;
  private boolean hasHandshakes;

  /** Of the last check. Two in a row add up, since a handshake needs its thread twice. */
  private long lateMillis;

  /** Takes {@link Handshakes#catchUp} as {@code handshakes}. */
  AcceptProgress(
      EventExecutor thread,
      ConnectionSlots seats,
      HolderCommands intake,
      Clock clock,
      Supplier<CompletableFuture<Boolean>> handshakes) {
    this.thread = thread;
    this.seats = seats;
    this.intake = intake;
    this.clock = clock;
    this.handshakes = handshakes;
  }

  void check() {
    long beganMillis = clock.monotonicMillis();
    seats.onceAllAreAccepted(thread, () -> awaitHandshakes(beganMillis));
  }

  private void awaitHandshakes(long beganMillis) {
    if (!hasHandshakes && seats.accepted() == accepted) {
      lateMillis = 0;
      end(beganMillis);
      return;
    }
    accepted = seats.accepted();
    var _ =
        handshakes
            .get()
            .thenAcceptAsync(
                anyLeft -> {
                  hasHandshakes = anyLeft;
                  long earlierMillis = lateMillis;
                  lateMillis = intake.lateMillis(clock.monotonicMillis());
                  intake.heldUp(earlierMillis + lateMillis);
                  end(beganMillis);
                },
                thread);
  }

  private void end(long beganMillis) {
    intake.readUpTo(beganMillis);
    var _ = thread.schedule(this::check, HolderCommands.PERIOD_MILLIS, MILLISECONDS);
  }
}
