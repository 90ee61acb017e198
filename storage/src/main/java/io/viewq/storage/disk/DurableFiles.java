package io.viewq.storage.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;

/**
 * Changes of names that outlast a power cut. To sync a file keeps its contents, but its name lasts
 * only once its directory has been synced too.
 */
public final class DurableFiles {
  private DurableFiles() {}

  /**
   * Creates a directory and those above it, where they are missing. Only it gets the attributes.
   */
  public static Path createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory, attributes);
      sync(parent);
    }
    return directory;
  }

  /** Renames a file or directory that has been synced, within its directory. */
  public static void rename(Path from, Path to, CopyOption... options) throws IOException {
    Files.move(from, to, options);
    syncNameOf(to);
  }

  public static void deleteIfExists(Path file) throws IOException {
    if (Files.deleteIfExists(file)) {
      syncNameOf(file);
    }
  }

  /** For a file that was created under its own name. */
  public static void syncNameOf(Path file) throws IOException {
    sync(requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Syncs a file's contents and attributes, or the names in a directory. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
