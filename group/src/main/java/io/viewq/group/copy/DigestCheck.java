package io.viewq.group.copy;

import io.viewq.group.log.Mark;
import io.viewq.group.message.Message.Attestation;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Compares a copy's digests with those of the group's replicas, whichever come first. */
final class DigestCheck {
  private static final int POINTS_KEPT = 128;

  private final NavigableMap<Mark, Attestation> own = new TreeMap<>();
  private final NavigableMap<Mark, Attestation> awaited = new TreeMap<>();
  private Optional<Attestation> latest = Optional.empty();

  /** Returns the newest that has been heard of a replica. */
  Optional<Attestation> latest() {
    return latest;
  }

  /** Takes the copy's own, and returns whether a replica's differs from it. */
  boolean ownDiffers(Attestation computed) {
    own.put(computed.mark(), computed);
    if (own.size() > POINTS_KEPT) {
      own.pollFirstEntry();
    }
    Attestation theirs = awaited.get(computed.mark());
    awaited.headMap(computed.mark(), /* inclusive= */ true).clear();
    return theirs != null && !theirs.equals(computed);
  }

  /** Takes a replica's, and returns whether the copy's own differs from it. */
  boolean theirsDiffers(Attestation theirs) {
    latest = Optional.of(theirs);
    Attestation computed = own.get(theirs.mark());
    // A copy that is far behind keeps the nearest, which it will reach first.
    if (computed == null && awaited.size() < POINTS_KEPT) {
      awaited.put(theirs.mark(), theirs);
    }
    return computed != null && !computed.equals(theirs);
  }

  void clear() {
    own.clear();
    awaited.clear();
    latest = Optional.empty();
  }
}
