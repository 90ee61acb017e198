package io.viewq.node.directory;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.group.Clock;
import java.time.Duration;
import java.util.Optional;

/**
 * An operator's recent word that the cluster is new. Files and empty disks look the same at a first
 * start and after a reinstall years later, so the word that {@code init} or {@code restore} leaves
 * in them lasts only a day. Any thread may use it.
 */
public final class FoundingPermit {
  public static final Duration LIFETIME = Duration.ofDays(1);

  private final Clock clock;
  private volatile long grantedMillis;

  /**
   * A cluster that begins from a backup goes by the restore alone. Nodes that are started too soon
   * then found nothing, and can still be emptied and restored.
   *
   * @param restoredMillis when a restore wrote this node's data directory, if one did
   */
  public FoundingPermit(ClusterConfig cluster, Optional<Long> restoredMillis, Clock clock) {
    this.clock = clock;
    this.grantedMillis =
        cluster.isRestored()
            ? restoredMillis.orElse(0L)
            : Duration.ofSeconds(cluster.createdSecond()).toMillis();
  }

  boolean isValid() {
    return isRecent(grantedMillis);
  }

  long grantedMillis() {
    return grantedMillis;
  }

  /**
   * Takes the word of {@code viewq cluster found}. It ends with the process, so none can copy it.
   */
  synchronized void renew() {
    grantedMillis = clock.wallMillis();
  }

  /** Takes another node's permit, since the directory's founders may not have been restored. */
  synchronized void take(long millis) {
    if (!isValid() && isRecent(millis)) {
      grantedMillis = millis;
    }
  }

  /** A host whose clock has not been set yet thinks that it is 1970, when undated files are new. */
  private boolean isRecent(long millis) {
    return millis > 0 && Math.abs(clock.wallMillis() - millis) < LIFETIME.toMillis();
  }
}
