package io.viewq.storage;

import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import io.viewq.storage.disk.DiskFullException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file that holds the little space that starting takes, as RocksDB writes a new manifest when it
 * opens. Without it, a node on a full disk could not start, and so could not free anything.
 *
 * <p>A start needs that space only until the old files are gone. So it is taken back at once,
 * before whatever has filled the disk takes it, and serves for the next start too.
 *
 * <p>Dropping a group also takes space before it frees any, and gets this file's if there is no
 * other.
 */
final class Headroom implements Closeable {
  private static final String FILE = Layout.STORE + "/headroom";

  /** A larger disk can have a larger manifest. */
  private static final int DISK_BYTES_PER_BYTE = 512;

  private static final int LEAST_BYTES = 2 << 20;
  private static final int MOST_BYTES = 64 << 20;

  /** What a start takes besides a copy of the manifest: small files, and room for that to grow. */
  private static final int START_BYTES = 768 << 10;

  /** It is left to the running node, whose groups must log a view before they answer reads. */
  private static final int WORKING_BYTES = 128 << 10;

  /** Empty files beside it hold an inode for each file that a start makes. */
  private static final int SPARE_INODES = 8;

  private static final int STEP_BYTES = 16 << 10;

  /** The file grows only while so many times its size are free, lest it cause a shortage. */
  private static final int LEAST_FREE_FACTOR = 4;

  private final Disk disk;
  private final long fullBytes;

  private boolean isShort;
  private boolean isFull;

  Headroom(Disk disk) throws IOException {
    this.disk = disk;
    this.fullBytes = Math.clamp(disk.totalBytes() / DISK_BYTES_PER_BYTE, LEAST_BYTES, MOST_BYTES);
  }

  /** Whether a start lacks space that the file cannot give, as on a disk of release 0.1.0. */
  static boolean isExhausted(Disk disk) throws IOException {
    return disk.freeBytes() < START_BYTES && sizeOf(disk, FILE) == 0;
  }

  /** Frees as much as the start lacks. Call it before the store is opened. */
  void lend() throws IOException {
    if (!disk.exists(Layout.STORE + "/CURRENT")) {
      return;
    }
    long lackingBytes = START_BYTES - disk.freeBytes();
    for (String name : disk.list(Layout.STORE)) {
      lackingBytes += name.startsWith("MANIFEST-") ? sizeOf(disk, Layout.STORE + "/" + name) : 0;
    }
    isShort = lackingBytes > 0;
    free(lackingBytes);
    for (int spare = 0; isShort && spare < SPARE_INODES; spare++) {
      disk.delete(FILE + "." + spare);
    }
  }

  /** Call it once the store is open. */
  void takeBack() throws IOException {
    if (isShort) {
      fill();
      free(WORKING_BYTES - disk.freeBytes());
    }
  }

  private void free(long bytes) throws IOException {
    if (bytes > 0 && disk.exists(FILE)) {
      try (DiskFile file = disk.open(FILE)) {
        file.truncate(Math.max(0, file.size() - bytes));
      }
    }
  }

  /** Frees all of the file if the disk is full. {@link #keep} takes it back when there is room. */
  void lendToDrop() throws IOException {
    if (disk.freeBytes() < START_BYTES) {
      free(MOST_BYTES);
      isFull = false;
    }
  }

  /** Gives the file its full size, unless that has been done or there is too little space. */
  void keep() throws IOException {
    if (!isFull && disk.freeBytes() >= LEAST_FREE_FACTOR * fullBytes) {
      isFull = fill();
    }
  }

  /** Takes what the node has left over. Call it once the store is closed. */
  @Override
  public void close() throws IOException {
    if (isShort && disk.exists(Layout.STORE)) {
      fill();
    }
  }

  /** Returns false if the disk was full first. */
  private boolean fill() throws IOException {
    boolean hasInodes = holdInodes();
    return holdBytes() && hasInodes;
  }

  private boolean holdInodes() throws IOException {
    try {
      for (int spare = 0; spare < SPARE_INODES; spare++) {
        disk.create(FILE + "." + spare).close();
      }
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }

  private boolean holdBytes() throws IOException {
    try (DiskFile file = disk.exists(FILE) ? disk.open(FILE) : disk.create(FILE)) {
      for (long size = file.size(); size < fullBytes; size += STEP_BYTES) {
        file.write(ByteBuffer.allocate((int) Math.min(STEP_BYTES, fullBytes - size)), size);
      }
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }

  private static long sizeOf(Disk disk, String path) throws IOException {
    if (!disk.exists(path)) {
      return 0;
    }
    try (DiskFile file = disk.open(path)) {
      return file.size();
    }
  }
}
