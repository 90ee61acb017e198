package io.viewq.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.backup.BackupPoint;
import io.viewq.cluster.config.PastSplit;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Group 0 is split into 2, and later into 4. In between, 2 is split into 3. */
class GroupWalkTest {
  private static final List<GroupSplit> SPLITS = List.of(split(0, 2), split(2, 3), split(0, 4));
  private static final List<Integer> GROUPS = List.of(0, 2, 3, 4);

  /**
   * Each state is how many splits that group's copy lists, with an "s" if it is a standby's older
   * one, or a dash if the group is out of reach.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "all splits come after the parent was frozen,  false, 0 2 2 2,   0,       ''",
    "one split comes before,                       false, 1 1 2 2,   0 2,     ''",
    "and the child's own,                          false, 1 2 2 2,   0 2 3,   ''",
    "a split is stuck below a later one,           false, 2 1 2 2,   0 2 4,   ''",
    "all come before,                              false, 2 2 2 2,   0 2 3 4, ''",
    "the ancestors are lost,                       true,  - - 2 2,   3 4,     0 2",
    "a child is lost,                              true,  2 - 2 2,   0 3 4,   2",
    "a child that has yet to report is lost,       false, 2 2 2 -,   0 2 3,   4",
    "parent and child are lost in the split,       false, - 2 2 -,   2 3,     0 4",
    "the parent's standby has missed the splits,   true,  0s 2 2 2,  0 2 3 4, ''",
    "and its children are lost too,                true,  0s - - -,  0,       ''",
    "and only a grandchild lives,                  true,  0s - 2 -,  0 3,     ''",
    "it has missed only the split of a lost child, true,  1s - - -,  0,       2 3",
    "a recovered parent has lost the splits,       true,  0 2 2 2,   0 2 3 4, ''",
    "and stands for no child that has served,      true,  0 2 2 -,   0 2 3,   4"
  })
  void everyGroupIsInSomeCopyOrIsNamedAsAbsent(
      String history, boolean hadServed, String states, String copied, String absent)
      throws Exception {
    Contents contents = walk(SPLITS, hadServed, states).copyFrom(List.of(0));

    assertThat(contents.groups()).map(BackupPoint::group).isEqualTo(numbers(copied));
    assertThat(contents.absent()).isEqualTo(numbers(absent));
    assertThat(contents.splits())
        .map(PastSplit::child)
        .isEqualTo(GROUPS.subList(1, contents.numbers().size()));
    assertThat(contents.missingNumbers()).isEmpty();
  }

  @Test
  void anOlderCopyGivesItsDateOnlyToTheChildrenThatAreLost() throws Exception {
    GroupWalk walk = walk(SPLITS, /* hadServed= */ true, "0s - 2 -");

    assertThat(walk.copyFrom(List.of(0)).splits()).hasSize(3);
    assertThat(walk.sources()).isEqualTo(Map.of(0, 0, 2, 0, 3, 3, 4, 0));
  }

  @Test
  void aBackupWithAGapThatNoSplitFillsIsNeverKept() {
    assertThatThrownBy(
            () -> walk(List.of(split(0, 2), split(0, 4)), true, "2 1 - 2").copyFrom(List.of(0)))
        .hasMessageContaining("no backup was written");
  }

  private static GroupWalk walk(List<GroupSplit> splits, boolean hadServed, String states)
      throws Exception {
    List<NodeId> nodes = List.of(new NodeId(1));
    Placement placement = new Placement(Assignment.founding(nodes), nodes, hadServed);
    Topology map =
        new Topology(
            9,
            List.of(),
            1,
            List.of(),
            nodes,
            Collections.nCopies(5, placement),
            0,
            List.of(),
            List.of(),
            splits,
            List.of(),
            3);
    return new GroupWalk(new Copies(map, List.of(states.split(" ", -1))));
  }

  private record Copies(Topology map, List<String> states) implements GroupWalk.Cluster {
    @Override
    public Topology mapShowing(Collection<BackupPoint> copies) {
      return map;
    }

    @Override
    public Optional<BackupPoint> copy(int group, Topology asked) {
      return Optional.of(states.get(GROUPS.indexOf(group)))
          .filter(state -> !state.equals("-"))
          .map(state -> new BackupPoint(group, 1, 1, 1, 1, 0, state.charAt(0) - '0', 0));
    }

    @Override
    public boolean isOlder(int group) {
      return states.get(GROUPS.indexOf(group)).endsWith("s");
    }
  }

  private static List<Integer> numbers(String text) {
    return Stream.of(text.split(" ", -1))
        .filter(it -> !it.isEmpty())
        .map(Integer::valueOf)
        .toList();
  }

  private static GroupSplit split(int parent, int child) {
    return new GroupSplit(
        child, parent, child, List.of(), child, "", GroupSplit.Stage.DECIDED, List.of());
  }
}
