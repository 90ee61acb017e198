package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.Device;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of requests that are held up until their clients have gone on to something else. */
class LateCopiesTest extends GroupScenario {
  private static final long AFTER_THE_WINDOW = FakeGroup.RETRY_WINDOW_MILLIS + 5_000;

  @Test
  void writesThatGotNoAnswerDoNothingWhenTheirReplicaReturns() {
    a.send(manager.enqueue("held", "ready"));
    a.send(robot.claim());
    Configure.Builder pause = Configure.newBuilder().setQueue(Device.QUEUE).setPaused(true);
    Request claim = robot.claim();
    c.sending = false;
    List<Client> clients =
        List.of(
            c.send(manager.release("held")),
            c.send(claim),
            c.send(robot.claim(60_000)),
            c.send(Device.edit(manager.claim(), write -> write.setConfigure(pause))));
    c.setServing(false);
    group.pass(4_000);
    assertThat(clients).extracting(Client::error).containsOnly(ErrorCode.OUTCOME_UNKNOWN);

    letSend(c);

    assertThat(stateOf("held")).isEqualTo(TaskState.CLAIMED);
    assertThat(stateOf("ready")).isEqualTo(TaskState.READY);
    assertThat(a.send(claim).taskIds()).containsExactly("ready");
  }

  @Test
  void aReplicaThatIsCutOffGivesUpAWriteOnlyOnceItHasExpired() {
    c.sending = false;
    Client client = c.send(manager.enqueue("x"));
    c.setServing(false);
    for (long millis = 0; client.isWaiting() && millis < 4_000; millis += Dispatcher.TICK_MILLIS) {
      group.pass(Dispatcher.TICK_MILLIS);
    }
    assertThat(client.error()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);

    group.pass(10);
    letSend(c);

    assertThat(a.send(Device.getTask("x")).error()).isEqualTo(ErrorCode.TASK_NOT_FOUND);
  }

  @Test
  void aWriteIsAppliedForAsLongAsItsCallerWaits() {
    c.sending = false;
    Client client = c.send(manager.enqueue("x"));
    group.pass(3_850);
    letSend(c);

    assertThat(client.result().getEnqueued().getTasks(0).getCreated()).isTrue();
  }

  @Test
  void aWaitingClaimOutlastsACopyThatExpires() {
    a.send(manager.enqueue("x"));
    c.sending = false;
    Client client = c.send(robot.claim(60_000));
    group.pass(10_000);
    letSend(c);

    assertThat(client.taskIds()).containsExactly("x");
  }

  @Test
  void downtimeThatASenderHasNotHeardOfFailsNoWrite() {
    c.hearing = false;
    group.resume(Long.MAX_VALUE, 60_000);
    Client client = c.send(manager.enqueue("x"));
    c.hearing = true;
    group.settle();

    assertThat(client.result().getEnqueued().getTasks(0).getCreated()).isTrue();
  }

  @Test
  void aWriteThatHasWaitedOutAPauseIsRefusedAndAReadIsNot() {
    assertThat(sendAfterWaiting(3_000, manager.enqueue("x")).error())
        .isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(sendAfterWaiting(3_000, Device.getTask("x")).error())
        .isEqualTo(ErrorCode.TASK_NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 150, 3_000})
  void anOpeningThatWasGivenUpDoesNotEndTheNextSession(long patienceMillis) {
    c.sending = false;
    Client first = c.send(Device.open("scanner", "first"));
    group.pass(patienceMillis);
    Device scanner = open(Device.open("scanner", "second"));
    group.pass(patienceMillis == 0 ? 250 : 0);
    letSend(c);

    assertThat(first.error()).isEqualTo(ErrorCode.NO_QUORUM);
    assertIsLive(scanner);
  }

  @ParameterizedTest
  @ValueSource(longs = {30, 50, 100})
  void norDoesOneThatWasGivenUpInAShortPause(long patienceMillis) {
    raiseLevel();
    c.sending = false;
    c.send(Device.open("scanner", "first"));
    group.stall(patienceMillis);
    Device scanner = open(Device.open("scanner", "second"));
    group.stall(170 - patienceMillis);

    letSend(c);

    assertIsLive(scanner);
  }

