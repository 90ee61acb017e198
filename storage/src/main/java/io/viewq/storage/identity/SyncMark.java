package io.viewq.storage.identity;

import io.viewq.storage.disk.Checksums;
import io.viewq.storage.disk.Disk;
import io.viewq.storage.disk.DiskFile;
import io.viewq.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A file that says how far a log has been synced, and unlike the {@link Witness} outlives a reboot.
 * A log alone cannot show that its end is missing.
 *
 * <p>It is written only after the batch that it names is durable. So it may lag or be lost, but it
 * is never ahead of an intact log. One thread may write it while another syncs it.
 */
public final class SyncMark {
  public static final String FILE = "synced";

  private static final int VERSION = 1;
  private static final int CRC_OFFSET = Integer.BYTES + 3 * Long.BYTES;
  private static final int BYTES = CRC_OFFSET + Integer.BYTES;

  /** The log of the disk with that id had synced that batch, at that time. */
  public record Note(long disk, long batch, long wallMillis) {}

  private final Disk disk;
  private volatile @Nullable DiskFile file;
  private volatile @Nullable Note latest;
  private @Nullable Note durable;

  public SyncMark(Disk disk) {
    this.disk = disk;
  }

  /** Returns what the file holds, unless it is missing, unfinished or in another format. */
  public Optional<Note> read() throws IOException {
    if (!disk.exists(FILE)) {
      return Optional.empty();
    }
    try (DiskFile found = disk.open(FILE)) {
      if (found.size() != BYTES) {
        return Optional.empty();
      }
      ByteBuffer bytes = ByteBuffer.wrap(found.readAll());
      boolean isIntact = bytes.getInt(CRC_OFFSET) == Checksums.crc(bytes.array(), 0, CRC_OFFSET);
      return isIntact && bytes.getInt() == VERSION
          ? Optional.of(new Note(bytes.getLong(), bytes.getLong(), bytes.getLong()))
          : Optional.empty();
    }
  }

  /** Overwrites the file's one sector, without syncing it. On a full disk it may leave it as is. */
  public void write(Note note) throws IOException {
    latest = note;
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putInt(VERSION);
    bytes.putLong(note.disk()).putLong(note.batch()).putLong(note.wallMillis());
    bytes.putInt(Checksums.crc(bytes.array(), 0, CRC_OFFSET));
    try {
      DiskFile open = file;
      if (open == null) {
        open = read().isPresent() ? disk.open(FILE) : disk.create(FILE);
        file = open;
      }
      open.write(bytes.flip(), 0);
    } catch (DiskFullException _) {
      // The log must go on, as only that can free space. Its next batch tries again.
    }
  }

  /** Returns what was last given to {@link #write}. */
  public Optional<Note> latest() {
    return Optional.ofNullable(latest);
  }

  /** Makes the last write durable, unless it is so already. */
  public void sync() throws IOException {
    Note note = latest;
    DiskFile open = file;
    if (open != null && note != null && !note.equals(durable)) {
      open.sync();
      if (durable == null) {
        disk.syncDirectory(Disk.ROOT);
      }
      durable = note;
    }
  }
}
