package io.viewq.lab.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.local.Inspector.View;
import io.viewq.admin.local.Inspector.ViewChange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ViewHistoryTest {
  private static final List<String> ALL = List.of("n1", "n2", "n3");
  private static final View FIRST = new View(1, ALL, "n1", "founded");

  private final ViewHistory history =
      new ViewHistory(
          Map.of(0, FIRST, 1, FIRST, 2, FIRST),
          Map.of(
              0,
              List.of(view(2, ALL, "n2", "failover"), view(3, ALL, "n1", "handover")),
              1,
              List.of(
                  view(2, ALL, "n2", "failover"),
                  view(3, ALL, "n3", "failover"),
                  view(4, List.of("n1", "n3"), "n3", "removed"))));

  @Test
  void takeoversAreSummedOverGroupsAndChargedToWhoeverLed() {
    assertThat(history.takeoversExceptFrom(Set.of())).isEqualTo(3);
    assertThat(history.takeoversExceptFrom(Set.of("n1"))).isEqualTo(1);
  }

  @Test
  void aRemovalIsAViewChangeButNoChangeOfSequencer() {
    assertThat(history.mostViewChangesInAGroup()).isEqualTo(3);
    assertThat(history.mostChangesOfSequencerInAGroup()).isEqualTo(2);
    assertThat(history.membersRemovedExcept(Set.of("n1"))).isEqualTo(1);
    assertThat(history.membersRemovedExcept(Set.of("n2"))).isZero();
  }

  @Test
  void theNextHistoryBeginsWhereThisOneEnds() {
    assertThat(history.after().values()).extracting(View::id).containsExactly(3L, 4L, 1L);
  }

  private static ViewChange view(long id, List<String> members, String sequencer, String cause) {
    return new ViewChange(id, id, members, sequencer, cause, "");
  }
}
