package io.viewq.group.local;

import io.viewq.group.Assignment;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.log.GroupLog;
import io.viewq.group.log.LogOutline;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Where the group lives, as far as this replica knows from its log and from its host. Either may be
 * behind the other: a replica that slept through moves finds the group through its assignment.
 */
public final class GroupLocation {
  private record KnownPeers(
      Assignment assignment, @Nullable View stable, @Nullable View last, List<NodeId> nodes) {}

  private final NodeId self;
  private final GroupLog log;

  private Assignment assignment;
  private Optional<String> foundingAwaits = Optional.empty();
  private Optional<NodeId> backupHolder = Optional.empty();
  private long leastEra;
  private boolean isKnownFounded;
  private boolean isDismissed;
  private @Nullable KnownPeers known;

  GroupLocation(NodeId self, GroupLog log, Assignment assignment) {
    this.self = self;
    this.log = log;
    this.assignment = assignment;
  }

  public Assignment assignment() {
    return assignment;
  }

  public void assign(Assignment told) {
    assignment = assignment.merge(told);
  }

  /** See {@link io.viewq.group.replica.Replica#reassign}. */
  public void reassign(Assignment told) {
    assignment = told;
  }

  /** See {@link io.viewq.group.replica.Replica#setBackupHolder}. */
  public void setBackupHolder(Optional<NodeId> holder) {
    if (!holder.equals(backupHolder)) {
      backupHolder = holder;
      known = null;
    }
  }

  /** See {@link io.viewq.group.replica.Replica#requireEra}. */
  public void requireEra(long least) {
    leastEra = least;
  }

  public long leastEra() {
    return leastEra;
  }

  /** Whether a group with that log has yet to begin the era that the host requires. */
  public boolean owesEra(LogOutline outline) {
    View last = outline.lastView();
    return last != null && outline.holdsData() && last.lineup().era() < leastEra;
  }

  public void dismiss() {
    isDismissed = true;
  }

  /** Says what the host waits for before it takes empty logs for those of a new group. */
  public Optional<String> foundingAwaits() {
    return foundingAwaits;
  }

  public void deferFounding(Optional<String> forWhat) {
    foundingAwaits = forWhat;
  }

  public boolean isKnownFounded() {
    return isKnownFounded;
  }

  public void forbidFounding() {
    isKnownFounded = true;
  }

  /** Returns the newest lineup heard of, which may never become stable. */
  public Lineup latest() {
    return newestWith(log.lastView());
  }

  /** Returns the newest lineup that is known to be stable. */
  public Lineup stable() {
    return newestWith(log.stableView());
  }

  private Lineup newestWith(@Nullable View view) {
    return view == null ? assignment.lineup() : view.lineup().orNewer(assignment.lineup());
  }

  /** Returns all other nodes that may hold the group, in ascending order. */
  @SuppressWarnings("ReferenceEquality") // Equal ones only have the peers found again.
  public List<NodeId> peers() {
    if (known == null
        || known.assignment != assignment
        || known.stable != log.stableView()
        || known.last != log.lastView()) {
      known = new KnownPeers(assignment, log.stableView(), log.lastView(), findPeers());
    }
    return known.nodes;
  }

  private List<NodeId> findPeers() {
    Set<NodeId> nodes = new TreeSet<>(assignment.nodes());
    for (View view : log.outline().viewsFrom(log.stable())) {
      if (view.lineup().generation() >= assignment.lineup().generation()) {
        nodes.addAll(view.lineup().nodes());
      }
    }
    backupHolder.ifPresent(nodes::add);
    nodes.remove(self);
    return List.copyOf(nodes);
  }

  /**
   * Whether the group can never need this replica's log or promise again.
   *
   * <p>It takes the host's record, not just the view that released the replica. So whatever replica
   * the host starts here later knows that the old rosters are over, and helps none of them.
   *
   * <p>A record that is behind this log may not know that the node is wanted again. It catches up
   * even with a step that was cut, since another then takes that step's generation. The exception
   * is the last record of a node that is dismissed, but no group can want that one again.
   */
  public boolean hasLeft() {
    if (assignment.names(self) || backupHolder.equals(Optional.of(self))) {
      return false;
    }
    if (isDismissed) {
      return true;
    }
    View last = log.lastView();
    return last == null || assignment.lineup().generation() >= last.lineup().generation();
  }
}
