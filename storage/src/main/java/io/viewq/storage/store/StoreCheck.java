package io.viewq.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.rows.Table;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;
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

  /** An empty file, left when RocksDB reports corruption while the node runs. */
  private static final String SUSPECT_MARK = "suspect";

  private StoreCheck() {}

  /**
   * Returns a handler that has the next start read the whole store after a report of corruption.
   * RocksDB says that of its own faults too, and those could strike every replica at once.
   */
  static Consumer<Throwable> notingSuspicion(Path directory, Consumer<Throwable> failed) {
    return failure -> {
      if (failure instanceof DamageException) {
        try {
          Files.write(directory.resolve(SUSPECT_MARK), new byte[0]);
        } catch (IOException e) {
          failure.addSuppressed(e); // Any damage will be found again when it is next read.
        }
      }
      failed.accept(failure);
    };
  }

  /**
   * Returns once the store can be opened. One that fails the check is left as it was.
   *
   * @throws DamageException if it, or any of its files, is missing, or its manifest is damaged; if
   *     the log does not reach back to it; or if it was suspected, and reading it all confirms that
   * @throws RefusedException if a newer version of viewq has written it
   */
  static void run(Path directory, LogStarts log) throws IOException {
    Manifest manifest = Manifest.read(directory);
    StoreFormat.checkTables(directory);
    if (manifest.tornBytes() == 0) {
      checkContents(directory, log);
      return;
    }
    manifest.cutOffTornTail();
    try {
      checkContents(directory, log);
    } catch (IOException e) {
      manifest.putTailBack();
      throw e;
    }
    LOG.info(
        "dropped an unfinished write of {} bytes from the store's manifest; the log has its changes",
        manifest.tornBytes());
  }

  private static void checkContents(Path directory, LogStarts log) throws IOException {
    NativeLibrary.load();
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (RocksLogger logger = new RocksLogger();
        DBOptions options = new DBOptions().setLogger(logger).setMaxOpenFiles(MAX_OPEN_FILES);
        ColumnFamilyOptions family = new ColumnFamilyOptions();
        RocksDB rocks =
            RocksDB.openReadOnly(
                options,
                directory.toString(),
                knownFamilies(directory, options, family),
                families)) {
      Catalog catalog = Catalog.read(rocks);
      log.requireReached(group -> catalog.head(group).checkpoint().index());
      List<Path> files =
          rocks.getLiveFiles(/* flushMemtable= */ false).files.stream()
              .map(name -> Path.of(directory.toString(), name))
              .toList();

      for (Path file : files) {
        boolean holdsRows = isTable(file) || file.toString().endsWith(".blob");
        if (holdsRows && Files.notExists(file)) {
          throw new DamageException("the store's file " + file.getFileName() + " is missing");
        }
      }
      if (Files.exists(directory.resolve(SUSPECT_MARK))) {
        LOG.warn("checking the whole store, since RocksDB reported corruption in the last run");
        readAll(rocks, families);
        readFilters(files.stream().filter(StoreCheck::isTable).toList());
        Files.delete(directory.resolve(SUSPECT_MARK));
        LOG.warn("the store is intact; the fault may be in this machine's hardware, or in RocksDB");
      }
    } catch (RocksDBException e) {
      throw RocksErrors.translate(e);
    }
  }

  private static boolean isTable(Path file) {
    return file.toString().endsWith(".sst");
  }

  /**
   * RocksDB's own check reads only the index of a partitioned filter. A reader that has a filter
   * policy checks all the partitions as it opens the table.
   */
  private static void readFilters(List<Path> tables) throws RocksDBException {
    try (BloomFilter filter = new BloomFilter();
        Options options =
            new Options()
                .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter))) {
      for (Path table : tables) {
        try (SstFileReader reader = new SstFileReader(options)) {
          reader.open(table.toString());
        }
      }
    }
  }

  /** A blob is checked as an iterator comes to its key. */
  private static void readAll(RocksDB rocks, List<ColumnFamilyHandle> families)
      throws RocksDBException {
    rocks.verifyChecksum();
    for (ColumnFamilyHandle family : families) {
      try (RocksIterator rows = rocks.newIterator(family)) {
        rows.seekToFirst();
        while (rows.isValid()) {
          rows.next();
        }
        rows.status();
      }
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
