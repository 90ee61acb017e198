package io.viewq.node.directory;

import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.state.access.RevocationSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Where a host learns the cluster's map, and reports what its groups have done. A node has a {@link
 * Directory}, and the simulator has its own. Any thread may call it.
 */
public interface MapSource {
  /** Returns the newest map that the node knows, which may not be on its disk yet. */
  Topology map();

  /** Returns the map that the node's configuration implies. */
  Topology firstMap();

  /** Whether the map has been compared with another node's since this one started. */
  boolean isInTouch();

  /** Whether the node must answer no client, since it runs what a recovered directory lacks. */
  default boolean isFenced() {
    return false;
  }

  /**
   * Whether a recovered directory may have yet to be reminded of something, by this node or by one
   * that it has not heard. It is as new as any {@link #map} that was read before.
   */
  default boolean mayBeIncomplete() {
    return false;
  }

  /** Tries once to get a report into the map, unless that is under way. */
  void report(MapChange.Report report);

  /** Returns what each node runs that answers within a few seconds. */
  CompletableFuture<List<MapChange.NodeProgram>> askPrograms();

  /** Returns the directory's answer, within a few seconds. */
  CompletableFuture<ProposalResult> propose(Proposal proposal);

  /** Asks the directory until it answers, and returns a ticket for {@link #isAnswered}. */
  long ask();

  /** Whether {@link #map} now has all that the directory had when the ticket was drawn. */
  boolean isAnswered(long ticket);

  /** Whether a call has shown that the group was founded, though no map here does. */
  boolean forbidsFounding(int group);

  /**
   * Says what this node waits for before it founds the group, on empty disks or from a backup, or
   * nothing if it may.
   *
   * @param followed the map that this node's replicas have been told
   * @param hasData whether the replica here holds anything, which before the founding is a backup
   */
  Optional<String> foundingAwaits(int group, Topology followed, boolean hasData);

  /** Returns from where groups copy the revocations, if the cluster has tokens. */
  default Optional<RevocationSource> revocations() {
    return Optional.empty();
  }

  /** Returns the {@link Proposal#token} of the last order to recover that group at this node. */
  default String recoveryTokenOf(int group) {
    return "";
  }

  /** Returns the application for a replica of the directory group that starts on this node. */
  Register seat(Register.Seat seat);

  /** Says that that replica has left, and runs the task once its store is no longer in use. */
  void unseat(Runnable then);
}
