package io.viewq.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.Zones;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Groups 0 and 1 are shared. The site "a" has 3 and 4, and "a-b", which came later, 5 and 6. */
class RestoredKeptZonesTest {
  private static final String ZONE = "a-b-dock";
  private static final Map<String, Integer> FIRST_GROUPS = Map.of("-", 0, "a", 3, "a-b", 5);

  private Topology map = withInnerSite(new Rehearsal("...", "aaa", 2, 2, 3).map.withLevel(4));

  @ParameterizedTest
  @CsvSource({"a-b, a", "a a-b, -", "a-b a, -"})
  void aZoneThatSitesLackGoesToTheGroupThatHadItBeforeThem(String reporters, String owner) {
    for (String site : reporters.split(" ", -1)) {
      map = NewSites.record(map, reportOf(site));
    }

    int group = FIRST_GROUPS.get(owner) + Zones.groupOf(ZONE, 2);
    assertThat(map.zones().groupOf(ZONE)).isEqualTo(group);
    assertThat(map.dataGroups().filter(it -> ZoneSets.wanted(map, it).owns(ZONE)))
        .containsExactly(group);
  }

  @Test
  void noReportGoesToADirectoryThatMayBeOfAnEarlierRelease() {
    assertThat(RestoredKeptZones.reportOn(map.withLevel(3), 3, "a", Set.of(ZONE))).isEmpty();
  }

  private MapChange.Ceded reportOf(String site) {
    return RestoredKeptZones.reportOn(map, FIRST_GROUPS.get(site), site, Set.of(ZONE))
        .orElseThrow();
  }

  private static Topology withInnerSite(Topology map) {
    Site outer = map.site("a").orElseThrow();
    return GroupNumbers.placing(map, 5, List.of(map.group(3), map.group(4)))
        .with(new Site("a-b", 5, 2, outer.ring(), 0, Map.of()));
  }
}
