package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.cluster.Sites;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A group is split while C is down, and then moves to another site. Its child stays. */
final class DepartedParentScenariosTest extends SplitStory {
  private static final String SITE = "new";

  DepartedParentScenariosTest() {
    super(Sites.FIRST_IS_ADDED);
  }

  @Test
  void aReplicaThatMissedTheSplitPassesItsVoteOnAsItLeaves() {
    move("", zone, "neighbour");
    story.runUntil("the parent serves", () -> story.sites().map().showsFounded(CHILD));
    story.sites().addSite();
    story.runUntil("the site opens", story.sites()::isSiteOpen);
    awaitWhole();
    int grandchild = story.sites().map().groups().size();
    story.crash(C);
    forceMove(grandchild, zone);
    enqueue(A, "x");
    move(SITE, "neighbour");
    story.runUntil("the parent has left C", () -> !story.sites().of(CHILD).names(C));

    story.wipe(B);
    story.runFor(Duration.ofSeconds(3));
    story.start(B, C);

    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }
}
