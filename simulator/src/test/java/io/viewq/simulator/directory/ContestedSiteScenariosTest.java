package io.viewq.simulator.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.DirectoryStory.OldCopies;
import io.viewq.simulator.directory.SingleOwnerChecker.Written;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site on machines 4 to 6 is forgotten, and a recovered group serves its zones. */
final class ContestedSiteScenariosTest {
  private final DirectoryStory story =
      new DirectoryStory(
          new World(1, Trace.Printing.NONE), 3, List.of(DirectoryStory.FIRST_SITE), 3);
  private final Operator operator = story.operator;
  private Written forgotten;

  @BeforeEach
  void forgetTheSite() {
    OldCopies old = story.copy();
    addWest();
    story.machines.runFor(15_000);
    forgotten = lastTaskOfWest();
    story.forget(old, Set.of());
    story.recoverGroups();
  }

  @Test
  void noReplicaOfItAnswersUntilTheSecondOwnerHasYielded() {
    story.reunite();
    Written second = lastTaskOfWest();
    List<Node> secondOwners = story.machines.installed().subList(0, 3);

    secondOwners.forEach(machine -> machine.setApplyBlocked(true));
    operator.adopt(operator.forgotten().values().iterator().next().histories().getFirst());

    // The second owner moves to the adopted nodes, where it can still answer and then yield.
    for (int tries = 0; tries < 30; tries++) {
      assertThat(!story.answersAbout(forgotten).contains(true) || story.owners.isSetAside(second))
          .isTrue();
    }
    secondOwners.forEach(machine -> machine.setApplyBlocked(false));
    story.finish();
    assertThat(story.isServed(forgotten)).isTrue();
  }

  /** While a node is linked, its name is refused to any other process anyway. */
  @Test
  void itStandsInForNoNamesakeThatIsDown() {
    addWest();
    List<Node> namesakes = story.machines.installed().subList(6, 9);
    namesakes.forEach(Node::crash);

    story.reunite();

    namesakes.forEach(Node::start);
    operator.discard(List.copyOf(operator.forgotten().keySet()));
    story.finish();
    assertThat(story.owners.isSetAside(forgotten)).isTrue();
  }

  private Written lastTaskOfWest() {
    return story.owners.lastTasks().stream()
        .filter(task -> task.zone().equals("west-dock"))
        .findAny()
        .orElseThrow();
  }

  private void addWest() {
    assertThat(operator.add("west", 3) && operator.awaitSettled(30_000)).isTrue();
  }
}
