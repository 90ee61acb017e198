package io.viewq.api.backend;

/**
 * What a node runs, and how far an upgrade has come there.
 *
 * @param level the cluster's, as far as the node knows
 * @param replicasBehind how many of its replicas have yet to reach that level
 */
public record NodeVersion(String version, int highestLevel, int level, long replicasBehind) {}
