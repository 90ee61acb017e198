package io.viewq.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One directory tree. Paths are relative to its root, with {@code /} between names.
 *
 * <p>A name that is created, renamed or deleted may revert at a power cut until its directory has
 * been synced. Whatever needs space may throw {@link DiskFullException}.
 */
public interface Disk {
  String ROOT = "";

  /** Opens an empty file, in place of any that has this name. */
  DiskFile create(String path) throws IOException;

  /** Opens a file that exists. */
  DiskFile open(String path) throws IOException;

  boolean exists(String path);

  /** Returns the names in a directory, sorted. */
  List<String> list(String directory) throws IOException;

  void createDirectory(String path) throws IOException;

  /** Moves a file or directory in one step, in place of any file that has the new name. */
  void rename(String from, String to) throws IOException;

  /** Deletes a file, or a directory with all that is in it. Does nothing if there is neither. */
  void delete(String path) throws IOException;

  void syncDirectory(String path) throws IOException;

  long freeBytes() throws IOException;

  long totalBytes() throws IOException;

  /** Replaces a file of the root directory, atomically and durably, by way of a draft. */
  default void replace(String name, String draftName, ByteBuffer contents) throws IOException {
    try (DiskFile file = create(draftName)) {
      file.write(contents, 0);
      file.sync();
    }
    rename(draftName, name);
    syncDirectory(ROOT);
  }
}
