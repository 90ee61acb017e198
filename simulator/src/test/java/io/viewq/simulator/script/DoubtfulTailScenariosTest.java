package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.flush.Consent;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Observation.SetAside;
import io.viewq.simulator.observe.Operation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Five replicas, of which A is the sequencer, are recovered from a log whose last entries are not
 * known to be stable. The checkers know only one history, so these stories do their own judging.
 */
final class DoubtfulTailScenariosTest extends DeviceStory {
  @BeforeEach
  void settle() {
    enqueue(A, "first");
    story.runFor(ofSeconds(1));
    assertThat(story.sequencer()).contains(A);
    story.dismissCheckers();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAbortedCancelThatAFollowerHoldsStaysAborted(boolean isSequencerLeftToo) {
    Operation cancel = abortAtTheMajority();
    if (!isSequencerLeftToo) {
      story.wipe(A);
    }
    story.wipe(C, D, E);
    story.start(ALL);

    recoverAt(C);

    assertThat(story.stateOf("first", C)).isEqualTo(TaskState.READY);
    assertThat(story.resolve(cancel, B).awaitError()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(story.seen(SetAside.class)).isNotEmpty();
  }

  @Test
  void nothingIsLeftOutBeforeItHasBeenSetAside() {
    var _ = abortAtTheMajority();
    story.wipe(A, C, D, E);
    story.start(ALL);
    Stream.of(ALL).forEach(node -> story.node(node).allowSettingAside(false));
    story.runFor(ofSeconds(3));
    long held = story.syncedIndex(B);

    assertThat(story.node(B).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.runFor(ofSeconds(5));
    assertThat(story.sequencer()).isEmpty();
    assertThat(story.node(B).status(0).waitingFor()).contains("set aside", "make room");

    story.node(B).allowSettingAside(true);
    story.runUntil("B serves", () -> story.isReady(B));
    assertThat(story.seen(SetAside.class)).extracting(SetAside::index).containsExactly(held);
  }

  @Test
  void anIdleGroupKeepsItsLastWriteThroughAPowerCut() {
    enqueue(A, "last");
    story.runFor(ofMillis(80));
    story.reboot(ALL);
    story.wipe(A, C, D, E);
    story.start(ALL);

    recoverAt(B);

    assertThat(story.stateOf("last", C)).isEqualTo(TaskState.READY);
    assertThat(story.seen(SetAside.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void allThatABusySurvivorHoldsIsKeptOrSetAside(int number) {
    NodeId survivor = new NodeId(number);
    Map<String, Long> acknowledged = cutThePowerUnderLoad();
    Stream.of(ALL).filter(it -> !it.equals(survivor)).forEach(story::wipe);
    story.start(ALL);
    story.runFor(ofSeconds(3));
    long held = story.syncedIndex(survivor);

    recoverAt(survivor);

    long kept = story.quarantineOf(0, C).orElseThrow().getKeptPosition();
    assertThat(acknowledged.values()).anyMatch(it -> it <= kept).anyMatch(it -> it > kept);
    acknowledged.forEach(
        (task, position) ->
            assertThat(story.stateOf(task, C) == TaskState.READY).isEqualTo(position <= kept));
    assertThat(story.seen(SetAside.class)).extracting(SetAside::index).containsExactly(held);
  }

  @Test
  void aMajorityOfDisksKeepsAllThatWasAcknowledged() {
    Map<String, Long> acknowledged = cutThePowerUnderLoad();
    story.start(B, C, D);

    recoverAt(B);

    assertThat(acknowledged.keySet()).allMatch(it -> story.stateOf(it, C) == TaskState.READY);
  }

  /** Only A and B log the cancel, and are then stopped. */
  private Operation abortAtTheMajority() {
    Operation cancel = manager.prepare(Verbs.cancel("first"));
    story.partition(A, B);
    story.send(cancel, A);
    story.runFor(ofSeconds(3));
    story.crash(A, B);
    Reply resolved = story.resolve(cancel, C).await();
    assertThat(resolved.hasResolved() && !resolved.getResolved().hasOriginal()).isTrue();
    story.mend();
    return cancel;
  }

  /** Returns the positions of the enqueues that were acknowledged, the last of them just now. */
  private Map<String, Long> cutThePowerUnderLoad() {
    List<Session> producers =
        IntStream.range(0, 4).mapToObj(it -> story.openSession("p" + it)).toList();
    Map<String, Long> acknowledged = new LinkedHashMap<>();
    for (int round = 0; round < 5; round++) {
      Map<String, Call> calls = new LinkedHashMap<>();
      for (Session producer : producers) {
        String task = "t" + round + "-" + calls.size();
        calls.put(task, producer.write(A, Verbs.enqueue(Queues.PUT, Verbs.task(task))));
      }
      calls.forEach((task, call) -> acknowledged.put(task, story.await(call).getPosition()));
    }
    story.reboot(ALL);
    return acknowledged;
  }

  private void recoverAt(NodeId node) {
    story.runFor(ofSeconds(3));
    assertThat(story.node(node).recover(0, Consent.TO_NEWEST_LOG)).isTrue();
    story.runUntil("the group serves", () -> story.isReady(B) && story.isReady(C));
  }
}
