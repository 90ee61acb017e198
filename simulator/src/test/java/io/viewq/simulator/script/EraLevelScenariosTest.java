package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.flush.Consent;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import io.viewq.state.levels.Program;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cluster of level 2, whose nodes all have this release, is recovered from C. */
final class EraLevelScenariosTest extends DeviceStory {
  private final List<Node> nodes = Stream.of(A, B, C).map(story::node).toList();

  EraLevelScenariosTest() {
    super(Setup.plain(3).beginningOn(new Program("earlier", 2, 2)).with(Sites.ONLY_SHARED));
    enqueue(A, "x");
    story.runFor(ofSeconds(1));
    story.crash(A, B, C);
    nodes.forEach(node -> node.install(Program.CURRENT));
    story.start(A, B, C);
    story.awaitView(A, B, C);
  }

  @Test
  void noRecoveryBeginsBeforeTheLevelHasRisen() {
    loseAAndB();
    story.node(C).recover(0, Consent.TO_NEWEST_LOG);
    story.runFor(ofSeconds(3));
    assertThat(story.node(C).status(0).waitingFor()).contains("level 3");

    story.sites().askForUpgrade(nodes).run();

    assertQuarantined();
  }

  @Test
  void aRiseThatIsLostDoesNotLoseTheQuarantine() {
    Runnable upgrade = story.sites().askForUpgrade(nodes);
    story.crash(C);
    upgrade.run();
    story.runFor(ofSeconds(3));
    loseAAndB();

    story.node(C).recover(0, Consent.TO_NEWEST_LOG);

    assertQuarantined();
  }

  private void loseAAndB() {
    story.dismissCheckers();
    story.wipe(A, B);
    story.start(A, B, C);
    story.runFor(ofSeconds(3));
  }

  private void assertQuarantined() {
    story.awaitView(A, B, C);
    assertThat(story.await(robot.claim(A)).getFailure().getCode())
        .isEqualTo(ErrorCode.SESSION_EXPIRED);
    Session spare = story.openSession("spare");
    assertThat(story.await(spare.claim(B)).getClaims().getTasksList()).isEmpty();
    story.resume(0, A);
    assertThat(story.await(spare.claim(B)).getClaims().getTasksCount()).isOne();
    story.finish();
  }
}
