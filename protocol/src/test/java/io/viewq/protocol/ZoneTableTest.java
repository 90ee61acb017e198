package io.viewq.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.ZoneTable.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneTableTest {
  private final ZoneTable table =
      new ZoneTable(
          4,
          Map.of("a", new Range(5, 2), "a-b", new Range(7, 2), "ab", new Range(9, 2)),
          Map.of("a-a", 11));

  @ParameterizedTest
  @CsvSource({"a,a", "a-,a", "a-x,a", "a-bc,a", "a-b,a-b", "a-b-c-d,a-b", "ab,ab", "ab-a,ab"})
  void aZoneBelongsToTheLongestSiteThatItsNameHasAloneOrBeforeADash(String zone, String site) {
    assertThat(table.siteOf(table.groupOf(zone))).contains(site);
  }

  @ParameterizedTest
  @CsvSource({"A-x", "abc", "a_x", "-a", "x-a", "-"})
  void anyOtherZoneIsWhereAClusterWithoutSitesHasIt(String zone) {
    assertThat(table.groupOf(zone)).isEqualTo(Zones.groupOf(zone, 4));
  }

  @Test
  void aNamedZoneOutranksItsSite() {
    assertThat(table.groupOf("a-a")).isEqualTo(11);
  }

  @Test
  void theDirectorysNumberIsLeftOut() {
    assertThat(table.groups()).containsExactly(0, 1, 2, 3, 5, 6, 7, 8, 9, 10, 11);
  }

  @Test
  void aPrefixWithinASiteNeedsNoOtherGroups() {
    assertThat(table.groupsWithPrefix(ZonePrefix.of("ab-"))).containsExactly(9, 10);
    assertThat(table.groupsWithPrefix(ZonePrefix.of("a-"))).containsExactly(5, 6, 7, 8, 11);
    assertThat(table.groupsWithPrefix(ZonePrefix.of("ab"))).containsExactly(0, 1, 2, 3, 9, 10);
  }

  @Test
  void noPrefixOfAZoneLeavesOutItsGroup() {
    List<String> zones = new ArrayList<>(List.of(""));
    for (int i = 0; zones.get(i).length() < 6; i++) {
      for (String next : List.of("a", "b", "-")) {
        zones.add(zones.get(i) + next);
      }
    }

    for (String zone : zones) {
      for (int length = 0; length <= zone.length(); length++) {
        assertThat(table.groupsWithPrefix(ZonePrefix.of(zone.substring(0, length))))
            .as("%s, %s", zone, length)
            .contains(table.groupOf(zone));
      }
    }
  }
}
