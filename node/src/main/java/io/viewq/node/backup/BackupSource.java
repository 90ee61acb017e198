package io.viewq.node.backup;

import io.viewq.cluster.backup.BackupPoint;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/** A backup, as a restore reads it. Several threads may read a group each. */
public interface BackupSource {
  /** Returns the time up to which it has all of a group, which ranks it among other backups. */
  Instant dateOf(int group);

  /** Returns the fingerprint of the key that signed its cluster's tokens, or 0 if unknown. */
  int tokenKey();

  /** Returns the groups that it has files of. The other methods take only those. */
  List<BackupPoint> groups();

  BackupPoint frozen(int group);

  /** Checks a group's checksum, and hands over its chunks in order. */
  void read(int group, Consumer<byte[]> chunks) throws IOException;
}
