package io.viewq.storage.identity;

import io.viewq.group.Incarnation;
import java.util.Optional;
import java.util.Set;

/**
 * A few bytes outside the data directory that outlive the process but not the machine. Nothing on a
 * disk can show that it has not been restored from an image; the witness can.
 */
public interface Witness {
  /**
   * What the witness last saw.
   *
   * @param syncs counts the log's synced batches
   * @param groups the {@linkplain #digestOf digest} of the groups that the admission speaks of, or
   *     0 if that is not known
   * @param swornMillis the wall clock's time at the last {@link #swear}, or 0 if that is not known
   */
  record Testimony(
      Incarnation incarnation, long syncs, Admission admission, long groups, long swornMillis) {
    public Testimony withSyncs(long newSyncs) {
      return new Testimony(incarnation, newSyncs, admission, groups, swornMillis);
    }

    /** Returns a number that is not 0, and that stands for those groups. */
    public static long digestOf(Set<Integer> groups) {
      return groups.stream()
              .sorted()
              .mapToLong(group -> group)
              .reduce(1, (sum, group) -> sum * 1_000_003 + group)
          | Long.MIN_VALUE;
    }
  }

  /** How far the node's groups have taken up the incarnation. */
  enum Admission {
    /** Version 0.1.0 swore the testimony. It noted neither admissions nor foundings. */
    UNKNOWN,
    /** Some group may still have a seat for another disk of the node. */
    PARTIAL,
    /** Every group has admitted the incarnation, so every other disk of the node is out of date. */
    COMPLETE
  }

  /** Returns nothing if the machine has been rebooted since the last {@link #swear}. */
  Optional<Testimony> testimony();

  /** Replaces the testimony. If the process dies meanwhile, the old or the new one remains. */
  void swear(Testimony testimony);

  /** Raises the count of syncs. */
  void advance(long syncs);
}
