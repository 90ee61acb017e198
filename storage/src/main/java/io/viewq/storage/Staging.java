package io.viewq.storage;

import io.viewq.group.Clock;
import io.viewq.rows.Store;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.RealDisk;
import io.viewq.storage.identity.DiskIdentity;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.ProcessLock;
import io.viewq.storage.identity.RefusedException;
import io.viewq.storage.store.RocksStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Makes a data directory whose store is filled beforehand. It is built in a subdirectory, which
 * keeps a node from starting there, and then moved up.
 */
public final class Staging {
  /** Writes to the stores, from as many threads as it likes. */
  public interface Filler {
    void fill(IntFunction<Store> stores) throws IOException, InterruptedException;
  }

  /** The time, and since release 0.5.0 one more byte. */
  private static final int MARK_BYTES = Long.BYTES + 1;

  private Staging() {}

  /** Whether {@link #create} made the directory, under release 0.5.0 or a later one. */
  public static boolean isOfLevelThree(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return false;
    }
    try (RealDisk disk = new RealDisk(directory)) {
      return WholeFile.restored(disk).read().filter(it -> it.length >= MARK_BYTES).isPresent();
    }
  }

  /**
   * Checks that the directory is missing, is empty, or holds only what an interrupted call left.
   *
   * @throws RefusedException otherwise
   */
  public static void requireUnused(Path directory) throws IOException {
    RocksStores.requireUsablePath(directory);
    if (Files.notExists(directory)) {
      return;
    }
    try (RealDisk disk = new RealDisk(directory)) {
      boolean wasInterrupted = disk.exists(Layout.RESTORING) && !disk.exists(DiskIdentity.FILE);
      for (String name : disk.list(Disk.ROOT)) {
        boolean isLeftOver = name.equals(Layout.RESTORING) || Layout.CONTENTS.contains(name);
        if (!name.equals("lost+found") && !(wasInterrupted && isLeftOver)) {
          throw new RefusedException(directory + " is not empty, and a restore replaces nothing");
        }
      }
    }
  }

  /** Whether a node would take the directory for its data, as it does once it has been created. */
  public static boolean isWhole(Path directory) {
    return Files.exists(directory.resolve(DiskIdentity.FILE));
  }

  /** Returns where a {@link Filler} may keep files. Those left there are deleted at the end. */
  public static Path scratchOf(Path directory) {
    return directory.resolve(Layout.RESTORING);
  }

  /** Blocks until the directory is whole and durable. If it fails, it can be called again. */
  public static void create(StorageConfig config, Clock clock, Filler filler)
      throws IOException, InterruptedException {
    requireUnused(config.directory());
    try (RealDisk disk = new RealDisk(config.directory())) {
      Path staged = scratchOf(config.directory());
      ProcessLock.acquire(
              Files.createDirectories(staged),
              Layout.LOCK,
              disk + " is being restored by another process")
          .close();
      for (String name : disk.list(Layout.RESTORING)) {
        disk.delete(Layout.RESTORING + "/" + name);
      }
      StorageConfig stagedConfig = new StorageConfig(staged, config.owner());
      NodeStorage storage = NodeStorage.open(stagedConfig, clock, _ -> {}, _ -> {});
      try {
        try (storage) {
          Layout.clear(disk);
          filler.fill(storage::store);
          storage.flushStores().join();
        }
        // No log holds these rows. Opening the store again puts them all at the head of a new
        // manifest, so that damage at its end cannot pass for a torn write and drop some.
        RocksStores.open(NodeStorage.storeSetup(stagedConfig, disk, _ -> {})).close();
        // The identity goes last: without it, a node refuses the directory.
        for (String name : Layout.CONTENTS.reversed()) {
          disk.rename(Layout.RESTORING + "/" + name, name);
          disk.syncDirectory(Disk.ROOT);
        }
      } finally {
        MappedWitness.delete(config.owner());
      }
      disk.delete(Layout.RESTORING);
      WholeFile.restored(disk)
          .write(ByteBuffer.allocate(MARK_BYTES).putLong(clock.wallMillis()).array());
    }
  }

  /** Returns when {@link #create} made the directory, in milliseconds since 1970, if it did. */
  public static Optional<Long> createdMillis(Path directory) throws IOException {
    try (RealDisk disk = new RealDisk(directory)) {
      return WholeFile.restored(disk)
          .read()
          .filter(bytes -> bytes.length >= Long.BYTES)
          .map(bytes -> ByteBuffer.wrap(bytes).getLong());
    }
  }
}
