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
  /**
   * On what terms a node was last told to keep a copy.
   *
   * @param directoryEra that of the directory which said so
   * @param untilDiscard whether only an operator's word can have ended it
   */
  public record Charge(long directoryEra, boolean untilDiscard) {
    /** That of a copy which no map has asked for since the node's start. */
    public static final Charge UNKNOWN = new Charge(0, /* untilDiscard= */ false);
  }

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

  /** Returns the terms on which the map asks for a copy of the group, if it does. */
  public Optional<Charge> chargeOf(int group) {
    return Optional.of(new Charge(map.directoryEra(), awaitsDiscard(group)))
        .filter(it -> it.untilDiscard() || isFed(group));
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
   * @param era that of the copy's last entry
   */
  public Optional<String> doubtAbout(int group, long era, Charge last) {
    if (!map.isPublished() || !map.hasGroup(group) || last.directoryEra() != map.directoryEra()) {
      return Optional.of("the directory has not released it, and may have forgotten it");
    } else if (awaitsDiscard(group)) {
      return Optional.of("a promotion cannot use it, and its old data has not been discarded");
    } else if (map.group(group).owesEra()) {
      return Optional.of("the group has lost its replicas, and has yet to be recovered");
    } else if (!last.untilDiscard() && era < map.group(group).assignment().lineup().era()) {
      return Optional.of("the group has been recovered since, and may lack some of it");
    }
    return Optional.empty();
  }
}
