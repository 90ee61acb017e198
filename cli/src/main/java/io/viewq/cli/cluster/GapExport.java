package io.viewq.cli.cluster;

import static io.viewq.admin.CommandException.usage;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.viewq.storage.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Files of the tasks that only a promoted site's old side has, one for each state. Each takes its
 * name only when it is whole, and never that of another file, which a person may have edited.
 */
final class GapExport implements Closeable {
  private static final String SUFFIX = ".jsonl";

  private final Path directory;
  private final Map<String, Writer> byState = new TreeMap<>();

  /** Creates nothing yet. */
  GapExport(Path directory) {
    this.directory = directory;
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw usage(directory + " is not a directory");
    }
  }

  void add(String state, String line) throws IOException {
    Writer file = byState.get(state);
    if (file == null) {
      // Payloads are no less private here than on the nodes.
      DurableFiles.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      file = Files.newBufferedWriter(draftOf(state));
      byState.put(state, file);
    }
    file.write(line);
  }

  /** Returns the files. */
  List<Path> finish() throws IOException {
    for (Map.Entry<String, Writer> file : byState.entrySet()) {
      file.getValue().close();
      Path path = pathOf(file.getKey());
      if (Files.exists(path) && Files.mismatch(path, draftOf(file.getKey())) >= 0) {
        throw usage(
            "%s has other tasks than there are now, and was left as it is. Export to another directory"
                .formatted(path));
      }
    }
    List<Path> paths = new ArrayList<>();
    for (String state : byState.keySet()) {
      DurableFiles.sync(draftOf(state));
      DurableFiles.rename(draftOf(state), pathOf(state), ATOMIC_MOVE);
      paths.add(pathOf(state));
    }
    return paths;
  }

  private Path pathOf(String state) {
    return directory.resolve(state + SUFFIX);
  }

  private Path draftOf(String state) {
    return directory.resolve("." + state + SUFFIX + ".draft");
  }

  @Override
  public void close() throws IOException {
    for (Map.Entry<String, Writer> file : byState.entrySet()) {
      try {
        file.getValue().close();
      } finally {
        Files.deleteIfExists(draftOf(file.getKey()));
      }
    }
  }
}
