package io.viewq.storage;

import io.viewq.group.Incarnation;
import io.viewq.storage.disk.DamageException;
import io.viewq.storage.identity.SyncMark.Note;
import io.viewq.storage.identity.Witness.Admission;
import io.viewq.storage.identity.Witness.Testimony;
import java.util.Optional;
import java.util.Set;

/**
 * What start-up knows of a disk besides its log and store. Any of it may be stale, as the node may
 * since have run on another machine, or in a container with a {@code /dev/shm} of its own. So it
 * counts against the disk only where it is ahead of it.
 *
 * @param mark the one in the data directory
 * @param markCopy the one in the node's own directory
 */
record Evidence(Optional<Testimony> testimony, Optional<Note> mark, Optional<Note> markCopy) {
  /**
   * Checks a disk whose log ends at that batch, and holds those groups.
   *
   * @param isAdmitted whether any group has ever admitted the disk
   * @throws DamageException if the node has said things that the disk does not remember
   */
  void check(Incarnation found, long lastBatch, Set<Integer> groups, boolean isAdmitted)
      throws DamageException {
    Optional<Note> own = mark.filter(note -> note.disk() == found.disk());
    if (testimony.isPresent()) {
      Testimony seen = testimony.get();
      if (seen.incarnation().disk() == found.disk()) {
        // The numbers go on from start to start, and every start adds a batch.
        requireReached(seen.syncs(), lastBatch);
      } else if (isAdmitted && isReplaced(seen, own, groups)) {
        throw new DamageException(
            "the disk is old: the node's groups have since admitted another data directory");
      }
    }
    // A disk without a mark may have run under an earlier release, which does not renew the copy.
    if (own.isPresent()) {
      requireReached(own.get().batch(), lastBatch);
      if (markCopy.isPresent() && markCopy.get().disk() == found.disk()) {
        requireReached(markCopy.get().batch(), lastBatch);
      }
    }
  }

  /**
   * Whether the other disk that the witness speaks for is the later one, and stands in for all of
   * this one. It may have started from an outdated map, and never heard of some of these groups.
   */
  private static boolean isReplaced(Testimony other, Optional<Note> own, Set<Integer> groups) {
    return other.admission() != Admission.PARTIAL
        && (other.groups() == 0 || other.groups() == Testimony.digestOf(groups))
        && own.filter(note -> note.wallMillis() > other.swornMillis()).isEmpty();
  }

  private static void requireReached(long syncedBatch, long lastBatch) throws DamageException {
    if (syncedBatch > lastBatch) {
      throw new DamageException(
          "the disk is old or damaged: its log ends at batch %d, but batch %d was synced"
              .formatted(lastBatch, syncedBatch));
    }
  }
}
