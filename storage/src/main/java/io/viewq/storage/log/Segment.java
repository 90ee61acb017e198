package io.viewq.storage.log;

import io.viewq.storage.disk.Checksums;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.disk.DiskFile;
import io.viewq.storage.identity.RefusedException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** One of the log's files: a header, then batches, then bytes that mean nothing. */
final class Segment {
  static final int HEADER_BYTES = 32;

  private static final long MAGIC = 0x76_69_65_77_71_6c_6f_67L; // "viewqlog"
  private static final int VERSION = 2;

  /** Its header does not hold the file's size. */
  private static final int FORMER_VERSION = 1;

  private static final int CRC_OFFSET = HEADER_BYTES - Integer.BYTES;

  /**
   * Linux shapes its reading ahead by a file's first read. After a small one, scanning a segment
   * that was not cached took a virtual machine six times the CPU (journal/decisions/restarts.md).
   */
  private static final int FIRST_READ_BYTES = 1 << 20;

  private final long number;
  private final long salt;
  private final DiskFile file;
  private final boolean isSizeChecked;
  private long sizeBytes;
  private int end = HEADER_BYTES;
  private boolean trimmed;

  private Segment(long number, long salt, DiskFile file, boolean isSizeChecked) throws IOException {
    this.number = number;
    this.salt = salt;
    this.file = file;
    this.isSizeChecked = isSizeChecked;
    this.sizeBytes = file.size();
  }

  /** Makes an empty segment of a file, whatever it holds. */
  static Segment format(long number, long salt, DiskFile file) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putLong(MAGIC).putInt(VERSION);
    header.putInt(Math.toIntExact(file.size())).putInt((int) number).putLong(salt);
    header.putInt(Checksums.crc(header.array(), 0, CRC_OFFSET));
    file.write(header.flip(), 0);
    file.sync();
    return new Segment(number, salt, file, true);
  }

  /**
   * Checks the header of a file that {@link #format} made. Its size was durable before it got its
   * name, so no crash leaves it shorter.
   */
  static Segment recover(long number, DiskFile file) throws IOException {
    ByteBuffer header =
        ByteBuffer.allocate(Math.clamp(file.size(), HEADER_BYTES, FIRST_READ_BYTES));
    if (file.size() >= HEADER_BYTES) {
      file.read(header, 0);
    }
    boolean intact = header.getInt(CRC_OFFSET) == Checksums.crc(header.array(), 0, CRC_OFFSET);
    if (!intact || header.rewind().getLong() != MAGIC) {
      throw new DamageException("the header of log segment " + number + " is damaged");
    }
    int version = header.getInt();
    if (version != VERSION && version != FORMER_VERSION) {
      throw RefusedException.unknownFormat("log segment " + number, version, VERSION);
    }
    // The former version has the number's upper half here, which is 0.
    int preparedBytes = header.getInt();
    if (header.getInt() != (int) number) {
      throw new DamageException("log segment " + number + " was written under another name");
    }
    Segment segment = new Segment(number, header.getLong(), file, version == VERSION);
    if (segment.sizeBytes < preparedBytes) {
      throw segment.cutShort();
    }
    return segment;
  }

  DamageException cutShort() {
    return new DamageException("log segment " + number + " has been cut short");
  }

  /** Whether its header has shown that the file is not cut short. */
  boolean isSizeChecked() {
    return isSizeChecked;
  }

  long number() {
    return number;
  }

  long salt() {
    return salt;
  }

  DiskFile file() {
    return file;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Returns where the next batch goes. */
  int end() {
    return end;
  }

  boolean isEmpty() {
    return end == HEADER_BYTES;
  }

  boolean isTrimmed() {
    return trimmed;
  }

  void setTrimmed() {
    trimmed = true;
  }

  void addBatch(int batchBytes) {
    end = Math.addExact(end, batchBytes);
    sizeBytes = Math.max(sizeBytes, end);
  }
}