  @Test
  void norDoesOneWhoseThreadStoodStillAfterItWasDated() {
    Client first = new Client();
    first.arrivedMillis = OptionalLong.of(group.monotonicMillis());
    group.stall(150);
    Device scanner = open(Device.open("scanner", "second"));
    group.stall(20);

    c.submit(Device.open("scanner", "first"), first);
    group.settle();

    assertIsLive(scanner);
  }

  @Test
  void butOneThatIsDatedALittleEarlySupersedesTheOneThatItFollows() {
    raiseLevel();
    Device scanner = open(Device.open("scanner", "first"));

    sendAfterWaiting(20, Device.open("scanner", "second")).result();

    assertThat(a.send(scanner.claim()).error()).isEqualTo(ErrorCode.SESSION_SUPERSEDED);
  }

  @Test
  void norDoesOneThatHasWaitedInASocket() {
    group.pass(1_000);
    Device scanner = open(Device.open("scanner", "second"));
    group.pass(500);

    sendAfterWaiting(1_000, Device.open("scanner", "first"));

    assertIsLive(scanner);
  }

  @Test
  void norDoesOneThatWasOnItsWayToTheNodeForAMoment() {
    Request first = Device.open("scanner", "first");
    Device scanner = open(Device.open("scanner", "second"));

    arriveSoonAndBeHeldUp(first);

    assertIsLive(scanner);
  }

  @Test
  void anOpeningWhoseCallerHasHungUpEndsNoSession() {
    c.submit(Device.open("robot", "first")).leave();
    group.settle();

    assertIsLive(robot);
  }

  @Test
  void anOpeningThatWasOvertakenSupersedesIfItIsSentAgain() {
    Request open = Device.open("robot", "key");
    c.sending = false;
    c.send(open);
    group.pass(1_000);
    Device rival = group.open("robot");
    letSend(c);

    assertIsLive(open(open));
    assertThat(a.send(rival.claim()).error()).isEqualTo(ErrorCode.SESSION_SUPERSEDED);
  }

  @Test
  void aCopyOfAnyEarlierOpeningIsRecognisedLongAfterTheWindow() {
    List<Request> openings =
        List.of(Device.open("scanner", "first"), Device.open("scanner", "second"));
    open(openings.getFirst());
    Device scanner = open(openings.getLast());
    group.leap(AFTER_THE_WINDOW);
    b.dispatcher.writeBack();
    b.restart();

    for (Request opening : openings) {
      assertThat(b.send(opening).result().getReplayed()).isTrue();
    }
    assertIsLive(scanner);
  }

  @Test
  @KnownIssue("without a generation, it looks just like one that its client has given up")
  void aBareOpeningThatIsHeldUpIsRefusedIfAnotherWasAnsweredJustBeforeIt() {
    open(Device.open("scanner", "first"));

    assertThat(arriveSoonAndBeHeldUp(Device.open("scanner", "second")).error())
        .isEqualTo(ErrorCode.NO_QUORUM);
  }

  private void raiseLevel() {
    group.pass(Dispatcher.TICK_MILLIS);
  }

  private Client arriveSoonAndBeHeldUp(Request opening) {
    group.pass(50);
    c.sending = false;
    Client client = c.send(opening);
    group.pass(400);
    letSend(c);
    return client;
  }

  private Client sendAfterWaiting(long millis, Request request) {
    Client client = new Client();
    client.waitedMillis = millis;
    c.submit(request, client);
    group.settle();
    return client;
  }

  private Device open(Request opening) {
    return new Device(a.send(opening).result().getSessionOpened().getSession());
  }

  private void letSend(FakeGroup.Node node) {
    node.setServing(true);
    node.sending = true;
    group.settle();
  }

  private void assertIsLive(Device device) {
    assertThat(a.send(device.claim()).result().hasClaims()).isTrue();
  }
}
