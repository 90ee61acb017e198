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

import io.viewq.group.Tuning;
import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.message.Message.Ack;
import io.viewq.group.message.Message.Submit;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.MessageId;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Multicast;
import io.viewq.simulator.observe.Observation.Requested;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sender's messages are delivered once, in order, and only while it is a member. */
final class SenderScenariosTest {
  /** Room for a few bundles, so that a handful of unstable writes makes the next one wait. */
  private static final Tuning NARROW = new Tuning(256, 256, 1 << 20);

  private final Scenario story = Scenario.founded(Setup.plain(5).with(NARROW));
  private final Session device = story.openSession("device");

  @Test
  void nobodyDeliversAMessageThatArrivesAfterItsSenderWasRemoved() {
    Interception ghost = story.intercept(packets().from(B).of(Submit.class));
    MessageId x = multicastFromBAndCrash(ghost);
    story.awaitView(A, C, D, E);

    ghost.release();
    assertNeverDelivered(x);
  }

  @Test
  void nobodyDeliversAMessageThatArrivesWhileItsSendersRemovalIsUnstable() {
    Interception ghost = story.intercept(packets().from(B).of(Submit.class));
    MessageId x = multicastFromBAndCrash(ghost);
    Interception removal = story.intercept(packets().carrying(Cause.REMOVED));
    story.runUntil("A orders the removal", removal::hasCaught);

    ghost.release();
    story.runFor(ofMillis(20));
    assertThat(story.views().getLast().members()).contains(B);
    removal.release();
    assertNeverDelivered(x);
  }

  @Test
  void nobodyDeliversAMessageThatWasWaitingForItsPlaceWhenItsSenderWasRemoved() {
    Interception ghost = story.intercept(packets().from(B).of(Submit.class));
    MessageId x = multicastFromBAndCrash(ghost);
    story.runFor(ofMillis(7_700));
    Interception acks = story.intercept(packets().of(Ack.class));
    device.enqueue(A, "w".repeat(100));
    device.enqueue(C, "y".repeat(100));
    device.enqueue(D, "z".repeat(100));
    story.runFor(ofMillis(20));
    long endBefore = story.syncedIndex(A);

    ghost.release();
    story.runFor(ofMillis(20));
    assertThat(story.syncedIndex(A)).as("the window is full").isEqualTo(endBefore);
    story.runUntil("A orders the removal", () -> story.syncedIndex(A) > endBefore);
    acks.release();

    story.awaitView(A, C, D, E);
    assertThat(story.views().getLast().index()).isEqualTo(endBefore + 1);
    assertNeverDelivered(x);
  }

  @Test
  void aRemovedMemberThatLivesSendsItsMessageAgainOnlyOnceItHasRejoined() {
    story.partition(B);
    device.enqueue(B, "x");
    story.awaitSent("B multicasts x", packets().from(B).of(Submit.class));
    MessageId x = story.seen(Multicast.class).getLast().message();
    story.awaitView(A, C, D, E);

    story.finish();
    View rejoined = story.views().getLast();
    assertThat(rejoined.cause()).isEqualTo(Cause.JOINED);
    assertThat(story.seen(Delivered.class))
        .filteredOn(delivered -> delivered.messages().contains(x))
        .hasSize(5)
        .allMatch(delivered -> delivered.after().index() > rejoined.index());
  }

  @Test
  void nobodyDeliversAMessageFromBeforeItsSenderWasRemovedAndCameBack() {
    Interception ghost = story.intercept(packets().from(B).of(Submit.class));
    MessageId x = multicastFromBAndCrash(ghost);
    story.awaitView(A, C, D, E);
    story.start(B);
    story.awaitView(A, B, C, D, E);

    ghost.release();
    assertNeverDelivered(x);
  }

