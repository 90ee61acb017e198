package io.viewq.api.gather;

import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.ZoneTable;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What this node's newest map says of where zones are. It is a hint: see {@link MapCheck}. */
public interface NodeMap {
  ZoneTable table();

  /** Returns the groups that may have, or have had, zones with the prefix, in ascending order. */
  default List<Integer> groupsWithPrefix(ZonePrefix prefix) {
    return table().groupsWithPrefix(prefix);
  }

  /** Returns those of them that such zones have not all left. */
  default List<Integer> presentGroupsWithPrefix(ZonePrefix prefix) {
    return table().presentGroupsWithPrefix(prefix);
  }

  default boolean hasGroup(int group) {
    return table().hasGroup(group);
  }

  /** Returns the groups that have been split off that one, oldest first. */
  default List<Integer> childrenOf(int group) {
    return table().childrenOf(group);
  }

  /** Returns a number that tells this cluster from others, or 0 until the node has heard a map. */
  int clusterMark();

  /** Whether all nodes read a cursor that has a child's place in what it has inherited. */
  boolean allowsInheritedPlaces();

  /** Whether the cluster was created or restored with the group. */
  boolean isFirstGroup(int group);

  /** Returns an era above those of all second owners that the group's zones have had, or 0. */
  long eraAboveSecondOwnersOf(int group);

  /** Whether the site is being added, or was called off. */
  boolean plansSite(String site);

  /** Counts the site's zones that have stayed in groups outside it. */
  int keptOutside(String site);

  /** Returns the groups that may have kept zones of the site, and are not known to have served. */
  List<Integer> unfoundedKeepersOf(String site);

  /** Asks the directory. The result turns true once this map has all that the directory has now. */
  BooleanSupplier refresh();
}
