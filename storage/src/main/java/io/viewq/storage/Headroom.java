package io.viewq.storage;

import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import io.viewq.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file that holds the little space that starting takes, as RocksDB writes a new manifest when it
 * opens. Without it, a node on a full disk could not start, and so could not free anything.
 */
final class Headroom {
  private static final String FILE = Layout.STORE + "/headroom";
  private static final int BYTES = 2 << 20;

  /** The file is made only while this much is free, so that making it never causes a shortage. */
  private static final long LEAST_FREE_BYTES = 4L * BYTES;

  private final Disk disk;
  private boolean isKept;

  Headroom(Disk disk) {
    this.disk = disk;
  }

  /** Gives the space back if the disk has next to none. Call it before the store is opened. */
  void releaseIfNeeded() throws IOException {
    if (disk.freeBytes() < BYTES) {
      disk.delete(FILE);
    }
  }

  /** Makes the file, unless that has been done or there is too little space. */
  void keep() throws IOException {
    if (isKept || disk.freeBytes() < LEAST_FREE_BYTES) {
      return;
    }
    try (DiskFile file = disk.exists(FILE) ? disk.open(FILE) : disk.create(FILE)) {
      if (file.size() < BYTES) {
        file.write(ByteBuffer.allocate(BYTES), 0);
      }
      isKept = true;
    } catch (DiskFullException _) {
      disk.delete(FILE);
    }
  }
}