  @Test
  void aMessageLostInTheFlushIsDeliveredBeforeItsSuccessorWhichArrivedFirst() {
    story.intercept(packets().from(D).to(A).of(Submit.class));
    Call x = device.enqueue(D, "x");
    Submit first = (Submit) story.awaitSent("D sends x", packets().of(Submit.class)).message();
    long number = first.bundle().number();

    story.crash(A);
    Interception resent =
        story.intercept(packets().to(B).of(Submit.class, it -> it.bundle().number() == number));
    story.runUntil("D resends x to the new sequencer", resent::hasCaught);
    Call y = device.enqueue(D, "y");
    story.awaitSent(
        "y overtakes it", packets().to(B).of(Submit.class, it -> it.bundle().number() > number));
    story.runFor(ofMillis(50));
    assertThat(story.logs().holdersOf("y")).isEmpty();

    resent.release();
    assertThat(story.await(x).getPosition()).isLessThan(story.await(y).getPosition());
    assertAnsweredAtFirstTry(x, y);
    story.finish();
  }

  @Test
  void pipelinedOperationsKeepTheirOrderAlthoughTheFirstIsLostInAFailover() {
    story.intercept(packets().from(A));
    Call x = device.enqueue(A, "x");
    story.awaitHolders("x", A);
    story.crash(A);
    story.awaitLogged(B, view -> view.sequencer().equals(B));

    Call y = device.enqueueAfter(x, B, "y");
    assertThat(story.resend(y, B).getFailure().getCode()).isEqualTo(ErrorCode.OUT_OF_ORDER);
    assertThat(x.isDecided()).isFalse();

    assertThat(story.await(x).getPosition()).isLessThan(story.await(y).getPosition());
    story.finish();
  }

  @Test
  void aQuickRestartCountsFromOneAgainAndIsNotTakenForADuplicate() {
    story.await(device.enqueue(B, "x"));
    story.await(device.enqueue(B, "y"));
    List<View> viewsBefore = story.views();

    restartB();
    Call z = device.enqueue(B, "z");
    story.await(z);

    assertThat(numbersSentByB()).containsExactly(1L, 2L, 1L);
    assertThat(story.views()).isEqualTo(viewsBefore);
    assertAnsweredAtFirstTry(z);
    story.finish();
  }

  @Test
  void aQuickRestartDoesNotTakeItsEarlierSelfsMessageForItsOwn() {
    Interception old = story.intercept(packets().from(B).of(Submit.class));
    multicastFromBAndCrash(old);
    old.lift();
    restartB();

    Interception fresh = story.intercept(packets().from(B).of(Submit.class));
    Call y = device.enqueue(B, "y");
    story.runUntil("B sends y", fresh::hasCaught);
    old.release();
    story.awaitHolders("x", A, B, C, D, E);
    story.runFor(ofMillis(50));
    assertThat(numbersSentByB()).containsExactly(1L, 1L);
    assertThat(y.isDecided()).isFalse();

    fresh.lift();
    story.await(y);
    assertThat(story.stateOf("y", B)).isEqualTo(TaskState.READY);
    assertAnsweredAtFirstTry(y);
    story.finish();
  }

  private MessageId multicastFromBAndCrash(Interception held) {
    device.enqueue(B, "x");
    story.runUntil("B multicasts x", held::hasCaught);
    story.crash(B);
    return story.seen(Multicast.class).getLast().message();
  }

  private void restartB() {
    story.crash(B);
    story.start(B);
    story.runUntil("B is back", () -> story.isReady(B));
  }

  private List<Long> numbersSentByB() {
    return story.sent(packets().from(B).of(Submit.class)).stream()
        .map(packet -> ((Submit) packet.message()).bundle().number())
        .toList();
  }

  private void assertNeverDelivered(MessageId message) {
    story.runFor(ofSeconds(1));
    story.finish();
    assertThat(story.seen(Delivered.class))
        .flatExtracting(Delivered::messages)
        .isNotEmpty()
        .doesNotContain(message);
  }

  /** Shows that the group did the work, and not the client's retries. */
  private void assertAnsweredAtFirstTry(Call... calls) {
    for (Call call : calls) {
      assertThat(story.seen(Requested.class))
          .filteredOn(requested -> requested.attempt().operation().equals(call.operation()))
          .hasSize(1);
    }
  }
}
