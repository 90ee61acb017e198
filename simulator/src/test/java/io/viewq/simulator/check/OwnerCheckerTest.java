package io.viewq.simulator.check;

import static io.viewq.simulator.check.Forgery.A;
import static io.viewq.simulator.check.Forgery.B;

import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZoneChoice;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observation.Owns;
import io.viewq.simulator.observe.Observation.Wrote;
import io.viewq.simulator.observe.ReplicaId;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class OwnerCheckerTest {
  private static final ReplicaId HEIR = new ReplicaId(new NodeId(4), 2);
  private static final ReplicaId CHILD = new ReplicaId(A.node(), 3);
  private static final ZoneSet YARD = new ZoneSet("yard", 0, 1, Set.of(), Map.of());
  private static final ZoneSet ALL_BUT_YARD =
      new ZoneSet("", 0, 1, Set.of(), Map.of("yard", new ZoneHandover(3, ZoneHandover.State.MADE)));

  private final Forgery run = new Forgery(history -> new OwnerChecker(history, List.of("yard")));

  @BeforeEach
  void begin() {
    run.see(new Owns(A, 0, ZoneSet.ALL));
  }

  @Test
  void theOldOwnerLetsGoFirst() {
    run.assertBreaks("two owners", () -> run.see(new Owns(HEIR, 0, YARD)));
  }

  @Test
  void someGroupTakesOver() {
    run.see(new Owns(A, 5, ALL_BUT_YARD));
    run.assertBreaks("no owner", run::finish);
  }

  @Test
  void replicasAgreeAtEachPosition() {
    run.see(new Owns(A, 5, ALL_BUT_YARD));
    run.assertBreaks("different zones", () -> run.see(new Owns(B, 4, ALL_BUT_YARD)));
  }

  @Test
  void aZoneWithStateStays() {
    run.see(new Wrote(A, "yard-a", 1));
    run.assertBreaks("zone with state", () -> run.see(new Owns(A, 5, ALL_BUT_YARD)));
  }

  @Test
  void onlyOneGroupWritesToAZone() {
    run.see(new Wrote(A, "yard-a", 1));
    run.assertBreaks("two groups wrote", () -> run.see(new Wrote(HEIR, "yard-a", 1)));
  }

  @Test
  void aSplitPassesAZoneWithStateToTheChild() {
    splitYardOffAt(1);
    run.see(new Owns(CHILD, 1, sideOf(/* isChild= */ true)));
    run.see(new Wrote(CHILD, "yard", 2));
    run.finish();

    run.assertBreaks("did not own", () -> run.see(new Wrote(A, "yard", 2)));
  }

  @Test
  void aChildTakesAllThatItsParentGivesUp() {
    splitYardOffAt(1);
    run.assertBreaks(
        "lost or doubled", () -> run.see(new Owns(CHILD, 1, sideOf(/* isChild= */ false))));
  }

  @Test
  void aChildBeginsAtItsSplit() {
    splitYardOffAt(1);
    run.assertBreaks(
        "began elsewhere", () -> run.see(new Owns(CHILD, 2, sideOf(/* isChild= */ true))));
  }

  private void splitYardOffAt(long position) {
    run.see(new Wrote(A, "yard", position));
    run.see(new Forked(A, CHILD.group(), new Checkpoint(1, position, 0, 0, List.of())));
    run.see(new Owns(A, position, sideOf(/* isChild= */ false)));
  }

  private static ZoneSet sideOf(boolean isChild) {
    return ZoneSet.ALL.with(new ZoneSplit(3, new ZoneChoice(List.of("yard"), 0), isChild, 0));
  }
}
