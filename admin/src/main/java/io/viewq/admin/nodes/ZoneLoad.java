package io.viewq.admin.nodes;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.viewq.admin.connect.Reached;
import java.util.Collections;
import java.util.List;

/** A zone that is being written to, as the sequencer of its group reports it. */
public record ZoneLoad(String zone, int group, long writesPerSecond) {
  /** From this many writes a second, a zone's bursts hold up the others of its group. */
  private static final long BUSY = 1_000;

  /** With less than this in all, those others gain too little from a split. */
  private static final long NEGLIGIBLE = 100;

  /** The body of {@code GET /v1/node/zones}. */
  record Page(List<ZoneLoad> zones) {}

  /** A zone that should get a group of its own, and the load of the others in its present one. */
  public record Crowded(String zone, int group, long writesPerSecond, long othersWritesPerSecond) {}

  /** Asks all nodes at once. It leaves out the zones of those that do not answer. */
  public static List<ZoneLoad> allIn(Reached cluster) {
    try (Nodes nodes = Nodes.of(cluster)) {
      return nodes.askEach("/v1/node/zones", Page.class).stream()
          .flatMap(page -> page.zones().stream())
          .toList();
    }
  }

  /** Returns at most one zone of each group, the busiest first. */
  public static List<Crowded> crowdedAmong(List<ZoneLoad> loads) {
    return loads.stream().collect(groupingBy(ZoneLoad::group)).values().stream()
        .map(ZoneLoad::busiestOf)
        .filter(it -> it.writesPerSecond() >= BUSY && it.othersWritesPerSecond() >= NEGLIGIBLE)
        .sorted(comparingLong(Crowded::writesPerSecond).reversed())
        .toList();
  }

  private static Crowded busiestOf(List<ZoneLoad> group) {
    ZoneLoad busiest = Collections.max(group, comparingLong(ZoneLoad::writesPerSecond));
    long others =
        group.stream()
            .filter(it -> !it.zone.equals(busiest.zone))
            .mapToLong(ZoneLoad::writesPerSecond)
            .sum();
    return new Crowded(busiest.zone, busiest.group, busiest.writesPerSecond, others);
  }
}
