package io.viewq.group;

import java.util.List;

/**
 * Lets a new group begin with a state from elsewhere. Replicas that are started from its
 * checkpoint, with empty journals, found the group as usual. It has no log before that point, so a
 * replica that lacks the state is sent a snapshot.
 *
 * @param id the same for the same state, and for no other
 * @param era see {@link Epoch#era}; the group's first flush begins a later one
 * @param rank of two seeds of one era, the higher wins that flush
 */
public record Seed(long id, long era, long rank, long position, long timeMillis) {
  /** Returns where each of those replicas starts. */
  public Checkpoint checkpointFor(List<NodeId> replicas) {
    View view =
        new View(
            1,
            1,
            Epoch.within(era, rank, id),
            replicas.getFirst(),
            replicas.stream().sorted().toList(),
            Roster.vacant(replicas),
            View.Cause.RESTORED,
            "the group was restored from a backup",
            /* founded= */ false,
            0,
            0);
    return new Checkpoint(
        1, position, timeMillis, id, List.of(new Checkpoint.DeliveredView(view, position, id)));
  }
}
