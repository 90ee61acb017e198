package io.viewq.storage.identity;

import io.viewq.storage.disk.Checksums;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import io.viewq.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file of a version, a body of a fixed size and a checksum. It fits in a sector and is
 * overwritten in place, so a power cut leaves some whole body. One thread may write it while
 * another syncs it.
 */
final class SectorFile {
  private static final int VERSION = 1;

  private final Disk disk;
  private final String name;
  private final int crcOffset;
  private final int sizeBytes;
  private volatile @Nullable DiskFile file;
  private boolean isNameDurable;

  SectorFile(Disk disk, String name, int bodyBytes) {
    this.disk = disk;
    this.name = name;
    crcOffset = Integer.BYTES + bodyBytes;
    sizeBytes = crcOffset + Integer.BYTES;
  }

  /** Returns the body, unless the file is missing, unfinished or in another format. */
  Optional<ByteBuffer> read() throws IOException {
    if (!disk.exists(name)) {
      return Optional.empty();
    }
    try (DiskFile found = disk.open(name)) {
      if (found.size() != sizeBytes) {
        return Optional.empty();
      }
      ByteBuffer bytes = ByteBuffer.wrap(found.readAll());
      boolean isIntact = bytes.getInt(crcOffset) == Checksums.crc(bytes.array(), 0, crcOffset);
      return isIntact && bytes.getInt() == VERSION
          ? Optional.of(bytes.limit(crcOffset))
          : Optional.empty();
    }
  }

  /**
   * Replaces the body, without syncing it. What the writer leaves out is zeros.
   *
   * @throws DiskFullException if there is no room, in which case the file is as it was
   */
  void write(Consumer<ByteBuffer> body) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(sizeBytes).putInt(VERSION);
    body.accept(bytes);
    bytes.putInt(crcOffset, Checksums.crc(bytes.array(), 0, crcOffset));
    DiskFile open = file;
    if (open == null) {
      open = read().isPresent() ? disk.open(name) : disk.create(name);
      file = open;
    }
    open.write(bytes.rewind(), 0);
  }

  /** Makes the last write durable, and returns whether there has been one. */
  boolean sync() throws IOException {
    DiskFile open = file;
    if (open == null) {
      return false;
    }
    open.sync();
    if (!isNameDurable) {
      disk.syncDirectory(Disk.ROOT);
      isNameDurable = true;
    }
    return true;
  }
}
