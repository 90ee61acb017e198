package io.viewq.dispatch;

import io.viewq.dispatch.tasks.EntryLimits;

/**
 * What one group's dispatcher is told. All but {@code cacheBytes} must be the same on its replicas.
 *
 * @param clusterId random; part of every session's name, so no other cluster's session is known
 * @param cacheBytes roughly bounds the heap that cached and unwritten rows take
 */
public record DispatchConfig(
    long clusterId,
    int group,
    long retryWindowMillis,
    long keepFinishedMillis,
    EntryLimits entryLimits,
    long cacheBytes) {
  /** Has the limits of every real cluster. Only simulations use smaller ones. */
  public DispatchConfig(
      long clusterId, int group, long retryWindowMillis, long keepFinishedMillis, long cacheBytes) {
    this(clusterId, group, retryWindowMillis, keepFinishedMillis, EntryLimits.DEFAULT, cacheBytes);
  }
}
