package io.viewq.migrate;

import io.viewq.dispatch.*;
import io.viewq.dispatch.store.*;
import io.viewq.dispatch.tasks.*;
import io.viewq.group.*;
import io.viewq.storage.store.*;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;

/**
 * Takes one group of a backup to level 2, from standard input to standard output. It runs in a JVM
 * of its own, and the classes that it imports are those of release 0.4.0.
 */
final class GroupMigration {
  private static final int LEVEL = 2;
  private static final Key LEVEL_ROW = Key.tagged(0xFA).build();
  private static final long STORE_BYTES = 64 << 20;
  private static final long CACHE_BYTES = 64 << 20;

  private GroupMigration() {}

  /**
   * Takes a directory for a store, the cluster's keep-finished time, and the group's checkpoint.
   */
  public static void main(String[] args) {
    try {
      long keepFinishedMillis = Long.parseLong(args[1]);
      Checkpoint checkpoint =
          new Checkpoint(
              Long.parseLong(args[2]),
              Long.parseLong(args[3]),
              Long.parseLong(args[4]),
              Long.parseLong(args[5]),
              List.of());
      RocksStores.Setup setup =
          new RocksStores.Setup(
              Path.of(args[0]), STORE_BYTES, Long.MAX_VALUE, GroupMigration::fail);
      Store store = RocksStores.create(setup).store(0);
      read(store.restore(checkpoint));
      raise(store, keepFinishedMillis);
      write(store.backup());
      Runtime.getRuntime().halt(0); // The store is thrown away, so it need not be closed.
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private static void read(Restore rows) throws IOException {
    DataInputStream in = new DataInputStream(System.in);
    for (int length = in.readInt(); length != 0; length = in.readInt()) {
      rows.write(in.readNBytes(length)).join();
    }
    rows.commit().join();
  }

  /** Builds the index of held tasks, mends the locks, and puts the tasks of 0.1.0 into runs. */
  private static void raise(Store store, long keepFinishedMillis) {
    DispatchConfig config =
        new DispatchConfig(
            /* clusterId= */ 0,
            /* group= */ 0,
            /* retryWindowMillis= */ 0,
            keepFinishedMillis,
            EntryLimits.DEFAULT,
            CACHE_BYTES,
            DispatchConfig.OVERRUN_BYTES,
            new SecureRandom().nextLong());
    Upgrade.run(config, store, _ -> {});
    byte[] level = new RowWriter().unsigned(LEVEL).finish();
    store.write(store.checkpoint(), changes -> changes.put(Table.ROWS, LEVEL_ROW.bytes(), level));
  }

  private static void write(Snapshot rows) throws IOException {
    DataOutputStream out = new DataOutputStream(System.out);
    for (Optional<byte[]> chunk = rows.next().join();
        chunk.isPresent();
        chunk = rows.next().join()) {
      out.writeInt(chunk.get().length);
      out.write(chunk.get());
    }
    out.writeInt(0);
    out.flush();
  }

  /** The parent shows the last line. */
  private static void fail(Throwable cause) {
    System.err.println(cause);
    Runtime.getRuntime().halt(1);
  }
}
