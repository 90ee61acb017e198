package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.cluster.Programs;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Weather;
import io.viewq.simulator.observe.Observation.Multicast;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large request goes ahead in slices, and small ones pass it. */
final class SliceScenariosTest extends DeviceStory {
  private static final int TASK_BYTES = 24 * KIBIBYTE;
  private static final int BATCH_TASKS = 4;

  /** A batch then takes a second. */
  private static final int BYTES_PER_SECOND = BATCH_TASKS * TASK_BYTES;

  private int tasks;

  @BeforeEach
  void settle() {
    story.runFor(ofSeconds(5));
  }

  @AfterEach
  void allPromisesHold() {
    story.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLoadThatFillsTheLinksDelaysNoDeviceAndCrossesEachOnce(int entrance) {
    NodeId node = new NodeId(entrance);
    story.limitBandwidth(BYTES_PER_SECOND);

    List<Copy> batches = List.of(sendBatch(node), sendBatch(node), sendBatch(node));
    while (!batches.getLast().isAnswered()) {
      assertThat(timeOfAWrite(node, 10)).isLessThan(ofMillis(300));
      story.runFor(ofMillis(50));
    }

    assertThat(batches).noneMatch(batch -> batch.await().hasFailure());
    assertThat(story.sent(SliceScenariosTest::isWhole)).isEmpty();
    assertThat(causes()).isEmpty();
  }

  @Test
  @KnownIssue("a call's deadline does not grow with the time that its slices need")
  void aBatchThatOutlastsItsCallersPatienceIsStillAppliedAndChangesNoView() {
    story.limitBandwidth(BYTES_PER_SECOND);
    Operation batch = manager.prepare(batch(5 * BATCH_TASKS));

    assertThat(story.send(batch, A).awaitError()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(timeOfAWrite(A, 10)).isLessThan(ofMillis(300));
    story.runFor(ofSeconds(2));

    assertThat(story.send(batch, A).await().hasFailure()).isFalse();
    assertThat(story.sent(packets().to(B).of(Message.Slice.class, it -> it.offset() == 0)))
        .hasSize(1);
    assertThat(causes()).isEmpty();
  }

  @Test
  void producersThatOfferTooMuchStillGetMostOfWhatTheLinksCarry() {
    story.limitBandwidth(500_000);
    int seconds = 20;
    for (int producer = 0; producer < 3 * seconds; producer++) {
      Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(Queues.PUT);
      for (int i = 0; i < 1_000; i++) {
        enqueue.addTasks(Verbs.task("p" + producer + "-" + i, 480));
      }
      Session session = story.openSession("producer" + producer);
      story.send(session.prepare(Write.newBuilder().setEnqueue(enqueue)), A);
      story.runFor(ofMillis(333));
    }
    story.limitBandwidth(0);
    story.runFor(ofSeconds(5));

    long applied =
        IntStream.range(0, 2 * seconds)
            .filter(producer -> story.stateOf("p" + producer + "-0", A) == TaskState.READY)
            .count();
    assertThat(applied).as("of the first two thirds").isGreaterThanOrEqualTo(18);
  }

  @Test
  void aDevicesLargeRequestPassesTheBatchesToo() {
    story.limitBandwidth(BYTES_PER_SECOND);
    sendBatch(A);
    sendBatch(A);
    story.runFor(ofMillis(100));

    assertThat(timeOfAWrite(A, 17 * KIBIBYTE)).isLessThan(ofMillis(500));
  }

  @Test
  void aSessionsLaterWriteStaysBehindItsBatch() {
    story.limitBandwidth(BYTES_PER_SECOND);
    sendBatch(A);
    story.runFor(ofMillis(100));

    int before = story.seen(Multicast.class).size();
    story.send(manager.prepare(Verbs.enqueue(Queues.PICK, Verbs.task("later"))), A).await();

    assertThat(story.seen(Multicast.class)).as("it was not deferred").hasSize(before + 1);
    assertThat(story.stateOf("t1", A)).isEqualTo(TaskState.READY);
  }

  @Test
  void aFastLinkCarriesABatchInAFewRoundTrips() {
    Duration began = story.now();
    assertThat(sendBatch(A).await().hasFailure()).isFalse();

    assertThat(story.now().minus(began)).isLessThan(ofMillis(20));
  }

  @Test
  void aFarSlowerFollowerDoesNotHoldTheLoadUp() {
    story.limitBandwidth(A, E, BYTES_PER_SECOND / 2);
    Duration began = story.now();
    sendBatch(A).await();

    assertThat(story.now().minus(began)).isLessThan(ofMillis(500));
    story.runFor(ofSeconds(4));
    assertThat(story.stateOf("t1", E)).isEqualTo(TaskState.READY);
  }

  @Test
  void aFollowerThatMissesASliceOrForgetsThemAllGetsTheWhole() {
    story.intercept(packets().to(B).of(Message.Slice.class, slice -> slice.offset() == 0));
    story.limitBandwidth(A, E, 2 * BYTES_PER_SECOND);
    story.limitBandwidth(A, Scenario.D, 2 * BYTES_PER_SECOND);
    Copy batch = sendBatch(A);
    story.runFor(ofMillis(100));
    story.crash(C);
    story.start(C);

    assertThat(batch.await().hasFailure()).isFalse();
    story.runFor(ofSeconds(2));
    assertThat(story.sent(SliceScenariosTest::isWhole)).extracting(Packet::to).containsOnly(B, C);
    assertThat(story.stateOf("t1", B)).isEqualTo(TaskState.READY);
    assertThat(story.stateOf("t1", C)).isEqualTo(TaskState.READY);
  }

  @Test
  void slicesOutlastTheLossOfTheSequencer() {
    story.limitBandwidth(BYTES_PER_SECOND);
    Copy batch = sendBatch(C);
    story.runFor(ofMillis(500));

    story.crash(A);

    assertThat(batch.await().hasFailure()).isFalse();
    assertThat(story.sent(SliceScenariosTest::isWhole)).isEmpty();
  }

  @Test
  void aNodeOfTheLastReleaseGetsNoSlices() {
    Scenario mixed = Scenario.founded(Setup.plain(3).beginningOn(Programs.OLDER));
    for (NodeId node : List.of(A, B)) {
      mixed.crash(node);
      mixed.node(node).install(Programs.NEWER);
      mixed.start(node);
      mixed.awaitView(A, B, C);
    }

    assertThat(mixed.await(mixed.openSession("loader").write(A, batch())).hasFailure()).isFalse();

    assertThat(mixed.sent(packets().of(Message.Slice.class)))
        .extracting(Packet::to)
        .containsOnly(B);
    assertThat(mixed.stateOf("t1", C)).isEqualTo(TaskState.READY);
    mixed.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everyBatchIsAppliedOnceThroughLossesCrashesAndLostDisks(int seed) {
    Random dice = new Random(seed);
    story.limitBandwidth(8 * BYTES_PER_SECOND);
    story.cluster().network().setWeather(new Weather(0.02, 0.02, 0.02, 0.01));
    List<Operation> operations = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      NodeId node = ALL[dice.nextInt(ALL.length)];
      operations.add(manager.prepare(batch()));
      story.send(operations.getLast(), node);
      story.send(robot.prepare(Verbs.claim()), node);
      story.runFor(ofMillis(dice.nextInt(250)));
      NodeId victim = ALL[dice.nextInt(ALL.length)];
      if (i == 4) {
        story.wipe(victim);
      } else {
        story.crash(victim);
      }
      story.start(victim);
      story.runFor(ofMillis(dice.nextInt(1_000)));
    }
    story.cluster().network().heal();
    story.awaitView(ALL);
    story.runFor(ofSeconds(15));

    for (Operation operation : operations) {
      assertThat(story.send(operation, A).await().getEnqueued().getTasksCount())
          .isEqualTo(BATCH_TASKS);
    }
  }

  private Duration timeOfAWrite(NodeId node, int bytes) {
    Duration began = story.now();
    succeed(robot, node, Verbs.enqueue(Queues.PICK, Verbs.task("s" + ++tasks, bytes)));
    return story.now().minus(began);
  }

  private Copy sendBatch(NodeId node) {
    return story.send(manager.prepare(batch()), node);
  }

  private Write.Builder batch() {
    return batch(BATCH_TASKS);
  }

  private Write.Builder batch(int size) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(Queues.PUT);
    for (int i = 0; i < size; i++) {
      enqueue.addTasks(Verbs.task("t" + ++tasks, TASK_BYTES));
    }
    return Write.newBuilder().setEnqueue(enqueue);
  }

  private static boolean isWhole(Packet packet) {
    return !(packet.message() instanceof Message.Slice)
        && packet.message().encode().length > BYTES_PER_SECOND;
  }
}
