package io.viewq.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.rows.Table;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;

/** RocksDB's own wait for a flush can end with an earlier flush, which it began by itself. */
class OverlappingFlushTest {
  private static final int MEMTABLE_MIB = 16;
  private static final int VALUE_BYTES = 1 << 10;

  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path root;
  private long lastKey;

  /** The mistake depends on the addresses of the tables in memory, so each try has new ones. */
  @RepeatedTest(12)
  void aFlushCoversTheWritesSinceOneThatIsUnderWay() throws Exception {
    try (Database database = new Database(root, true, (4L * MEMTABLE_MIB) << 20, _ -> {});
        ReadOptions onDisk = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER)) {
      // It also needs tables that have been flushed unequally often.
      for (int i = 0; i < 3; i++) {
        write(database, Table.ROWS, 1);
        database.flush();
      }
      write(database, Table.RESULTS, MEMTABLE_MIB << 10);
      write(database, Table.ROWS, 8 << 10); // It finds a memtable full, and starts a flush.
      database.flush();

      assertThat(database.rocks().get(database.family(Table.ROWS), onDisk, key(lastKey)))
          .as("the last row, on disk")
          .isNotNull();
    }
  }

  /** Like every write of a store, it also changes the catalog. */
  private void write(Database database, Table table, int rows) {
    database.write(
        batch -> {
          for (int i = 0; i < rows; i++) {
            byte[] value = new byte[VALUE_BYTES];
            random.nextBytes(value);
            batch.put(table, key(++lastKey), value);
          }
          Catalog.putFormat(batch);
        });
  }

  private static byte[] key(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }
}
