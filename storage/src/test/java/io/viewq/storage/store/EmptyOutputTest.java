package io.viewq.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.dispatch.store.Table;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactionOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/** Makes the compaction for whose sake there is {@link AtomicWrite#LAST_KEY}. */
class EmptyOutputTest {
  private static final Table TABLE = Table.ARCHIVE;
  private static final byte[] VALUE = new byte[1000];

  @TempDir Path root;

  @Test
  void aCompactionMayWriteBlobsAndEndWithARangeDeletionOfNothing() throws Exception {
    try (Database database = new Database(root, true, 64 << 20, _ -> {})) {
      writeAndCompact(database, 6, batch -> batch.put(TABLE, key(2), VALUE));

      writeAndCompact(
          database,
          5,
          batch -> {
            batch.put(TABLE, key(1), VALUE);
            batch.put(TABLE, key(3), VALUE);
            batch.deleteRange(TABLE, key(8), key(9));
          });

      assertThat(database.get(TABLE, key(3))).isEqualTo(VALUE);
    }
  }

  /** Returns a key that fills a block. */
  private static byte[] key(int number) {
    return Arrays.copyOf(new byte[] {(byte) number}, 5000);
  }

  /** The output is cut after each block, so a range deletion begins a file of its own. */
  private static void writeAndCompact(Database database, int level, Consumer<AtomicWrite> rows)
      throws RocksDBException {
    database.write(rows.andThen(Catalog::putFormat));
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
