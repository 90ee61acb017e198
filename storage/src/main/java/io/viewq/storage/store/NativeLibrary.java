package io.viewq.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Loads RocksDB. Left to itself it unpacks 17 MB into a temporary file that only a clean exit
 * deletes. A loaded library needs no name, so this deletes the file at once.
 */
public final class NativeLibrary {
  private static boolean loaded;

  private NativeLibrary() {}

  /** Loads the library now, so that opening the store need not wait for it. */
  public static void loadAhead() {
    try {
      load();
    } catch (IOException | RuntimeException | LinkageError _) {
      // Opening the store tries again, and reports the failure.
    }
  }

  static synchronized void load() throws IOException {
    if (loaded) {
      return;
    }
    Path directory = Files.createTempDirectory("viewq-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    } finally {
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    }
    RocksDB.loadLibrary();
    loaded = true;
  }
}
