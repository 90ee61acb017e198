package io.viewq.group.copy;

import io.viewq.group.message.Message.Attestation;
import java.util.Optional;

/**
 * What a replica, or another copy, has to give to a {@link Copy} at this moment.
 *
 * @param goal absent if it cannot tell how far the group is
 * @param digests the latest that a replica of the group has computed
 */
public record CopySource(StableLog log, Optional<Goal> goal, Optional<Attestation> digests) {
  /** The entries up to that index are all that a serving replica called stable so long ago. */
  public record Goal(long index, long ageMillis) {}
}
