package io.viewq.cli.backup;

import io.viewq.cli.CommandException;
import io.viewq.cli.text.Terminal;
import io.viewq.server.backup.BackupSource;
import io.viewq.server.backup.Frozen;
import io.viewq.server.backup.Parallel;
import io.viewq.storage.store.SnapshotCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;

/** A backup on disk. Nothing of it is used before its checksum has been checked. */
record Backup(Path directory, Sums sums, Manifest manifest) implements BackupSource {
  /** What commands say of a backup. */
  record Summary(String clusterId, Instant takenAt, int groups, long bytes, String initOptions) {
    String inWords() {
      return String.format(
          Locale.ROOT,
          "cluster %s as of %s, %d groups, %,.1f MiB",
          Terminal.escape(clusterId),
          takenAt,
          groups,
          bytes / 1_048_576.0);
    }
  }

  static Backup open(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw CommandException.usage(
          directory + " is not a directory; name one that 'viewq backup' wrote");
    }
    Sums sums = new Sums(directory);
    sums.check(Manifest.FILE);
    return new Backup(directory, sums, Manifest.read(directory));
  }

  /**
   * Finds damage anywhere, and any site that is missing, before anything is written.
   *
   * @param waivedSites those that the operator does without
   */
  void check(List<String> waivedSites) throws IOException, InterruptedException {
    Set<String> missing = new ConcurrentSkipListSet<>();
    Parallel.map(
        manifest.groups().stream().map(Frozen::group).toList(),
        group -> checkedInside(group, missing::add));
    missing.removeIf(site -> manifest.accountsFor(site) || waivedSites.contains(site));
    if (!missing.isEmpty()) {
      throw new IOException(
          "the backup in %s lacks the site %s, to which its groups had given zones. Unless the site was still being added at %s, its tasks are missing. Use another backup, or give '--without-sites %s' to do without them"
              .formatted(
                  directory, String.join(" and ", missing), takenAt(), String.join(",", missing)));
    }
  }

  @Override
  public Instant takenAt() {
    return manifest.takenAt();
  }

  @Override
  public Frozen frozen(int group) {
    return manifest.group(group);
  }

  @Override
  public void read(int group, Consumer<byte[]> chunks) throws IOException {
    GroupFile.read(checked(group), chunks);
  }

  Summary summary() throws IOException {
    return new Summary(
        manifest.clusterId(),
        manifest.takenAt(),
        manifest.groups().size(),
        sums.bytes(),
        initOptions());
  }

  String initOptions() {
    return manifest.initOptions(directory);
  }

  /** An earlier release summed up whatever it had been sent, damaged or not. */
  private Path checkedInside(int group, Consumer<String> cededSites) throws IOException {
    Path file = checked(group);
    SnapshotCheck chunks = frozen(group).chunkCheck(cededSites);
    try {
      GroupFile.read(file, chunks::add);
      chunks.end();
    } catch (IllegalArgumentException e) {
      throw new IOException("%s is damaged: %s".formatted(file, e.getMessage()), e);
    }
    return file;
  }

  private Path checked(int group) throws IOException {
    return sums.check(GroupFile.nameOf(group));
  }
}
