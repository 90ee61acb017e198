package io.viewq.node.directory;

import io.viewq.cluster.topology.Topology;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts off saving a map in which only roles have moved. Its syncs hold up the log, and all replicas
 * of every group would otherwise make them at one moment. See journal/decisions/placing-by-load.md.
 */
final class SaveDelay {
  /** A node acts on a map once it is saved, so a role of its own groups moves this much later. */
  static final int MOST_MILLIS_IF_CONCERNED = 1_000;

  static final int MOST_MILLIS = 10_000;

  private final NodeId self;
  private final Clock clock;
  private final double share;
  private @Nullable Topology saved;
  private long seenVersion;
  private long dueMillis = Long.MAX_VALUE;

  /** {@code randomSeed} differs for each process. */
  SaveDelay(NodeId self, Clock clock, long randomSeed) {
    this.self = self;
    this.clock = clock;
    this.share = new SplittableRandom(randomSeed).nextDouble();
  }

  /** Whether this map, which is the newest, is to be left unsaved for now. */
  boolean holdsBack(Topology map) {
    if (saved == null || map.version() == saved.version()) {
      return false;
    }
    long nowMillis = clock.monotonicMillis();
    if (map.version() != seenVersion) {
      seenVersion = map.version();
      dueMillis = Math.min(dueMillis, nowMillis + Math.round(share * mostMillis(saved, map)));
    }
    return nowMillis < dueMillis;
  }

  void noteSaved(Topology map) {
    saved = map;
    dueMillis = Long.MAX_VALUE;
  }

  private int mostMillis(Topology older, Topology newer) {
    if (!differOnlyInRoles(older, newer)
        || !older.withVersion(newer.version()).withGroups(newer.groups()).equals(newer)) {
      return 0;
    }
    List<Integer> own = newer.groupsOf(self);
    return own.stream().allMatch(group -> older.group(group).equals(newer.group(group)))
        ? MOST_MILLIS
        : MOST_MILLIS_IF_CONCERNED;
  }

  /** Compares their groups alone. */
  static boolean differOnlyInRoles(Topology one, Topology other) {
    return one.groups().size() == other.groups().size()
        && IntStream.range(0, one.groups().size())
            .allMatch(
                it ->
                    one.group(it).equals(other.group(it))
                        || one.group(it).differsOnlyInRoles(other.group(it)));
  }
}
