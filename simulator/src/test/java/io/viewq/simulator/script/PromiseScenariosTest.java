package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.View;
import io.viewq.group.message.Message.Ack;
import io.viewq.group.message.Message.Append;
import io.viewq.group.message.Message.Fetch;
import io.viewq.group.message.Message.Probe;
import io.viewq.group.message.Message.Promise;
import io.viewq.group.message.Message.Superseded;
import io.viewq.group.message.Message.Wedge;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Packet;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A promise binds its giver from before it is sent, and no longer than the giver's memory. */
final class PromiseScenariosTest {
  private final Scenario story = Scenario.ofFive();
  private final Session device = story.openSession("device");
  private final Epoch oldEpoch = story.views().getLast().epoch();

  @ParameterizedTest(name = "after a restart: {0}")
  @ValueSource(booleans = {false, true})
  void whoHasPromisedAcknowledgesNoOlderEpoch(boolean restarts) {
    Interception wedge = beginRivalFlush();
    wedge.release();
    story.awaitSent("C promises", packets().from(C).of(Promise.class));
    story.partition(D, E);
    if (restarts) {
      story.crash(C);
      story.start(C);
    }

    Call x = device.enqueue(A, "x");
    story.awaitHolders("x", A, B);
    long index = story.syncedIndex(A);
    story.runFor(ofMillis(300));

    assertThat(story.sent(packets().from(C).to(A).of(Superseded.class))).isNotEmpty();
    assertThat(oldAcksFromC(index)).isEmpty();
    assertThat(x.isDecided()).isFalse();
    story.finish();
  }

  @Test
  void aSyncThatEndsAfterThePromiseAcknowledgesNoOlderEpoch() {
    Interception wedge = beginRivalFlush();
    story.node(C).setDiskStalled(true);
    device.enqueue(A, "x");
    story.awaitHolders("x", A, B);
    long index = story.syncedIndex(A);
    story.runFor(ofMillis(10));

    wedge.release();
    story.runFor(ofMillis(10));
    story.node(C).setDiskStalled(false);
    Packet answer = story.awaitSent("C promises", packets().from(C).of(Promise.class));
    story.runFor(ofMillis(100));

    assertThat(story.logs().holdersOf("x")).contains(C);
    assertThat(((Promise) answer.message()).report().log().last()).isEqualTo(index);
    assertThat(oldAcksFromC(index)).isEmpty();
    story.finish();
  }

  @Test
  void aPromiseThatACrashCouldUndoIsNotSent() {
    Interception wedge = beginRivalFlush();
    story.node(C).setDiskStalled(true);
    wedge.release();
    story.runFor(ofMillis(50));
    assertThat(story.sent(packets().from(C).of(Promise.class, this::isNew))).isEmpty();

    story.partition(D, E);
    forgetUnsyncedWrites(C);
    story.await(device.enqueue(A, "x"));
    assertThat(story.views().getLast().epoch()).as("C had forgotten").isEqualTo(oldEpoch);
    story.finish();
  }

  @Test
  void aCandidateDoesNotCountItsOwnPromiseBeforeItIsSynced() {
    story.intercept(packets().to(A, B).of(Wedge.class));
    story.favour(D);
    List.of(C, D, E).forEach(node -> story.cut(A, node));
    story.awaitSent("D looks for a sequencer", packets().from(D).of(Probe.class));
    story.node(D).setDiskStalled(true);
    story.awaitSent("D begins a flush", packets().from(D).of(Wedge.class));
    story.runFor(ofMillis(100));

    assertThat(story.sent(packets().to(D).of(Promise.class, this::isNew)))
        .extracting(Packet::from)
        .containsOnly(C, E);
    assertThat(story.sent(packets().from(D).of(Append.class))).isEmpty();
    forgetUnsyncedWrites(D);
    story.finish();
  }

  @Test
  void aPromiseFromBeforeAWipeDoesNotCompleteAFlush() {
    // C and the candidate D have promised, E has not, and D sleeps so that its flush stays open.
    Interception toE = story.intercept(packets().to(E).of(Wedge.class));
    Interception wedge = beginRivalFlush();
    Interception posthumous = story.intercept(packets().from(C).of(Promise.class));
    wedge.release();
    story.runUntil("C promises", posthumous::hasCaught);
    story.node(D).setPaused(true);
    story.partition(D);

    // C is wiped, rejoins the old epoch, and makes x stable with A and B.
    story.wipe(C);
    story.start(C);
    story.runUntil("C is admitted", () -> story.isReady(C));
    story.intercept(packets().to(E).of(Append.class));
    story.await(device.enqueue(A, "x"));
    assertThat(story.logs().holdersOf("x")).containsExactly(A, B, C);
    assertThat(story.views().getLast().epoch()).isEqualTo(oldEpoch);

    // D now gets three promises, none of which shows x.
    story.mend();
    story.partition(A, B, C);
    story.node(D).setPaused(false);
    toE.release();
    posthumous.release();
    story.awaitSent("E promises", packets().from(E).to(D).of(Promise.class));
    story.runFor(ofSeconds(3));

    assertThat(story.sent(packets().from(D).of(Fetch.class))).isEmpty();
    assertThat(story.sent(packets().from(D).of(Append.class))).isEmpty();
    story.finish();
  }

  @Test
  void aColdStartCountsOnlyPromisesThatHeldAtOneMoment() {
    story.reboot(A, B, C, D, E);
    story.favour(A);
    Interception toD = story.intercept(packets().to(D).of(Wedge.class));
    story.start(A, B, C, D);
    story.awaitSent("C promises", packets().from(C).of(Promise.class, this::isNew));
    story.runFor(ofMillis(20));
    story.reboot(C);
    toD.release();
    story.awaitSent("D promises", packets().from(D).of(Promise.class, this::isNew));
    story.runFor(ofSeconds(3));

    assertThat(story.sent(packets().carrying(View.Cause.COLD_START))).isEmpty();
    story.finish();
  }

  /**
   * Has C, D and E lose A for a moment, so that D begins a flush of which A and B never learn.
   * Returns its wedge to C, which is held back.
   */
  private Interception beginRivalFlush() {
    story.favour(D);
    story.intercept(packets().from(D).to(A, B));
    story.intercept(packets().of(Superseded.class));
    Interception wedge = story.intercept(packets().to(C).of(Wedge.class));
    List.of(C, D, E).forEach(node -> story.cut(A, node));
    story.runUntil("D begins a flush", wedge::hasCaught);
    story.mend();
    story.runFor(ofMillis(10));
    return wedge;
  }

  private void forgetUnsyncedWrites(NodeId stalled) {
    story.crash(stalled);
    story.node(stalled).setDiskStalled(false);
    story.start(stalled);
  }

  private boolean isNew(Promise promise) {
    return promise.report().promised().isAfter(oldEpoch);
  }

  private List<Packet> oldAcksFromC(long index) {
    Predicate<Ack> covers = ack -> ack.epoch().equals(oldEpoch) && ack.match() >= index;
    return story.sent(packets().from(C).of(Ack.class, covers));
  }
}
