package io.viewq.group.replica;

import io.viewq.group.flush.Flush;
import io.viewq.group.flush.Participant;
import io.viewq.group.local.Leader;
import io.viewq.group.member.Follower;
import io.viewq.group.sequencer.Sequencer;
import org.jspecify.annotations.Nullable;

/**
 * What a replica is doing about the newest epoch that it has promised.
 *
 * <pre>
 * any phase             an append of that epoch or a newer one   Following
 * any phase             a wedge of a newer epoch                 Wedged
 * any phase             it has no sequencer, nor has a majority  Flushing
 * Following             a handover                               Flushing
 * Sequencing            it needs a cold start                    Flushing
 * Flushing              the cut is made                          Sequencing
 * Flushing, Sequencing  superseded, or without a majority        Unattached
 * any phase             the group has moved away from this node  Departed
 * </pre>
 *
 * A phase is dropped whole when the promise rises, so nothing that it had under way can acknowledge
 * an older epoch afterwards.
 */
sealed interface Phase {
  /** It has just started, or has given up its own epoch. */
  record Unattached(String why) implements Phase {}

  /** It has promised another replica's flush. */
  record Wedged(Participant participant) implements Phase {}

  /** It is the candidate. */
  record Flushing(Flush flush) implements Phase {}

  /** It copies the sequencer's log. */
  record Following(Follower follower) implements Phase {}

  /** It is the sequencer. */
  record Sequencing(Sequencer sequencer) implements Phase {}

  /** It has left the group, and does nothing more. */
  record Departed() implements Phase {}

  /** Returns the other replica whose epoch this is, if any. */
  default @Nullable Leader leader() {
    return switch (this) {
      case Following(Follower follower) -> follower.leader();
      case Wedged(Participant participant) -> participant.leader();
      case Unattached _, Flushing _, Sequencing _, Departed _ -> null;
    };
  }

  /** Says why the replica has no sequencer; null while it has one, or expects one. */
  default @Nullable String loss() {
    Leader leader = leader();
    if (leader != null) {
      return leader.loss();
    }
    return this instanceof Unattached(String why) ? why : null;
  }
}
