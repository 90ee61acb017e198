package io.viewq.api.backend;

import java.util.Map;

/**
 * What a node's data disk has, and what more it can take.
 *
 * @param spareBytes how much may be added before enqueues are refused
 * @param groupBytes about how much each replica takes, by its group
 */
public record DiskUse(long spareBytes, Map<Integer, Long> groupBytes) {}
