package io.viewq.api.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a stopping node's clients elsewhere before it hangs up. One that has no other connection
 * would otherwise wait for a handshake, behind thousands like it.
 */
final class ShutdownNotice {
  /**
   * In a rolling restart most clients must dial before they leave, while the node before this one
   * is still compiling. See journal/decisions/restarts-in-turn.md.
   */
  private static final Duration GAP = Duration.ofNanos(1_500_000);

  private static final Duration LONGEST_ROUND = Duration.ofSeconds(12);
  private static final long MOVING_MILLIS = 1_000;

  private ShutdownNotice() {}

  /** Asks the clients one by one, and returns when they have gone or have had time to. */
  static void bid(Collection<Loop> loops) {
    List<ClientConnection> connections =
        loops.stream()
            .map(loop -> loop.list().completeOnTimeout(List.of(), MOVING_MILLIS, MILLISECONDS))
            .flatMap(listed -> listed.join().stream())
            .filter(ClientConnection::isNative)
            .toList();
    long gapNanos = Math.min(GAP.toNanos(), LONGEST_ROUND.toNanos() / (connections.size() + 1));
    CompletableFuture<?>[] gone = new CompletableFuture<?>[connections.size()];
    for (int i = 0; i < gone.length; i++) {
      gone[i] = connections.get(i).seeOff(i * gapNanos);
    }
    long limitNanos = gone.length * gapNanos + MILLISECONDS.toNanos(MOVING_MILLIS);
    CompletableFuture.allOf(gone).completeOnTimeout(null, limitNanos, NANOSECONDS).join();
  }
}
