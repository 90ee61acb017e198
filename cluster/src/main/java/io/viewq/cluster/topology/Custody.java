package io.viewq.cluster.topology;

import io.viewq.group.NodeId;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;

/**
 * What one node must keep of the groups in which it has no seat, and the guard before it deletes
 * any of that.
 *
 * <p>Data goes only if its heir is known to hold it, or an operator has given it up by name. The
 * directory makes sure of that before it takes a node's duty away. So a node may delete what the
 * <em>same</em> directory has asked for and has then released, and must set aside all else.
 */
public final class Custody {
  private final Topology map;
  private final NodeId node;
  private final Set<Integer> fed;
  private final SortedSet<Integer> due;

  /** Takes a map that is on that node's disk. */
  public Custody(Topology map, NodeId node) {
    this.map = map;
    this.node = node;
    this.fed = Standbys.groupsKeptBy(map, node);
    this.due = Standbys.groupsDueAt(map, node);
    due.removeIf(group -> isMovingHere(group) || isOfNewSide(group, Long.MAX_VALUE));
  }

  /** Returns the groups of which the node is to begin a copy if it has none, in ascending order. */
  public SortedSet<Integer> dueCopies() {
    return due;
  }

  /**
   * Whether a copy of the group is kept up to date here, or would be if it were not moving here.
   */
  public boolean isFed(int group) {
    return fed.contains(group);
  }

  /** Whether whatever the node has of the group stays as it is until a discard. */
  public boolean awaitsDiscard(int group) {
    return Fences.siteKeeping(map, group).isPresent();
  }

  /** Whether a replica that leaves the group is to become a copy. */
  public boolean keepsLeaver(int group) {
    return isFed(group)
        || Fences.siteKeeping(map, group)
            .flatMap(site -> Standbys.of(map, site))
            .filter(standby -> standby.keepers().contains(node))
            .isPresent();
  }

  public boolean isMovingHere(int group) {
    return map.hasGroup(group) && map.group(group).assignment().names(node);
  }

  /** See {@link Fences#isOfNewSide}. */
  public boolean isOfNewSide(int group, long era) {
    return Fences.isOfNewSide(map, node, group, era);
  }

  /**
   * The guard. Says why a copy that the node has no use for may be the last, and so must be set
   * aside before it is deleted.
   *
   * @param authority the era of the directory that last asked for the copy, or 0 if that is unknown
   */
  public Optional<String> doubtAbout(int group, long authority) {
    if (!map.isPublished() || !map.hasGroup(group) || authority != map.directoryEra()) {
      return Optional.of("the directory has not released it, and may have forgotten it");
    } else if (awaitsDiscard(group)) {
      return Optional.of("a promotion cannot use it, and its old data has not been discarded");
    } else if (map.group(group).owesEra()) {
      return Optional.of("the group has lost its replicas, and has yet to be recovered");
    }
    return Optional.empty();
  }
}
