package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.Request;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Setup;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A flush loses the time that the last sequencer's word was on its way. */
final class EventTimeScenariosTest extends DeviceStory {
  private static final long TOLERANCE_MILLIS = 50;

  EventTimeScenariosTest() {
    super(Setup.plain(3));
  }

  /** One survivor is the next sequencer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRequestThatCrossesSuchAFlushIsDatedByTheWallClock(int survivor) {
    List<NodeId> all = List.of(A, B, C);
    all.stream().map(story::node).forEach(it -> it.jumpWallClock(wallMillis() - it.wallMillis()));
    // Only in an epoch that begins now has no word been prompt.
    story.lengthen(ofMillis(400));
    story.crash(A);
    story.awaitView(B, C);
    story.start(A);
    story.runFor(ofSeconds(10));
    NodeId old = story.sequencer().orElseThrow();
    List<NodeId> others = all.stream().filter(it -> !it.equals(old)).toList();

    story.crash(old);
    NodeId node = others.get(survivor);
    Call call = robot.enqueue(node, "x");
    story.runUntil("it is ordered", () -> !story.logs().holdersOf("x").isEmpty());
    long orderedMillis = wallMillis();
    story.await(call);

    Request.Builder read = Request.newBuilder().setGetTask(GetTask.newBuilder().setTask("x"));
    assertThat(story.await(story.call(node, read)).getTask().getEnqueuedAtMs())
        .isBetween(orderedMillis - TOLERANCE_MILLIS, orderedMillis);
    story.finish();
  }

  private long wallMillis() {
    return story.node(A).wallMillis();
  }
}
