package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.message.Message;
import io.viewq.group.message.Message.Ack;
import io.viewq.group.message.Message.Append;
import io.viewq.group.message.Message.Promise;
import io.viewq.group.message.Message.Wedge;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.observe.Observation.Delivered;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which log a flush adopts, and when the entries that it inherits become stable. */
final class CutScenariosTest {
  static final List<NodeId> SURVIVORS = List.of(C, D, E);
  static final List<NodeId> WITH_LOGS_OF_EITHER_EPOCH = List.of(A, C, E);

  private final Scenario story = Scenario.ofFive();
  private final Session device = story.openSession("device");

  @ParameterizedTest
  @FieldSource("SURVIVORS")
  void theCutKeepsWhatOnlyOneSurvivorHolds(NodeId candidate) {
    Interception toDAndE = story.intercept(packets().to(D, E));
    story.await(device.enqueue(A, "x"));
    assertThat(story.logs().holdersOf("x")).containsExactly(A, B, C);

    story.crash(A, B);
    toDAndE.lift();
    story.favour(candidate);
    story.awaitView(C, D, E);

    assertThat(story.sequencer()).contains(candidate);
    assertThat(story.stateOf("x", E)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @ParameterizedTest
  @FieldSource("WITH_LOGS_OF_EITHER_EPOCH")
  void aLongUnstableTailLosesToAShorterLogOfANewerEpoch(NodeId candidate) {
    story.partition(A);
    for (int i = 1; i <= 10; i++) {
      device.enqueue(A, "tail" + i);
      story.awaitHolders("tail" + i, A);
    }
    story.intercept(packets().from(B).to(E).of(Append.class));
    story.awaitLogged(B, view -> view.sequencer().equals(B));
    story.await(device.enqueue(B, "y"));
    assertThat(story.logs().holdersOf("y")).containsExactly(B, C, D);
    assertThat(story.syncedIndex(A)).isGreaterThan(story.syncedIndex(C));
    long shorterEnd = story.syncedIndex(C);

    story.favour(candidate);
    // Otherwise C could win with the help of probes that were sent before that.
    story.runFor(ofMillis(700));
    story.crash(B, D);
    story.mend();
    story.awaitView(A, C, E);

    assertThat(story.views())
        .filteredOn(view -> view.index() == shorterEnd + 1)
        .extracting(View::sequencer)
        .containsExactly(candidate);
    assertThat(story.stateOf("y", A)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void anInheritedEntryIsNotStableAlthoughAMajorityHoldsIt() {
    // A orders x, and only B gets it.
    Interception fromA = story.intercept(packets().from(A).to(C, D, E));
    device.enqueue(A, "x");
    story.awaitHolders("x", A, B);
    long index = story.syncedIndex(A);

    // C begins an epoch without x, and logs its view in x's place before it dies.
    story.crash(A, B);
    fromA.lift();
    Interception fromC = story.intercept(packets().from(C).of(Append.class));
    View rival = story.awaitLogged(C, view -> view.sequencer().equals(C));
    assertThat(rival.index()).isEqualTo(index);
    story.crash(C, E);
    fromC.lift();

    // D begins another and inherits x. A and B tell it that they hold x, but never sync its view.
    Interception favoured = story.favour(D);
    Interception fromD = story.intercept(packets().from(D).of(Append.class));
    story.start(A, B);
    View heir = story.awaitLogged(D, view -> view.sequencer().equals(D));
    story.node(A).setDiskStalled(true);
    story.node(B).setDiskStalled(true);
    fromD.release();
    story.runFor(ofMillis(100));
    assertThat(story.logs().holdersOf("x")).containsExactly(A, B, D);
    Predicate<Ack> holdsX = ack -> ack.epoch().equals(heir.epoch()) && ack.match() == index;
    assertThat(story.sent(packets().of(Ack.class, holdsX))).extracting(Packet::from).contains(A, B);
    assertThat(story.seen(Delivered.class)).noneMatch(it -> it.after().index() >= index);

    // That was as well, for C's log now wins the cut.
    story.crash(A, B, D);
    story.node(A).setDiskStalled(false);
    story.node(B).setDiskStalled(false);
    favoured.lift();
    story.start(A, B, C);
    story.awaitView(A, B, C);
    assertThat(story.views()).contains(rival).doesNotContain(heir);
    story.finish();
  }

  @ParameterizedTest(name = "after {0} changes to its disk")
  @ValueSource(ints = {0, 1, 2})
  void aFollowerThatDiesWhileItTruncatesStillHoldsWhatItAcknowledged(int changes) {
    // C holds x, without knowing that it is stable, and then y, which is not.
    Interception toDAndE = story.intercept(packets().from(A).to(D, E));
    Interception acks = story.intercept(packets().to(A).of(Ack.class));
    Call x = device.enqueue(A, "x");
    story.awaitHolders("x", A, B, C);
    story.intercept(packets().from(A).to(B));
    device.enqueue(A, "y");
    story.awaitHolders("y", A, C);
    story.intercept(packets().from(A).to(C));
    acks.release();
    story.await(x);

    // B makes a cut without y, and only C is told of it.
    story.crash(A);
    toDAndE.lift();
    story.intercept(packets().from(C).to(B).of(Promise.class));
    story.intercept(packets().from(B).to(D, E).of(Append.class));
    Interception toC = story.intercept(packets().from(B).to(C).of(Append.class));
    View view = story.awaitLogged(B, it -> it.sequencer().equals(B));
    story.runFor(ofMillis(20));
    assertThat(view.index()).isEqualTo(story.syncedIndex(C));
    story.crash(B);
    story.node(C).strikeDuringDiskWork(changes, () -> story.crash(C));
    toC.release();
    story.runUntil("C dies", () -> !story.node(C).isRunning());

    story.start(C);
    assertThat(story.logs().holdersOf("x")).containsExactly(A, B, C);
    story.awaitView(C, D, E);
    assertThat(story.stateOf("x", E)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aFollowerThatRecordedTheNewEpochButNotItsLogDoesNotWinTheCut() {
    Interception fromA = story.intercept(packets().from(A).to(C, E));
    story.await(device.enqueue(A, "x"));
    assertThat(story.logs().holdersOf("x")).containsExactly(A, B, D);

    // C follows B's epoch, but gets no entry of it. D, which holds x, never hears of that epoch.
    story.crash(A);
    fromA.lift();
    story.intercept(packets().from(B).to(D).of(Wedge.class));
    story.intercept(packets().from(B).to(D, E).of(Append.class));
    story.intercept(packets().from(B).to(C).of(Append.class, it -> !it.entries().isEmpty()));
    Interception favoured = story.favour(B);
    story.awaitSent("C answers an append", packets().from(C).to(B).of(Message.Mismatch.class));
    story.crash(B, C);

    favoured.lift();
    story.start(C);
    assertThat(story.logs().holdersOf("x")).containsExactly(A, B, D);
    story.awaitView(C, D, E);
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aFollowerThatTruncatedButHoldsOnlyPartOfTheNewLogDoesNotWinTheCut() {
    Interception fromA = story.intercept(packets().from(A).to(B, D, E));
    device.enqueue(A, "doomed");
    story.awaitHolders("doomed", A, C);
    story.crash(A);
    fromA.lift();

    story.intercept(packets().from(C).to(B).of(Promise.class));
    View view = story.awaitLogged(C, it -> it.sequencer().equals(B));
    assertThat(story.logs().holdersOf("doomed")).containsExactly(A);
    story.crash(C);
    story.await(device.enqueue(B, "x"));
    story.crash(B);

    story.start(C);
    assertThat(story.syncedIndex(C)).isEqualTo(view.index());
    story.favour(C);
    story.awaitView(C, D, E);
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }
}
