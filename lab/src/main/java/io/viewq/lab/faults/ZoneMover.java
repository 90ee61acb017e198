package io.viewq.lab.faults;

import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.local.Reshaper;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Moves zones or splits a group just before a fault, so that the fault strikes one of its steps.
 */
final class ZoneMover {
  /** About as long as the split of a small group takes. */
  private static final int MAX_LEAD_MILLIS = 1_200;

  /** Further groups would only load the machine. */
  private static final int MAX_SPLITS = 64;

  private final Reshaper reshaper;
  private final SplittableRandom dice;
  private final Consumer<String> announce;

  ZoneMover(Reshaper reshaper, SplittableRandom dice, Consumer<String> announce) {
    this.reshaper = reshaper;
    this.dice = dice;
    this.announce = announce;
  }

  void begin(List<String> zones) throws IOException, InterruptedException {
    Topology map = reshaper.map();
    // The directory would refuse a group that is moving, or that has only one named zone.
    List<String> movable =
        new ArrayList<>(
            zones.stream()
                .filter(zone -> map.group(map.zones().groupOf(zone)).movesLeft() == 0)
                .filter(
                    zone -> map.splits().stream().noneMatch(it -> it.zones().equals(List.of(zone))))
                .toList());
    if (movable.isEmpty() || map.splits().size() >= MAX_SPLITS) {
      return;
    }
    Collections.shuffle(movable, dice);
    try {
      if (dice.nextBoolean()) {
        List<String> chosen = movable.stream().limit(dice.nextInt(1, 4)).toList();
        reshaper.change(new MapChange.MoveZones(chosen, ""));
        announce.accept("move zones: " + String.join(" ", chosen));
      } else {
        int group = map.zones().groupOf(movable.getFirst());
        int earlier = SplitLineage.of(map, group).halvings().size();
        reshaper.change(new MapChange.Halve(group, earlier, dice.nextInt(1_000)));
        announce.accept("split: group " + group);
      }
    } catch (DirectoryClient.Refusal _) {
      return; // Nothing has changed, and the next round draws again.
    }
    Thread.sleep(dice.nextInt(MAX_LEAD_MILLIS));
  }
}
