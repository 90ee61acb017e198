package io.viewq.group.local;

import io.viewq.group.KnownFault;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps two releases from both answering, where the older one may compute other results ({@link
 * KnownFault#IN_OLDER_PEERS}). A release answers only while its own replicas are a majority.
 *
 * <p>The older release knows no such rule. So once it lacks a majority its replicas are
 * <i>barred</i>: nobody follows them, orders their messages or sends them the log, and their nodes
 * then relay all requests. They still help to admit an upgraded replica that has lost its vote.
 */
public final class OlderReplicas {
  private final GroupLocation location;
  private final SuspectedNodes suspicions;
  private volatile Predicate<NodeId> runsOlderRelease = _ -> false;
  private volatile boolean isFaultKnown;

  OlderReplicas(GroupLocation location, SuspectedNodes suspicions) {
    this.location = location;
    this.suspicions = suspicions;
  }

  public void setReleaseCheck(Predicate<NodeId> runsOlderRelease) {
    this.runsOlderRelease = runsOlderRelease;
  }

  /** Says that this replica or another has seen a sign of the fault. */
  public void noteFault() {
    isFaultKnown = true;
  }

  /** Whether that node may compute other results than this one. For any thread. */
  public boolean mayDiffer(NodeId node) {
    return isFaultKnown && runsOlderRelease.test(node);
  }

  /** Whether they keep this release from a majority of that roster. For any thread. */
  public boolean mayOutvote(List<NodeId> roster) {
    return isFaultKnown && areHalfOf(roster);
  }

  /** The same, whether or not they may differ. */
  public boolean areHalfOf(List<NodeId> roster) {
    return 2 * roster.stream().filter(runsOlderRelease).count() >= roster.size();
  }

  public boolean isBarred(NodeId node) {
    return mayDiffer(node) && !isMajorityInContact(runsOlderRelease);
  }

  /** Returns the barred replicas that are running, and whose upgrade may end a wait. */
  public List<NodeId> barredInContact() {
    return location.latest().replicas().stream()
        .filter(node -> isBarred(node) && suspicions.isInContact(node))
        .sorted()
        .toList();
  }

  /** Whether the message must be dropped. */
  public boolean refuses(NodeId from, Message message) {
    return isBarred(from)
        && switch (message) {
          case Message.Attestation _, Message.Chunk _, Message.ChunkRequest _ -> false;
          case Message.Wedge _, Message.Append _, Message.Submit _, Message.BarrierRequest _ ->
              true;
          default -> !isMajorityInContact(runsOlderRelease.negate());
        };
  }

  private boolean isMajorityInContact(Predicate<NodeId> counts) {
    Lineup lineup = location.latest();
    return lineup.replicas().stream().filter(counts).filter(suspicions::isInContact).count()
        >= lineup.majority();
  }
}
