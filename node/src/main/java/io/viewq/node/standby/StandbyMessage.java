package io.viewq.node.standby;

import io.viewq.group.Checkpoint;
import io.viewq.group.copy.CopySource.Goal;
import io.viewq.group.log.Mark;
import io.viewq.group.message.Message.Attestation;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What is said on a standby link. The end that has dialled asks, and the other answers. */
sealed interface StandbyMessage {
  /** Asks for the stable entries after a mark, until they reach that size. */
  record Pull(int group, Mark after, int maxBytes) implements StandbyMessage {}

  /** Answers a {@link Pull}, perhaps with no entries. */
  record Entries(
      List<byte[]> entries, Optional<Goal> goal, Optional<Attestation> digests, boolean isSequencer)
      implements StandbyMessage {}

  /** From this level on, a {@link Gone} has a size, and a source may answer {@link Withheld}. */
  int SIZES_LEVEL = 4;

  /**
   * Answers a {@link Pull} that only a snapshot can, which this source would give.
   *
   * @param storedBytes about what it takes on a disk, or 0 if that is not known
   */
  record Gone(long storedBytes) implements StandbyMessage {}

  /** Takes the place of {@link Gone} while the source has no room to hold a snapshot. */
  record Withheld() implements StandbyMessage {}

  /**
   * Asks for a snapshot's chunks from one on, until they reach that size. The first request with a
   * new {@code transfer} has the snapshot taken.
   */
  record PullChunks(int group, long transfer, long firstChunk, int maxBytes)
      implements StandbyMessage {}

  /**
   * Answers a {@link PullChunks}.
   *
   * @param snapshot its checkpoint, if the first chunk was asked for
   * @param goal what the source could say when it took the snapshot
   */
  record Chunks(
      Optional<Checkpoint> snapshot, Optional<Goal> goal, List<byte[]> chunks, boolean isLast)
      implements StandbyMessage {}

  /** Tells a replica after which index the standby needs each group's entries; 0 if none yet. */
  record Needs(String site, Map<Integer, Long> indexes) implements StandbyMessage {}

  /** Asks another keeper of that site's copies how it stands. */
  record Survey(String site) implements StandbyMessage {}

  /**
   * Answers a {@link Survey}.
   *
   * @param isPulling whether it pulls from the site
   * @param hindered how many of the groups it could not pull, or {@link #UNFIT} if it abstains
   * @param copies by group, those that it can be a source of
   */
  record Standing(boolean isPulling, int hindered, Map<Integer, Held> copies)
      implements StandbyMessage {
    static final int UNFIT = Integer.MAX_VALUE;
  }

  /** What one copy has. */
  record Held(Mark end, Optional<Goal> goal, Optional<Attestation> digests) {}

  /** The answer of one that has nothing to give or to say. */
  record Nothing() implements StandbyMessage {}

  /** Stands for an answer that did not come. It is never sent. */
  record Unanswered() implements StandbyMessage {}
}
