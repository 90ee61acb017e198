package io.viewq.admin.backup;

import static java.util.Objects.requireNonNull;

import io.viewq.admin.Directories;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.node.backup.Parallel;
import io.viewq.storage.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A backup that is being written. It gets its name in one step, once all of it is durable. */
final class Draft implements Closeable {
  private final Path target;
  private final Path directory;

  /** Only its owner can read the directory, since it holds every payload. */
  Draft(Path target) throws IOException {
    this.target = target.toAbsolutePath().normalize();
    Path parent = requireNonNull(this.target.getParent());
    this.directory =
        Files.createTempDirectory(
            DurableFiles.createDirectories(parent), this.target.getFileName() + ".partial-");
  }

  Path directory() {
    return directory;
  }

  void publish(Manifest manifest) throws IOException, InterruptedException {
    manifest.write(directory);
    List<String> sums =
        Parallel.map(
            manifest.groups().stream().map(BackupPoint::group).toList(),
            group -> Sums.lineFor(directory, GroupFile.nameOf(group)));
    sums.addFirst(Sums.lineFor(directory, Manifest.FILE));
    Files.write(directory.resolve(Sums.FILE), sums);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        DurableFiles.sync(file);
      }
    }
    DurableFiles.sync(directory);
    DurableFiles.rename(directory, target, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Deletes what was not published. */
  @Override
  public void close() throws IOException {
    Directories.delete(directory);
  }
}
