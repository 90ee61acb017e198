package io.viewq.storage.log;

import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * Decides when the oldest segment may go. It looks only at what is synced, so a crash never finds
 * that a segment was dropped on the strength of a write that was lost.
 */
final class Trimmer {
  /** The most that is held in memory to be carried forward, by one group or by all at a time. */
  private static final long MAX_CARRIED_BYTES = 16 << 20;

  /** All groups together carry forward at most this part of a budget, so that trimming gains. */
  private static final int CARRIED_SHARE = 4;

  private final SegmentChain chain;
  private final Collection<GroupJournal> journals;
  private final LogLimits limits;
  private Set<Integer> withoutReprieve = Set.of();
  private boolean areAllPresent;

  /** The collection is a live view of all the log's groups. */
  Trimmer(SegmentChain chain, Collection<GroupJournal> journals, LogLimits limits) {
    this.chain = chain;
    this.journals = journals;
    this.limits = limits;
  }

  /**
   * When space is short, nothing is kept on the mere chance that a replica will miss it.
   *
   * @return whether entries went that a replica still wanted
   */
  boolean trim(boolean spaceShort) {
    long softBytes = spaceShort ? 0 : limits.softBytes();
    long hardBytes = spaceShort ? limits.softBytes() : limits.hardBytes();
    boolean trimmed = true;
    boolean tookWanted = false;
    while (trimmed && chain.sizeBytes() > softBytes) {
      boolean sparingWanted = chain.sizeBytes() <= hardBytes;
      boolean isWanted = !sparingWanted && isOldestWanted();
      trimmed = chain.oldestSealed().map(oldest -> tryToTrim(oldest, sparingWanted)).orElse(false);
      tookWanted |= trimmed && isWanted;
    }
    // A sync into blocks that are already written is quicker. See journal/decisions/log-reuse.md.
    if (areAllPresent && chain.needsFileToReuse()) {
      chain.oldestSealed().ifPresent(oldest -> tryToTrim(oldest, /* sparingWanted= */ true));
    }
    return tookWanted;
  }

  void setAllPresent(boolean allPresent) {
    areAllPresent = allPresent;
  }

  void forgoReprieveIn(Set<Integer> groups) {
    withoutReprieve = groups;
  }

  /** Whether a replica that is catching up, and is worth waiting for, needs the oldest segment. */
  boolean isOldestWanted() {
    return chain
        .oldestSealed()
        .filter(
            oldest ->
                journals.stream()
                    .anyMatch(
                        journal ->
                            journal.isWantedIn(oldest)
                                && !withoutReprieve.contains(journal.synced().group())))
        .isPresent();
  }

  private boolean tryToTrim(Segment oldest, boolean sparingWanted) {
    List<GroupJournal> pinning =
        journals.stream()
            .filter(journal -> journal.synced().needs(oldest, journal.keptIndex(sparingWanted)))
            .toList();
    if (!pinning.isEmpty()) {
      carryForwardIfSmall(pinning, sparingWanted);
      return false;
    }
    journals.forEach(journal -> journal.trim(oldest));
    chain.trimOldest();
    return true;
  }

  /** A group without a majority can save nothing, and its few last entries would pin the log. */
  private void carryForwardIfSmall(List<GroupJournal> pinning, boolean sparingWanted) {
    if (chain.sizeBytes() <= limits.softBytes()) {
      return; // Copying would take space that is short, or cost more than reuse saves.
    }
    long budgetBytes = sparingWanted ? limits.softBytes() : limits.hardBytes();
    long maxBytes = Math.min(MAX_CARRIED_BYTES, budgetBytes / CARRIED_SHARE / journals.size());
    if (pinning.stream()
        .allMatch(journal -> journal.synced().fits(journal.keptIndex(sparingWanted), maxBytes))) {
      // The next trim takes the next few groups.
      pinning.stream()
          .limit(MAX_CARRIED_BYTES / Math.max(1, maxBytes))
          .forEach(journal -> journal.carryForward(journal.keptIndex(sparingWanted)));
    } else if (!sparingWanted) {
      carryOneInParts(pinning);
    }
  }

  /** It succeeds only for a group that stands still, since its next entry ends the carrying. */
  private void carryOneInParts(List<GroupJournal> pinning) {
    long unsavedBytes =
        journals.stream()
            .mapToLong(it -> it.synced().sizeBytesFrom(it.keptIndex(/* sparingWanted= */ false)))
            .sum();
    // Or the copies would fill the log again by themselves, and be carried without end.
    if (2 * (unsavedBytes + limits.segmentBytes()) < chain.sizeBytes()) {
      pinning.stream()
          .limit(1)
          .forEach(
              journal ->
                  journal.carryForwardInParts(
                      journal.keptIndex(/* sparingWanted= */ false), limits.firstSegmentBytes()));
    }
  }
}
