package io.viewq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Journal;
import io.viewq.storage.identity.DiskCondition;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A node's real storage, with the test's own thread as the ordering thread. */
final class RealNode implements AutoCloseable {
  private static final Clock CLOCK =
      Clock.following(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));

  final List<Throwable> failures = new CopyOnWriteArrayList<>();
  final NodeStorage storage;
  private final BlockingQueue<Runnable> ordering = new LinkedBlockingQueue<>();

  RealNode(Path directory, Owner owner) throws IOException {
    this(new StorageConfig(directory, owner));
  }

  RealNode(StorageConfig config) throws IOException {
    this(config, 0);
  }

  RealNode(StorageConfig config, long wallOffsetMillis) throws IOException {
    Clock clock = Clock.following(() -> CLOCK.wallMillis() + wallOffsetMillis);
    storage = NodeStorage.open(config, clock, ordering::add, failures::add);
  }

  static void copyTree(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  static Checkpoint checkpointAt(long index) {
    return new Checkpoint(index, index, 0, 0, List.of());
  }

  DiskCondition standing() {
    return storage.directory().standing();
  }

  Journal journal(int group) {
    return storage.directory().log().journal(group);
  }

  void sync() throws InterruptedException {
    AtomicBoolean synced = new AtomicBoolean();
    journal(0).sync(() -> synced.set(true));
    runUntil(synced::get);
  }

  void runUntil(BooleanSupplier done) throws InterruptedException {
    while (!done.getAsBoolean()) {
      assertThat(failures).isEmpty();
      storage.directory().log().commit();
      Runnable task = ordering.poll(10, TimeUnit.MILLISECONDS);
      if (task != null) {
        task.run();
      }
    }
  }

  @Override
  public void close() {
    storage.close();
  }
}
