package io.viewq.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.rows.Table;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/** Makes a compaction that RocksDB 11.0 to 11.8 fail, as its last file comes out empty. */
class EmptyOutputTest {
  private static final Table TABLE = Table.ARCHIVE;
  private static final byte[] VALUE = new byte[1000];

  @TempDir Path root;

  @Test
  void aCompactionMayWriteBlobsAndEndWithARangeDeletionOfNothing() throws Exception {
    try (Database database = new Database(root, true, 64 << 20, _ -> {})) {
      // Not through an AtomicWrite, whose last key would fill the last file.
      ColumnFamilyHandle family = database.family(TABLE);
      database.rocks().put(family, key(2), VALUE);
      flushAndCompact(database, 6);

      database.rocks().put(family, key(1), VALUE);
      database.rocks().put(family, key(3), VALUE);
      database.rocks().deleteRange(family, key(8), key(9));
      flushAndCompact(database, 5);

      assertThat(database.get(TABLE, key(3))).isEqualTo(VALUE);
    }
  }

  /** Returns a key that fills a block. */
  private static byte[] key(int number) {
    return Arrays.copyOf(new byte[] {(byte) number}, 5000);
  }

  /** The output is cut after each block, so a range deletion begins a file of its own. */
  private static void flushAndCompact(Database database, int level) throws RocksDBException {
    database.write(Catalog::putFormat);
    database.flush();
    List<String> flushed =
        database.files().levels(TABLE).getFirst().files().stream()
            .map(SstFileMetaData::fileName)
            .toList();
    try (CompactionOptions options = new CompactionOptions().setOutputFileSizeLimit(1)) {
      database.rocks().compactFiles(options, database.family(TABLE), flushed, level, 0, null);
    }
  }
}
