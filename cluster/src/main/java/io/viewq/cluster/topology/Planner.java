package io.viewq.cluster.topology;

import static java.util.Comparator.comparingInt;

import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each group a window of a {@link NodeRing}: evenly, and as near as can be to where it is.
 */
final class Planner {
  /** A window that a group could have, and how much of the group is there already. */
  private record Fit(int group, int place, int closeness) {}

  private static final int HOMELESS = -1;

  private final List<Placement> groups;
  private final List<List<NodeId>> windows;
  private final Map<NodeId, List<Integer>> placesByNode = new HashMap<>();
  private final Quotas quotas;
  private final int counted;

  /** Plans for the groups, of which the last may be the directory. That is too small to count. */
  Planner(NodeRing ring, List<Placement> groups, boolean endsWithDirectory) {
    this.groups = groups;
    this.counted = groups.size() - (endsWithDirectory ? 1 : 0);
    this.windows = ring.windows();
    for (int place = 0; place < windows.size(); place++) {
      for (NodeId node : windows.get(place)) {
        placesByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(place);
      }
    }
    quotas = new Quotas(windows);
    List<NodeId> names = ring.names();
    for (int group = 0; group < counted; group++) {
      int home = names.indexOf(groups.get(group).target().getFirst());
      int closest = closestPlace(group);
      // A group whose sequencer was chosen by load still lies in its former home's window.
      boolean fillsWindow = windows.get(closest).containsAll(groups.get(group).target());
      quotas.add(home < 0 || fillsWindow ? closest : home, 1);
    }
    quotas.level();
  }

  /**
   * Places new groups at even distances around the ring, and then the directory if it is wanted.
   */
  static List<Placement> found(NodeRing ring, int groups, boolean endsWithDirectory) {
    int places = ring.nodes().size();
    int[] homes = IntStream.range(0, groups).map(group -> group * places / groups).toArray();
    return targets(ring.windows(), homes, 0).stream()
        .limit(groups + (endsWithDirectory ? 1L : 0))
        .map(Placement::at)
        .toList();
  }

  long unevenness() {
    return quotas.unevenness();
  }

  /** Returns the groups with their new targets. */
  List<Placement> plan() {
    List<List<NodeId>> targets = targets(windows, homes(), closestPlace(groups.size() - 1));
    return IntStream.range(0, groups.size())
        .mapToObj(group -> groups.get(group).towards(targets.get(group)))
        .toList();
  }

  /** Fills the quotas, with the best fits first. */
  private int[] homes() {
    int[] room = IntStream.range(0, windows.size()).map(quotas::at).toArray();
    int[] homes = new int[counted];
    Arrays.fill(homes, HOMELESS);
    List<Fit> fits =
        IntStream.range(0, homes.length)
            .boxed()
            .flatMap(this::fitsOf)
            .sorted(comparingInt(Fit::closeness).reversed())
            .toList();
    for (Fit fit : fits) {
      if (homes[fit.group()] == HOMELESS && room[fit.place()] > 0) {
        homes[fit.group()] = fit.place();
        room[fit.place()]--;
      }
    }
    for (int group = 0, place = 0; group < homes.length; group++) {
      if (homes[group] == HOMELESS) {
        while (room[place] == 0) {
          place++;
        }
        homes[group] = place;
        room[place]--;
      }
    }
    return homes;
  }

  private int closestPlace(int group) {
    return fitsOf(group).max(comparingInt(Fit::closeness)).map(Fit::place).orElse(0);
  }

  /** A group that keeps its home changes nothing, so a plan is never disturbed without need. */
  private Stream<Fit> fitsOf(int group) {
    Placement placement = groups.get(group);
    return placement.target().stream()
        .flatMap(node -> placesByNode.getOrDefault(node, List.of()).stream())
        .distinct()
        .map(
            place -> {
              List<NodeId> window = windows.get(place);
              int shared = (int) window.stream().filter(placement.target()::contains).count();
              boolean isHome = window.getFirst().equals(placement.target().getFirst());
              return new Fit(group, place, 2 * shared + (isHome ? 1 : 0));
            });
  }

  private static List<List<NodeId>> targets(
      List<List<NodeId>> windows, int[] homes, int directoryHome) {
    int[] placed = new int[windows.size()];
    List<List<NodeId>> targets = new ArrayList<>();
    for (int home : homes) {
      targets.add(ranked(windows.get(home), placed[home]++));
    }
    targets.add(ranked(windows.get(directoryHome), placed[directoryHome]));
    return targets;
  }

  /**
   * The groups of one home go through the permutations of the other replicas, with the second place
   * changing fastest. When the home dies, each of those inherits an equal share.
   */
  private static List<NodeId> ranked(List<NodeId> window, int permutation) {
    List<NodeId> unranked = new ArrayList<>(window);
    List<NodeId> ranked = new ArrayList<>(List.of(unranked.removeFirst()));
    for (int left = unranked.size(), rest = permutation; left > 0; rest /= left--) {
      ranked.add(unranked.remove(rest % left));
    }
    return ranked;
  }
}
