package io.viewq.api.backend;

import io.viewq.group.Snapshot;

/**
 * A standby's copy of a group, frozen for a backup.
 *
 * @param ageMillis how long before the request it last held all that had been acknowledged
 */
public record FrozenCopy(Snapshot snapshot, int splits, int level, long ageMillis) {}
