package io.viewq.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** Group 3 has given "a-1" to group 7, then "a-2" and "a-3" to group 8, which gave one to 9. */
class SplitLineageTest {
  private final Topology map =
      new Rehearsal("......", "aaabbb", 2, 2, 3)
          .map
          .with(split(3, 7, "a-1"))
          .with(split(3, 8, "a-2", "a-3"))
          .with(split(8, 9, "a-3"));

  @Test
  void aGroupsOwnStateComesFirst() {
    assertThat(sourceOf(7, Map.of(3, 0, 7, 1))).hasValue(7);
    assertThat(sourceOf(3, Map.of(3, 2))).hasValue(3);
  }

  @Test
  void aParentHasAChildsTasksOnlyUntilItHasMadeThatSplit() {
    assertThat(sourceOf(7, Map.of(3, 0))).hasValue(3);
    assertThat(sourceOf(7, Map.of(3, 1))).isEmpty();
    assertThat(sourceOf(8, Map.of(3, 1))).hasValue(3);
    assertThat(sourceOf(8, Map.of(3, 2))).isEmpty();
  }

  @Test
  void theNearestAncestorThatStillOwnsTheZonesIsTheSource() {
    assertThat(sourceOf(9, Map.of(3, 0, 8, 2))).hasValue(8);
    assertThat(sourceOf(9, Map.of(3, 1, 8, 3))).hasValue(3);
    assertThat(sourceOf(9, Map.of(3, 1))).hasValue(3);
    assertThat(sourceOf(9, Map.of(3, 2, 8, 3))).isEmpty();
  }

  @Test
  void neitherAChildNorASiblingStandsForAGroup() {
    assertThat(sourceOf(8, Map.of(7, 1, 9, 3))).isEmpty();
    assertThat(sourceOf(3, Map.of(4, 0, 7, 1))).isEmpty();
  }

  @Test
  void aNewEraIsAboveTheAncestorsAndFarAboveOneThatBeganAheadOfTheClock() {
    long date = 1_800_000_000;
    assertThat(EraGrant.leastAfterLoss(withParentIn(date - 5, 0), 9, date)).isEqualTo(date - 4);
    assertThat(EraGrant.leastAfterLoss(withParentIn(date - 5, 3_601), 9, date)).isEqualTo(date - 4);
    assertThat(EraGrant.leastAfterLoss(withParentIn(date + 5, 0), 9, date)).isEqualTo(date + 3_605);
    assertThat(EraGrant.leastAfterLoss(withParentIn(date - 5, date - 5), 9, date))
        .as("the clock has only just caught up")
        .isEqualTo(date + 3_595);
  }

  private Topology withParentIn(long era, long leastEra) {
    Placement plain = map.group(3).asFounded();
    List<Placement> groups = new ArrayList<>(Collections.nCopies(10, plain));
    Placement recovered =
        plain.recording(plain.assignment().lineup().recoveredIn(Epoch.firstOf(era, 0)));
    groups.set(
        3, new Placement(recovered.assignment(), plain.target(), true, null, List.of(), leastEra));
    return map.withGroups(groups);
  }

  private OptionalInt sourceOf(int group, Map<Integer, Integer> splitsByGroup) {
    return SplitLineage.of(map, group).sourceAmong(splitsByGroup);
  }

  private static GroupSplit split(int parent, int child, String... zones) {
    return new GroupSplit(
        child, parent, child, List.of(zones), 0, "a", GroupSplit.Stage.DECIDED, List.of());
  }
}
