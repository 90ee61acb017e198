package io.viewq.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.dispatch.store.Table;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges the store that an earlier run left. Opening it for writing would replace some of its
 * files, and would look at only a few of the others.
 */
final class StoreCheck {
  private static final Logger LOG = LoggerFactory.getLogger(StoreCheck.class);

  /** Without a limit RocksDB would open every table. */
  private static final int MAX_OPEN_FILES = 64;

  private StoreCheck() {}

  /**
   * Returns once the store can be opened. One that fails the check is left as it was.
   *
   * @throws DamageException if it, or any of its files, is missing, or its manifest is damaged
   * @throws RefusedException if a newer version of viewq has written it
   */
  static void run(Path directory) throws IOException {
    Manifest manifest = Manifest.read(directory);
    StoreFormat.checkTables(directory);
    if (manifest.tornBytes() == 0) {
      checkContents(directory);
      return;
    }
    manifest.cutOffTornTail();
    try {
      checkContents(directory);
    } catch (IOException e) {
      manifest.putTailBack();
      throw e;
    }
    LOG.info(
        "dropped an unfinished write of {} bytes from the store's manifest; the log has its changes",
        manifest.tornBytes());
  }

  private static void checkContents(Path directory) throws IOException {
    NativeLibrary.load();
    try (RocksLogger logger = new RocksLogger();
        DBOptions options = new DBOptions().setLogger(logger).setMaxOpenFiles(MAX_OPEN_FILES);
        ColumnFamilyOptions family = new ColumnFamilyOptions();
        RocksDB rocks =
            RocksDB.openReadOnly(
                options,
                directory.toString(),
                knownFamilies(directory, options, family),
                new ArrayList<>())) {
      Catalog.read(rocks);
      for (String name : rocks.getLiveFiles(/* flushMemtable= */ false).files) {
        boolean holdsRows = name.endsWith(".sst") || name.endsWith(".blob");
        if (holdsRows && Files.notExists(Path.of(directory.toString(), name))) {
          throw new DamageException(
              "the store's file " + Path.of(name).getFileName() + " is missing");
        }
      }
    } catch (RocksDBException e) {
      throw RocksErrors.translate(e);
    }
  }

  /** An earlier layout has fewer families, and a later one may have others. */
  private static List<ColumnFamilyDescriptor> knownFamilies(
      Path directory, DBOptions database, ColumnFamilyOptions family) throws RocksDBException {
    List<ColumnFamilyDescriptor> known = new ArrayList<>();
    known.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, family));
    try (Options options = new Options(database, family)) {
      for (byte[] name : RocksDB.listColumnFamilies(options, directory.toString())) {
        if (Arrays.stream(Table.values())
            .anyMatch(table -> table.name().equals(new String(name, UTF_8)))) {
          known.add(new ColumnFamilyDescriptor(name, family));
        }
      }
    }
    return known;
  }
}
