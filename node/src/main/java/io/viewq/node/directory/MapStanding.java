package io.viewq.node.directory;

import io.viewq.cluster.topology.Adoption;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.NodeNumbers;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;

/** What a node does about the directory's map, which a recovery may have made without its own. */
enum MapStanding {
  /** It goes by that map, which has all that the node runs. */
  FOLLOWS,
  /** It serves by its own, which the directory is about to adopt. No zone has a second owner. */
  AWAITS_ADOPTION,
  /** It answers no client, until its own map is adopted or its data discarded. */
  FENCED;

  static MapStanding of(NodeId self, Topology own, Topology newest) {
    if (!own.isPublished()) {
      return FOLLOWS;
    }
    Adoption adoption = new Adoption(newest, own);
    if (accountsFor(newest, self, own)
        && !adoption.unknown().concern(self)
        && !adoption.bringsBackAPromotion()
        && newest.level() >= own.level()) {
      return FOLLOWS;
    }
    boolean mayServe =
        adoption.isUncontested()
            && accountsFor(adoption.adopted(), self, own)
            && own.groupsOf(self).stream()
                .filter(group -> group != own.directory())
                .noneMatch(adoption::isRecoveredSince);
    return mayServe ? AWAITS_ADOPTION : FENCED;
  }

  /**
   * Whether the map lists the node, or has removed it. After a recovery, what it has removed may be
   * another node of that name, and this one's data the only copy.
   */
  private static boolean accountsFor(Topology map, NodeId self, Topology own) {
    boolean wasLeaving = own.find(self).filter(me -> me.state() != Member.State.LEAVING).isEmpty();
    return map.lists(self, own)
        || (NodeNumbers.isRemoved(map, self)
            && (wasLeaving || map.directoryEra() == own.directoryEra()));
  }
}
