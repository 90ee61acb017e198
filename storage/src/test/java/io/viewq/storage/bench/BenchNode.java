package io.viewq.storage.bench;

import io.viewq.dispatch.DispatchConfig;
import io.viewq.dispatch.Dispatcher;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Delivery;
import io.viewq.group.Group;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.storage.StorageConfig;
import io.viewq.storage.store.RocksStores;
import io.viewq.storage.store.StoreUsage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node's dispatchers on its real store, with its caches and checkpoints but no group layer. */
final class BenchNode implements AutoCloseable {
  private static final long CHECKPOINT_MILLIS = 5_000;
  private static final NodeId SENDER = new NodeId(1);

  /** One group's dispatcher, and what it has multicast. */
  final class Replica implements Group {
    final Dispatcher dispatcher;
    final List<ByteBuffer> sent = new ArrayList<>();
    private long position;

    Replica(int group, long cacheBytes) {
      DispatchConfig config =
          new DispatchConfig(Long.MAX_VALUE, group, 600_000, 86_400_000, cacheBytes);
      dispatcher =
          new Dispatcher(
              config, stores.store(group), this, Clock.following(() -> nowMillis), _ -> {});
      dispatcher.statusChanged(new Status(Status.Role.SEQUENCER, SENDER, true, true, 0, ""));
    }

    void deliver(List<ByteBuffer> messages, boolean local) {
      position += messages.size();
      Checkpoint after = new Checkpoint(position, position, nowMillis, 0, List.of());
      dispatcher.deliver(new Delivery(SENDER, local, messages, after));
      dispatcher.drain();
    }

    @Override
    public void multicast(byte[] message) {
      sent.add(ByteBuffer.wrap(message));
    }

    @Override
    public void barrier(long barrier) {}

    @Override
    public void applied(Checkpoint checkpoint) {}

    @Override
    public void saved(Checkpoint checkpoint) {}

    @Override
    public void attest(Checkpoint checkpoint, long resultDigest) {}
  }

  final List<Replica> replicas = new ArrayList<>();
  long longestWriteBackNanos;

  private final RocksStores stores;
  private CompletableFuture<Void> flushed = CompletableFuture.completedFuture(null);
  private long nowMillis;

  BenchNode(Path directory, int groups) throws IOException {
    stores =
        RocksStores.create(
            new RocksStores.Setup(
                directory,
                StorageConfig.DEFAULT_MEMORY_BYTES,
                StorageConfig.DEFAULT_TRANSFER_BYTES_PER_SECOND,
                Throwable::printStackTrace));
    for (int group = 0; group < groups; group++) {
      replicas.add(new Replica(group, Runtime.getRuntime().maxMemory() / 8 / groups));
    }
  }

  void advanceTo(long millis) {
    if (millis / CHECKPOINT_MILLIS != nowMillis / CHECKPOINT_MILLIS) {
      checkpoint();
    }
    nowMillis = millis;
  }

  /** Takes a checkpoint, and waits until it is durable. */
  void save() {
    checkpoint();
    flushed.join();
  }

  /** Returns the size of the store's files but for the results, which expire. */
  long taskBytes() {
    StoreUsage usage = stores.usage();
    return usage.fileBytes() - usage.resultBytes();
  }

  List<Long> digests() {
    return replicas.stream().map(replica -> replica.dispatcher.resultDigest().hash()).toList();
  }

  @Override
  public void close() {
    stores.close();
  }

  private void checkpoint() {
    flushed.join();
    for (Replica replica : replicas) {
      long startNanos = Meter.threadNanos();
      replica.dispatcher.writeBack();
      longestWriteBackNanos = Math.max(longestWriteBackNanos, Meter.threadNanos() - startNanos);
    }
    flushed = stores.flush();
  }

  long nowMillis() {
    return nowMillis;
  }
}
