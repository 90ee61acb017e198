package io.viewq.admin.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.storage.Staging;
import io.viewq.storage.disk.DurableFiles;
import io.viewq.storage.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Which data directories an unfinished restore has begun. One that it has finished looks like any
 * other that is in use, so only this lets the next run pass over it.
 */
public final class RestoreProgress {
  private static final String FILE = "restoring.txt";

  private final Path directory;

  /** The first names the backup, and each of the others a node. */
  private final List<String> lines = new ArrayList<>();

  /** Passes over what a restore of another backup has left in the directory. */
  public RestoreProgress(Path directory, Manifest backup) throws IOException {
    this.directory = directory;
    String heading = "cluster %s as of %s".formatted(backup.clusterId(), backup.takenAt());
    Path file = directory.resolve(FILE);
    List<String> found = Files.exists(file) ? Files.readAllLines(file) : List.of();
    lines.addAll(found.indexOf(heading) == 0 ? found : List.of(heading));
  }

  public boolean hasFilled(String node, Path data) {
    return lines.contains(node) && Staging.isWhole(data);
  }

  /** Call it only once the node's data directory is known to be unused. */
  public void begin(String node) throws IOException {
    lines.add(node);
    try (RealDisk disk = new RealDisk(directory)) {
      disk.replace(FILE, FILE + ".new", UTF_8.encode(String.join("\n", lines) + "\n"));
    }
  }

  public void end() throws IOException {
    DurableFiles.deleteIfExists(directory.resolve(FILE));
  }
}
