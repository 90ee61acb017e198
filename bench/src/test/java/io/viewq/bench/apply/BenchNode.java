package io.viewq.bench.apply;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Delivery;
import io.viewq.group.Group;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.service.Dispatcher;
import io.viewq.state.DispatchConfig;
import io.viewq.storage.StorageConfig;
import io.viewq.storage.store.Reclaimer;
import io.viewq.storage.store.RocksStores;
import io.viewq.storage.store.StoreMemory;
import io.viewq.storage.store.StoreUsage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;

/** A node's dispatchers on its real store, with its caches and checkpoints but no group layer. */
final class BenchNode implements AutoCloseable {
  static final long CHECKPOINT_MILLIS = 5_000;
  private static final NodeId SENDER = new NodeId(1);

  /** One group's dispatcher, and what it has multicast. */
  final class Replica implements Group {
    final Dispatcher dispatcher;
    final List<ByteBuffer> sent = new ArrayList<>();
    private long position;

    Replica(int group, long cacheBytes) {
      position = stores.store(group).checkpoint().position();
      DispatchConfig config =
          new DispatchConfig(Long.MAX_VALUE, group, 600_000, 86_400_000, cacheBytes);
      dispatcher =
          new Dispatcher(
              config, stores.store(group), this, Clock.following(() -> nowMillis), _ -> {});
      dispatcher.statusChanged(new Status(Status.Role.SEQUENCER, SENDER, true, true, 0, ""));
    }

    /** Delivers what the dispatcher has to send, and returns it. */
    List<ByteBuffer> order() {
      dispatcher.drain();
      List<ByteBuffer> messages = List.copyOf(sent);
      sent.clear();
      if (!messages.isEmpty()) {
        deliver(messages, true);
      }
      return messages;
    }

    void deliver(List<ByteBuffer> messages, boolean local) {
      position += messages.size();
      Checkpoint after = new Checkpoint(position, position, nowMillis, 0, List.of());
      long startNanos = System.nanoTime();
      dispatcher.deliver(new Delivery(SENDER, local, messages, after));
      dispatcher.drain();
      longestDeliveryNanos.accumulate(System.nanoTime() - startNanos);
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

  private final Path directory;
  private final long diskBytes;
  private final RocksStores stores;
  private final LongAccumulator longestDeliveryNanos = new LongAccumulator(Math::max, 0);
  private long longestWriteBackNanos;
  private CompletableFuture<Void> flushed = CompletableFuture.completedFuture(null);
  private long nowMillis;

  /** Goes on with the store in that directory, if there is one. */
  BenchNode(Path directory, Workload workload) throws IOException {
    this.directory = directory;
    this.diskBytes = workload.diskBytes;
    RocksStores.Setup setup =
        new RocksStores.Setup(
            directory,
            StoreMemory.nativeBytes(),
            StorageConfig.DEFAULT_TRANSFER_BYTES_PER_SECOND,
            Throwable::printStackTrace);
    stores = Files.exists(directory) ? RocksStores.open(setup) : RocksStores.create(setup);
    for (int group = 0; group < workload.groups; group++) {
      nowMillis = Math.max(nowMillis, stores.store(group).checkpoint().elapsedMillis());
    }
    nowMillis += workload.idleSeconds * 1_000;
    long rowBytes = (Runtime.getRuntime().maxMemory() - StoreMemory.hashCacheBytes()) / 8;
    for (int group = 0; group < workload.groups; group++) {
      // As in a node, half goes by the load.
      double share = (1.0 / workload.groups + workload.shareOfGroup(group)) / 2;
      replicas.add(new Replica(group, (long) (rowBytes * share)));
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
    replicas.forEach(replica -> replica.dispatcher.writeBack()); // Some may wait for their rows.
    stores.flush().join();
  }

  /** Returns the size of the store's files but for the results, which expire. */
  long taskBytes() {
    StoreUsage usage = stores.usage();
    return usage.fileBytes() - usage.resultBytes();
  }

  String describeFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return "%d files%s".formatted(files.count(), stores.describeTables());
    }
  }

  /** Says what held up a group the longest since the last call. */
  String takeLongestStalls() {
    String stalls =
        "longest slice of a write-back: %.1f ms of CPU; longest delivery: %.1f ms"
            .formatted(longestWriteBackNanos / 1e6, longestDeliveryNanos.getThenReset() / 1e6);
    longestWriteBackNanos = 0;
    return stalls;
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
      CompletableFuture<Checkpoint> written = new CompletableFuture<>();
      replica.dispatcher.writeBackInSlices(written::complete);
      while (!written.isDone()) {
        long startNanos = Meter.threadNanos();
        replica.dispatcher.drain();
        longestWriteBackNanos = Math.max(longestWriteBackNanos, Meter.threadNanos() - startNanos);
      }
    }
    flushed = stores.flush();
    stores.reclaim(Reclaimer.Need.NONE, diskBytes - stores.usage().fileBytes());
  }

  long nowMillis() {
    return nowMillis;
  }
}
