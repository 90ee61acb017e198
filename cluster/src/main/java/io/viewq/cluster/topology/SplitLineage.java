package io.viewq.cluster.topology;

import io.viewq.state.zones.ZoneSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * The splits that have a bearing on one group's zones.
 *
 * @param line the group's ancestors, oldest first, and then the group
 */
public record SplitLineage(Topology map, List<Integer> line) {
  public static SplitLineage of(Topology map, int group) {
    List<Integer> line = new ArrayList<>(List.of(group));
    for (GroupSplit split : map.splits().reversed()) {
      if (split.child() == line.getFirst()) {
        line.addFirst(split.parent());
      }
    }
    return new SplitLineage(map, line);
  }

  /**
   * Says whose state has this group's tasks: its own, or else that of the nearest ancestor that had
   * yet to give them away. If neither is among the states, the tasks are missing.
   *
   * <p>The map cannot tell, since a copy, a backup or an old disk may be from before any split.
   *
   * @param splitsByGroup for each group of which there is a state, how many splits that state's own
   *     {@link ZoneSet} lists
   */
  public OptionalInt sourceAmong(Map<Integer, Integer> splitsByGroup) {
    if (splitsByGroup.containsKey(line.getLast())) {
      return OptionalInt.of(line.getLast());
    }
    // An ancestor's state lists the inherited splits in their order, as far as it has come.
    List<GroupSplit> inherited = inherited();
    for (int made = inherited.size() - 1; made >= 0; made--) {
      GroupSplit split = inherited.get(made);
      Integer listed = splitsByGroup.get(split.parent());
      if (isChildIn(split) && listed != null && listed <= made) {
        return OptionalInt.of(split.parent());
      }
    }
    return OptionalInt.empty();
  }

  /** Returns the group's own splits by hash, oldest first. */
  public List<GroupSplit> halvings() {
    return own().filter(split -> split.zones().isEmpty()).toList();
  }

  /** Returns the highest era that the group may be in. A child goes on in its parent's. */
  public long lastEra() {
    return line.stream().mapToLong(group -> map.group(group).era()).max().orElseThrow();
  }

  /**
   * Returns an era above those of all second owners that the group's zones have had, or 0. A {@link
   * Reseating} raises it too.
   */
  public long eraAboveSecondOwners() {
    return line.stream().mapToLong(group -> map.group(group).leastEra()).max().orElseThrow();
  }

  /** Returns its ancestors' splits up to the one that made it, oldest first. */
  List<GroupSplit> inherited() {
    return map.splits().stream().filter(this::isInherited).toList();
  }

  /** Returns those, and then its own that have been decided. */
  List<GroupSplit> decided() {
    return Stream.concat(inherited().stream(), own().filter(GroupSplit::isDecided)).toList();
  }

  /** Whether the group is on the side that took the split's zones. */
  boolean isChildIn(GroupSplit split) {
    return line.contains(split.child());
  }

  /** Returns all the group's zones, if it has only some that were moved by name. */
  public Optional<List<String>> namedZones() {
    return inherited().reversed().stream()
        .filter(split -> isChildIn(split) && !split.zones().isEmpty())
        .findFirst()
        .map(
            split ->
                split.zones().stream().filter(ZoneSets.wanted(map, line.getLast())::owns).toList());
  }

  private Stream<GroupSplit> own() {
    return map.splits().stream()
        .filter(split -> split.parent() == line.getLast() && !split.isCalledOff());
  }

  private boolean isInherited(GroupSplit split) {
    int parent = line.indexOf(split.parent());
    return parent >= 0 && parent < line.size() - 1 && split.child() <= line.get(parent + 1);
  }
}
