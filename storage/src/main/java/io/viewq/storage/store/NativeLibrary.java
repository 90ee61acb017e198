package io.viewq.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB. The launcher has it unpacked on the library path, since a temporary directory may
 * be full or forbid programs. Without the launcher, as in tests, it comes out of its jar.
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

  @SuppressWarnings("restricted")
  static synchronized void load() throws IOException {
    if (loaded) {
      return;
    }
    try {
      System.loadLibrary(Environment.getJniLibraryName("rocksdb"));
    } catch (UnsatisfiedLinkError _) {
      loadFromJar();
    }
    RocksDB.loadLibrary();
    loaded = true;
  }

  /** Left to itself, RocksDB unpacks 17 MB into a file that only a clean exit deletes. */
  private static void loadFromJar() throws IOException {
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
  }
}
