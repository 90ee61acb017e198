package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.simulator.cluster.Sites;
import org.junit.jupiter.api.Test;

final class SplitWithoutRoomScenariosTest extends SplitStory {
  SplitWithoutRoomScenariosTest() {
    super(Sites.ONLY_SHARED);
    enqueue(A, "x");
    story.node(C).allowCopies(false);
  }

  @Test
  void itGoesOnIfThereIsRoomAgainInTime() {
    move("", zone);
    story.runFor(ofSeconds(110));

    story.node(C).allowCopies(true);

    story.runUntil("the child serves", () -> story.sites().map().showsFounded(CHILD));
    awaitWhole();
    assertThat(forkers()).hasSameElementsAs(REPLICAS);
  }

  @Test
  void aDecidedSplitWhoseCopiesWereLostTakesThemFromTheReserve() {
    story.node(C).allowCopies(true);
    splitUpTo(Step.DECIDED);
    story.crash(A, B, C);
    REPLICAS.forEach(node -> story.node(node).allowCopiesOnlyInReserve());
    story.start(A, B, C);

    story.runFor(ofSeconds(50));
    assertThat(forkers()).as("while a majority with room might yet turn up").isEmpty();
    story.runFor(ofSeconds(20));
    assertThat(story.sites().map().showsFounded(CHILD)).isTrue();

    awaitWhole();
    story.await(robot.claim(A));
    assertThat(lastWriter()).isEqualTo(CHILD);
  }

  @Test
  void otherwiseItIsCalledOffAndTheGroupCanBeSplitInAnotherWay() {
    move("", "office");
    story.runFor(ofSeconds(125));
    assertThat(story.sites().map().splitsUnderWay()).isEmpty();
    assertThat(forkers()).isEmpty();

    story.node(C).allowCopies(true);
    move("", zone);
    story.runUntil("the child serves", () -> story.sites().map().showsFounded(CHILD));
    awaitWhole();

    story.await(robot.claim(A));
    assertThat(lastWriter()).isEqualTo(CHILD);
    assertThat(story.sites().map().zones().groupOf("office")).isZero();
  }
}
