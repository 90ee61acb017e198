package io.viewq.storage.store;

import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.ChecksumType;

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

  private StoreFormat() {}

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
