package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Node;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault that no checksum sees, as of memory or of the program, changes one replica's state. */
final class DivergenceScenariosTest extends DeviceStory {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aReplicaWhoseResultsDifferStopsAndStaysStopped(int number) {
    NodeId wrong = new NodeId(number);
    Node node = story.node(wrong);
    enqueue(A, "x");
    story.runFor(Duration.ofSeconds(2));
    story.crash(wrong);
    StoredRows.replace(node, "payload of x", "payload of X");
    story.start(wrong);
    story.runUntil(
        "A is the sequencer",
        () -> story.sequencer().equals(Optional.of(A)) && story.isReady(wrong));

    Call claim = robot.claim(B);
    assertStops(wrong, () -> story.runFor(Duration.ofSeconds(3)));
    story.crash(wrong);
    assertStops(wrong, node::start);
    story.reboot(wrong);
    assertStops(wrong, node::start);
    enqueue(B, "the others go on");

    story.wipe(wrong);
    story.start(wrong);
    story.awaitView(ALL);
    assertThat(story.resend(claim, wrong).getClaims().getTasks(0).getPayload())
        .isEqualTo(Verbs.task("x").getPayload());
    story.finish();
  }

  private static void assertStops(NodeId node, Runnable running) {
    assertThatThrownBy(running::run)
        .isInstanceOf(Invariant.Violation.class)
        .hasMessageContaining("the results of %s differ", node);
  }
}
