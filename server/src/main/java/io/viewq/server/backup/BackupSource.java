package io.viewq.server.backup;

import io.viewq.server.config.PastSplit;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;

/** A backup, as a restore reads it. Several threads may read a group each. */
public interface BackupSource {
  Instant takenAt();

  /** Returns the number that one of a site's groups has in the backup. The shared have no site. */
  int numberOf(String site, int index);

  /** Returns its splits, with its own numbers, in the order of their children. */
  List<PastSplit> splits();

  Frozen frozen(int group);

  /** Checks a group's checksum, and hands over its chunks in order. */
  void read(int group, Consumer<byte[]> chunks) throws IOException;
}
