package io.viewq.rows;

import io.viewq.group.Checkpoint;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One group's ordered key-value store, called from one thread at a time.
 *
 * <p>Every read shows all earlier writes, however far the disk lags. Replicas would otherwise
 * differ.
 *
 * <p>Writes are atomic but not durable at once: after a crash the store is as some earlier write
 * left it, and the group delivers the rest again. Damage is thrown, never returned.
 */
public interface Store {
  /** Returns the checkpoint of the last write or restore, or {@link Checkpoint#ORIGIN}. */
  Checkpoint checkpoint();

  byte @Nullable [] get(Table table, byte[] key);

  /** Like {@link #get}, for a row of {@link Table#HASHES} that will be read again and again. */
  default byte @Nullable [] getOften(byte[] key) {
    return get(Table.HASHES, key);
  }

  /** Whether {@link #get} would find none of the keys. */
  default boolean lacksAll(Table table, List<Key> keys) {
    return keys.stream().allMatch(key -> get(table, key.bytes()) == null);
  }

  /** Hints that the keys will soon be looked up. It never waits, and changes no answer. */
  default void prefetch(Table table, List<Key> keys) {}

  /**
   * May run look-ups that change nothing, to learn whether they would wait for the disk. At the
   * first row that might, it breaks them off with an exception and fetches that row on another
   * thread.
   *
   * @return completes once that row is in memory. Null if there is nothing to wait for
   */
  default @Nullable CompletableFuture<?> rehearse(Runnable lookUps) {
    return null;
  }

  /** Opens a cursor over the keys in {@code [from, to)}. */
  Cursor scan(Table table, byte[] from, byte[] to);

  /** Applies what the writer adds, which brings the state to that checkpoint, in one step. */
  void write(Checkpoint checkpoint, Consumer<Changes> writer);

  /** Tells it what finishing all tasks will store, so that the disk keeps room for that. */
  default void noteFinishingBytes(long bytes) {}

  /** Tells it the part of that for tasks that were only taken because there was room for it. */
  default void notePromisedBytes(long bytes) {}

  /** Tells it the least that the payloads with rows of their own add up to. */
  default void notePayloadBytes(long bytes) {}

  /** Whether writes have outrun its upkeep, so that more would slow look-ups and waste disk. */
  default boolean isBehind() {
    return false;
  }

  /** Freezes all tables as the last write left them. */
  Snapshot snapshot();

  /** Like {@link #snapshot}, but may leave out {@link Table#RESULTS}, which no restore keeps. */
  default Snapshot backup() {
    return snapshot();
  }

  /** Begins to receive a snapshot. The store is not called while that is being committed. */
  Restore restore(Checkpoint checkpoint);
}
