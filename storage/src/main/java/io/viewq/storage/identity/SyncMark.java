package io.viewq.storage.identity;

import io.viewq.storage.disk.Disk;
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

  /**
   * The log of the disk with that id had synced that batch, at that time.
   *
   * @param since where the log was when notes on it began. It rises if the log is taken back on
   *     purpose, which outdates the notes from before
   */
  public record Note(long disk, long since, long batch, long wallMillis) {
    static final int BYTES = 4 * Long.BYTES;

    static Note decode(ByteBuffer from) {
      return new Note(from.getLong(), from.getLong(), from.getLong(), from.getLong());
    }

    void encode(ByteBuffer into) {
      into.putLong(disk).putLong(since).putLong(batch).putLong(wallMillis);
    }

    public Note advanced(long newBatch, long newWallMillis) {
      return new Note(disk, since, newBatch, newWallMillis);
    }
  }

  private final SectorFile file;
  private volatile @Nullable Note latest;
  private @Nullable Note durable;

  public SyncMark(Disk disk) {
    file = new SectorFile(disk, FILE, Note.BYTES);
  }

  /** Returns what the file holds, unless it is missing, unfinished or in another format. */
  public Optional<Note> read() throws IOException {
    return file.read().map(Note::decode);
  }

  /** Overwrites the file's one sector, without syncing it. On a full disk it may leave it as is. */
  public void write(Note note) throws IOException {
    try {
      file.write(note::encode);
    } catch (DiskFullException _) {
      // The log must go on, as only that can free space. Its next batch tries again.
    }
    latest = note;
  }

  /** Returns what was last given to {@link #write}. */
  public Optional<Note> latest() {
    return Optional.ofNullable(latest);
  }

  /** Makes the last write durable, unless it is so already. */
  public void sync() throws IOException {
    Note note = latest;
    if (note != null && !note.equals(durable) && file.sync()) {
      durable = note;
    }
  }
}
