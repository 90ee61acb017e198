package io.viewq.cli.backup;

import static io.viewq.admin.CommandException.usage;
import static java.util.Objects.requireNonNull;

import io.viewq.admin.backup.Backup;
import io.viewq.cluster.backup.BackupPoint;
import io.viewq.node.backup.BackupSource;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Backups of one cluster, read as one. A site's nodes may have had other sites' groups, which its
 * own backup lacks. Each group comes from the first backup that has its file.
 */
final class SeveralBackups implements BackupSource {
  private final List<Backup> backups;
  private final SortedMap<Integer, Backup> byGroup = new TreeMap<>();

  SeveralBackups(List<Backup> backups) {
    this.backups = backups;
    for (Backup backup : backups) {
      if (!backup.manifest().clusterId().equals(backups.getFirst().manifest().clusterId())) {
        throw usage(
            "the backups in %s and %s are of different clusters"
                .formatted(backups.getFirst().directory(), backup.directory()));
      }
      backup.groups().forEach(it -> byGroup.putIfAbsent(it.group(), backup));
    }
  }

  /** See {@link Backup#checkFilesOf}. */
  void checkFilesOf(List<Integer> groups) throws IOException, InterruptedException {
    for (Backup backup : backups) {
      backup.checkFilesOf(groups.stream().filter(it -> holderOf(it).equals(backup)).toList());
    }
  }

  @Override
  public Instant dateOf(int group) {
    return holderOf(group).dateOf(group);
  }

  @Override
  public int tokenKey() {
    return backups.getFirst().tokenKey();
  }

  @Override
  public List<BackupPoint> groups() {
    return byGroup.keySet().stream().map(this::frozen).toList();
  }

  @Override
  public BackupPoint frozen(int group) {
    return holderOf(group).frozen(group);
  }

  @Override
  public void read(int group, Consumer<byte[]> chunks) throws IOException {
    holderOf(group).read(group, chunks);
  }

  private Backup holderOf(int group) {
    return requireNonNull(byGroup.get(group));
  }
}
