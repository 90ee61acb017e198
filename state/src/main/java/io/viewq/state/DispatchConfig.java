package io.viewq.state;

import io.viewq.state.levels.Program;
import io.viewq.state.tasks.EntryLimits;

/**
 * What one group's dispatcher is told. All but the last five must be the same on its replicas.
 *
 * @param clusterId random; part of every session's name, so no other cluster's session is known
 * @param cacheBytes roughly bounds the heap that cached and unwritten rows take
 * @param overrunBytes how much more they may take within an entry, before they are spilled
 * @param hashSalt random and secret, so that no client can choose ids whose hashes collide
 */
public record DispatchConfig(
    long clusterId,
    int group,
    long retryWindowMillis,
    long keepFinishedMillis,
    EntryLimits entryLimits,
    long cacheBytes,
    long overrunBytes,
    long hashSalt,
    long keepEventsMillis,
    Program program) {
  /** For how long events are kept, unless the cluster's settings say otherwise. */
  public static final long KEEP_EVENTS_MILLIS = 24 * 3_600_000L;

  /**
   * A spill writes each row twice, so this leaves room for the largest enqueue of ordinary tasks.
   */
  public static final long OVERRUN_BYTES = 6 << 20;

  /** Keeps events for the usual time. */
  public DispatchConfig(
      long clusterId,
      int group,
      long retryWindowMillis,
      long keepFinishedMillis,
      EntryLimits entryLimits,
      long cacheBytes,
      long overrunBytes,
      long hashSalt) {
    this(
        clusterId,
        group,
        retryWindowMillis,
        keepFinishedMillis,
        entryLimits,
        cacheBytes,
        overrunBytes,
        hashSalt,
        KEEP_EVENTS_MILLIS,
        Program.CURRENT);
  }

  /** For benchmarks and tests: it has the limits of every real cluster, but no salt. */
  public DispatchConfig(
      long clusterId, int group, long retryWindowMillis, long keepFinishedMillis, long cacheBytes) {
    this(
        clusterId,
        group,
        retryWindowMillis,
        keepFinishedMillis,
        EntryLimits.DEFAULT,
        cacheBytes,
        OVERRUN_BYTES,
        0);
  }
}
