package io.viewq.group;

import java.util.concurrent.CompletableFuture;

/**
 * A {@link Snapshot} on its way in. The application's present state stays whole until {@link
 * #commit}. Any thread may call it. Apart from {@link #abandon}, no call is made before the last
 * has finished.
 */
public interface Restore {
  /** Adds the next chunk. */
  CompletableFuture<Void> write(byte[] chunk);

  /**
   * Replaces the application's state, atomically and durably. Nothing is delivered meanwhile, and
   * deliveries go on from the snapshot's checkpoint. Messages that this replica had multicast and
   * not delivered are given up: each may or may not be in the snapshot, or be delivered later.
   */
  CompletableFuture<Void> commit();

  /** Drops what was written. Never called after {@link #commit}. */
  void abandon();
}
