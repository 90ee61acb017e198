package io.viewq.storage;

import io.viewq.storage.disk.DamageException;
import io.viewq.storage.identity.DiskHistory;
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
 */
record Evidence(Optional<Testimony> testimony, Optional<Note> mark, DiskHistory history) {
  /** A crash leaves the history's copy of a mark about a second behind, or more on a slow disk. */
  private static final long COPY_LAG_MILLIS = 5_000;

  /**
   * What is in the data directory.
   *
   * @param lastBatch where its log ends
   * @param isAdmitted whether any group has ever admitted the disk
   * @param isOfEarlierRelease whether only releases that keep no marks have made its log
   * @param hasSetAside whether anything has been set aside there, and so may have been put back
   */
  record Found(
      long disk,
      long lastBatch,
      Set<Integer> groups,
      boolean isAdmitted,
      boolean isOfEarlierRelease,
      boolean hasSetAside) {}

  /**
   * Returns the {@link Note#since} of the disk's further notes.
   *
   * @throws DamageException if the node has said things that the disk does not remember
   */
  long check(Found found) throws DamageException {
    if (testimony.isPresent()) {
      checkWitness(testimony.get(), found);
    }
    Optional<Note> own = ownMark(found);
    if (own.isPresent()) {
      requireReached(own.get().batch(), found);
    }
    Optional<Note> copy = history.noteOn(found.disk());
    long since = own.map(Note::since).orElseGet(() -> sinceWithoutMark(found, copy));
    if (copy.isPresent() && since <= copy.get().since()) {
      requireReached(copy.get().batch(), found);
      long groups = Testimony.digestOf(found.groups());
      if (history
          .since(found.disk())
          .anyMatch(it -> it.groups() == groups && isIdleSince(it.note(), copy.get(), found))) {
        throw replaced();
      }
    }
    return since;
  }

  private void checkWitness(Testimony seen, Found found) throws DamageException {
    if (seen.incarnation().disk() == found.disk()) {
      // The numbers go on from start to start, and every start adds a batch.
      requireReached(seen.syncs(), found);
    } else if (found.isAdmitted() && isReplaced(seen, found)) {
      throw replaced();
    }
  }

  /**
   * Whether the other disk that the witness speaks for is the later one, and stands in for all of
   * this one. It may have started from an outdated map, and never heard of some of these groups.
   */
  private boolean isReplaced(Testimony other, Found found) {
    return other.admission() != Admission.PARTIAL
        && (other.groups() == 0 || other.groups() == Testimony.digestOf(found.groups()))
        && isIdleSince(other.swornMillis(), found);
  }

  /**
   * The copy's notes hold for a disk without a mark too, unless somebody has gone back on purpose.
   * Contents that were put back lie beside the mark of the disk that they replace. And a log from
   * before the upgrade can have passed that point only if an earlier release has run on it again.
   */
  private long sinceWithoutMark(Found found, Optional<Note> copy) {
    if (copy.isEmpty()) {
      return found.lastBatch();
    }
    long since = copy.get().since();
    if (mark.isPresent() && found.hasSetAside()) {
      return Math.max(found.lastBatch(), since + 1);
    }
    return found.isOfEarlierRelease() ? Math.max(found.lastBatch(), since) : since;
  }

  private Optional<Note> ownMark(Found found) {
    return mark.filter(note -> note.disk() == found.disk());
  }

  /**
   * Whether the disk has not run, with other records, since the node used that later one. If the
   * later note has the earlier time, the clock was set back between them. The disk's own mark is
   * then held against the copy of it, which has the same clock.
   */
  private boolean isIdleSince(Note later, Note copy, Found found) {
    boolean isAsCopied =
        ownMark(found)
            .filter(own -> Math.abs(own.wallMillis() - copy.wallMillis()) <= COPY_LAG_MILLIS)
            .isPresent();
    return isIdleSince(later.wallMillis(), found)
        || (later.wallMillis() < copy.wallMillis() && isAsCopied);
  }

  private boolean isIdleSince(long wallMillis, Found found) {
    return ownMark(found).filter(note -> note.wallMillis() > wallMillis).isEmpty();
  }

  private static DamageException replaced() {
    return new DamageException(
        "the disk is old: the node's groups have since admitted another data directory");
  }

  private static void requireReached(long syncedBatch, Found found) throws DamageException {
    if (syncedBatch > found.lastBatch()) {
      throw new DamageException(
          "the disk is old or damaged: its log ends at batch %d, but batch %d was synced"
              .formatted(found.lastBatch(), syncedBatch));
    }
  }
}
