package io.viewq.dispatch;

/**
 * What one group's dispatcher is told. All but {@code cacheBytes} must be the same on its replicas.
 *
 * @param clusterId random; part of every session's name, so no other cluster's session is known
 * @param cacheBytes roughly bounds the heap that cached and unwritten rows take
 */
public record DispatchConfig(
    long clusterId, int group, long retryWindowMillis, long keepFinishedMillis, long cacheBytes) {}
