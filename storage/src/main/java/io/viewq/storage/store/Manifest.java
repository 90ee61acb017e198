package io.viewq.storage.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.viewq.storage.disk.Checksums;
import io.viewq.storage.disk.DamageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;

/**
 * The file to which RocksDB appends each change to its list of tables. RocksDB forgives one that is
 * cut short. But a power cut can leave the last append at its full length, with any of its sectors
 * still zeros, and RocksDB calls that corruption.
 *
 * <p>Damage can look the same, and cutting it off would take the store back to an earlier flush.
 * That is harmless if all the files of that time remain and the log reaches back to it, and
 * start-up checks both. After a torn append they do, since nothing is deleted until it is synced.
 */
final class Manifest {
  /** A record is a checksum of what follows its length, that length, a type and a body. */
  private static final int HEADER_BYTES = 7;

  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;

  /** The types run from 1: a whole change, or its first, a middle or its last part. */
  private static final int LAST_TYPE = 4;

  /** No record crosses a multiple of this. Where no header fits before one, there is padding. */
  private static final int BLOCK_BYTES = 32 << 10;

  private static final int SECTOR_BYTES = 512;

  private final Path path;
  private final ByteBuffer bytes;

  /** Where the first record begins that is not intact, or else the file's size. */
  private final int intactBytes;

  private Manifest(Path path) throws IOException {
    this.path = path;
    bytes = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
    int offset = 0;
    while (isIntact(offset)) {
      offset = endOf(offset);
      if (roomInBlock(offset) < HEADER_BYTES) {
        offset += roomInBlock(offset);
      }
    }
    intactBytes = Math.min(offset, bytes.limit());
  }

  /**
   * Reads the manifest that is in use.
   *
   * @throws DamageException if it is missing, or is bad in a way that no power cut explains
   */
  static Manifest read(Path directory) throws IOException {
    Path current = directory.resolve("CURRENT");
    if (Files.notExists(current)) {
      throw new DamageException("the store is missing");
    }
    String name = Files.readString(current, ISO_8859_1).strip();
    if (!name.matches("MANIFEST-[0-9]+") || Files.notExists(directory.resolve(name))) {
      throw new DamageException("the store's manifest is missing");
    }
    Manifest manifest = new Manifest(directory.resolve(name));
    if (!manifest.mayBeOnlyTorn()) {
      throw new DamageException(
          "the store's " + name + " is damaged at byte " + manifest.intactBytes);
    }
    return manifest;
  }

  /** One append has many records, so intact ones may follow a sector that did not land. */
  private boolean mayBeOnlyTorn() {
    return IntStream.range(intactBytes, bytes.limit()).noneMatch(this::isIntact)
        || lacksASector(intactBytes);
  }

  /** A sector that an earlier record shares has kept that record, and is zeros only behind it. */
  private boolean lacksASector(int record) {
    int end = Math.min(endOf(record), bytes.limit());
    for (int from = record; from < end; ) {
      int to = Math.min((from / SECTOR_BYTES + 1) * SECTOR_BYTES, bytes.limit());
      if (IntStream.range(from, to).allMatch(offset -> bytes.get(offset) == 0)) {
        return true;
      }
      from = to;
    }
    return false;
  }

  private boolean isIntact(int record) {
    if (record + HEADER_BYTES > bytes.limit()) {
      return false;
    }
    int type = bytes.get(record + TYPE_OFFSET);
    int end = endOf(record);
    return type >= 1
        && type <= LAST_TYPE
        && end <= Math.min(bytes.limit(), record + roomInBlock(record))
        && bytes.getInt(record) == masked(Checksums.crc(bytes.array(), record + TYPE_OFFSET, end));
  }

  private int endOf(int record) {
    return record + HEADER_BYTES + Short.toUnsignedInt(bytes.getShort(record + LENGTH_OFFSET));
  }

  private static int roomInBlock(int offset) {
    return BLOCK_BYTES - offset % BLOCK_BYTES;
  }

  /** RocksDB stores each checksum in this disguise. */
  private static int masked(int crc) {
    return Integer.rotateRight(crc, 15) + 0xa282ead8;
  }

  /** Returns how much follows the last record that can be trusted. */
  int tornBytes() {
    return bytes.limit() - intactBytes;
  }

  /** It needs no sync: if the tail comes back, the next start cuts it off again. */
  void cutOffTornTail() throws IOException {
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
      file.truncate(intactBytes);
    }
  }

  /** Undoes {@link #cutOffTornTail}. */
  void putTailBack() throws IOException {
    try (var file = Files.newOutputStream(path, StandardOpenOption.APPEND)) {
      file.write(bytes.array(), intactBytes, tornBytes());
    }
  }
}
