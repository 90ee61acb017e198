package io.viewq.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Until {@link #sync}, a power cut may keep any of the sectors written, or none. */
public interface DiskFile extends Closeable {
  long size() throws IOException;

  /**
   * Fills what remains of the buffer.
   *
   * @throws java.io.EOFException if the file ends first
   */
  void read(ByteBuffer into, long offset) throws IOException;

  default byte[] readAll() throws IOException {
    ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(size()));
    read(all, 0);
    return all.array();
  }

  /** Writes all that remains of the buffer. If it throws, any part may have been written. */
  void write(ByteBuffer from, long offset) throws IOException;

  /** Shortens the file, unless it is no longer than that. */
  void truncate(long sizeBytes) throws IOException;

  /** Makes the file's contents and size durable, but not its name. */
  void sync() throws IOException;
}
