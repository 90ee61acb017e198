package io.viewq.node.host;

import io.viewq.group.Clock;
import io.viewq.loop.Scheduler;
import io.viewq.storage.NodeDisk;
import io.viewq.storage.log.SharedLog;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Tells whether groups could depend on this node. That it is not stuck just now shows little: an
 * idle disk may have frozen, a slow one is stuck only towards the end of each sync, and a full one
 * still syncs the space that its log has set aside.
 */
final class HealthCheck {
  private static final int SYNC_MILLIS = 1_000;
  private static final int STALL_MEMORY_MILLIS = 15_000;
  private static final int POLL_MILLIS = 5;

  private final Scheduler ordering;
  private final NodeDisk storage;
  private final SharedLog log;
  private final Clock clock;
  private final LongSupplier lastStuckMillis;

  HealthCheck(Scheduler ordering, NodeDisk storage, Clock clock, LongSupplier lastStuckMillis) {
    this.ordering = ordering;
    this.storage = storage;
    this.log = storage.directory().log();
    this.clock = clock;
    this.lastStuckMillis = lastStuckMillis;
  }

  /** Makes the disk sync, and returns what is wrong, if anything is. For any thread. */
  CompletableFuture<Optional<String>> findTrouble() {
    CompletableFuture<Optional<String>> trouble = new CompletableFuture<>();
    ordering.execute(() -> await(log.demandSync(), clock.monotonicMillis() + SYNC_MILLIS, trouble));
    return trouble;
  }

  /** It polls, since callbacks would pile up behind a disk that never answers. */
  private void await(long syncs, long endMillis, CompletableFuture<Optional<String>> trouble) {
    long nowMillis = clock.monotonicMillis();
    if (lastStuckMillis.getAsLong() > nowMillis - STALL_MEMORY_MILLIS) {
      trouble.complete(
          Optional.of(
              "its disk or a thread has stalled in the last %s s"
                  .formatted(STALL_MEMORY_MILLIS / 1_000)));
    } else if (storage.isDiskLow()) {
      trouble.complete(Optional.of("its disk is low on space"));
    } else if (log.syncs() >= syncs) {
      trouble.complete(Optional.empty());
    } else if (nowMillis >= endMillis) {
      trouble.complete(
          Optional.of("its disk did not sync within %s s".formatted(SYNC_MILLIS / 1_000)));
    } else {
      ordering.after(POLL_MILLIS, () -> await(syncs, endMillis, trouble));
    }
  }
}
