package io.viewq.storage.store;

import io.viewq.dispatch.store.Table;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.rocksdb.ChecksumType;
import org.rocksdb.CompressionType;

/**
 * The format of the store's files. It is named here so that a newer RocksDB does not change it by
 * changing its defaults.
 */
final class StoreFormat {
  static final int TABLE_VERSION = 7;
  static final ChecksumType CHECKSUM = ChecksumType.kXXH3;

  /** A table file ends with its format's version and then this number, both little-endian. */
  private static final long TABLE_MAGIC = 0x88e241b785f4cff7L;

  /**
   * RocksDB looks at a table's version before its checksum. A higher one than this is damage, since
   * a node can go back by only one release. One flipped bit gives 15 at least.
   */
  private static final int LAST_PLAUSIBLE_VERSION = 14;

  // Places in a blob file's header.
  private static final int BLOB_FAMILY_AT = 8;
  private static final int BLOB_COMPRESSION_AT = 13;

  private StoreFormat() {}

  static CompressionType blobCompression(Table table) {
    return switch (table) {
      // Ids are hexadecimal or decimal, and only entropy coding shrinks those.
      case RUNS, ARCHIVE -> CompressionType.ZSTD_COMPRESSION;
      case RESULTS, PAYLOADS -> CompressionType.LZ4_COMPRESSION;
      case HASHES, ROWS, INDEXES, FINISHED -> CompressionType.NO_COMPRESSION;
    };
  }

  /**
   * No checksum covers a blob file's header. If that denied the compression, RocksDB would return
   * the compressed bytes as the row.
   */
  static void checkBlobHeader(Path blob, Map<Integer, Table> byFamilyId) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(BLOB_COMPRESSION_AT + 1).order(ByteOrder.LITTLE_ENDIAN);
    try (FileChannel file = FileChannel.open(blob)) {
      file.read(header, 0);
    }
    Table table = byFamilyId.get(header.getInt(BLOB_FAMILY_AT));
    if (table == null || header.get(BLOB_COMPRESSION_AT) != blobCompression(table).getValue()) {
      throw new DamageException("the store's file " + blob.getFileName() + " has a damaged header");
    }
  }

  /**
   * Looks at the version of every table file.
   *
   * @throws RefusedException if a newer version of viewq has written one
   */
  static void checkTables(Path directory) throws IOException {
    try (DirectoryStream<Path> tables = Files.newDirectoryStream(directory, "*.sst")) {
      for (Path table : tables) {
        checkTable(table);
      }
    }
  }

  /** A file without the magic number is unfinished or damaged, which RocksDB can tell apart. */
  private static void checkTable(Path table) throws IOException {
    ByteBuffer end = ByteBuffer.allocate(Integer.BYTES + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    try (FileChannel file = FileChannel.open(table)) {
      file.read(end, Math.max(0, file.size() - end.capacity()));
    }
    long version = Integer.toUnsignedLong(end.getInt(0));
    if (end.getLong(Integer.BYTES) == TABLE_MAGIC
        && version > TABLE_VERSION
        && version <= LAST_PLAUSIBLE_VERSION) {
      throw RefusedException.unknownFormat("the RocksDB table " + table, version, TABLE_VERSION);
    }
  }
}
