package io.viewq.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Copies and deletes directory trees that no process is writing to. */
public final class Directories {
  private Directories() {}

  public static void copy(Path from, Path to) throws IOException {
    for (Path source : parentsFirst(from)) {
      Files.copy(source, to.resolve(from.relativize(source)), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  public static void delete(Path root) throws IOException {
    if (Files.exists(root)) {
      for (Path path : parentsFirst(root).reversed()) {
        Files.delete(path);
      }
    }
  }

  private static List<Path> parentsFirst(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
