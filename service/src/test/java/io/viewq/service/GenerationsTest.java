package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.state.Device;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Openings that name the session which they replace. */
class GenerationsTest extends GroupScenario {
  private static final String WORKER = "scanner";

  @Test
  void aWorkersGenerationIsTheNumberOfItsNewestSession() {
    assertThat(generation()).isZero();

    String first = open("first", 0);
    assertThat(first).endsWith("-" + generation());

    String second = open("second", generation());
    assertThat(second).endsWith("-" + generation()).isNotEqualTo(first);
    assertThat(a.send(new Device(first).claim()).error()).isEqualTo(ErrorCode.SESSION_SUPERSEDED);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 50, 200, 3_600_000})
  void anOpeningThatWasGivenUpEndsNoLaterSessionHoweverNewItLooks(long delayMillis) {
    open("first", 0);
    Request givenUp = Device.open(WORKER, "given up", generation());
    String newer = open("newer", generation());
    group.leap(delayMillis);

    assertRefused(c.send(givenUp).answer());
    assertIsLive(newer);
  }

  @Test
  void aRefusedOpeningSucceedsUnderTheSameKey() {
    open("first", 0);
    Reply refusal = b.send(Device.open(WORKER, "second", 0)).answer();
    assertRefused(refusal);

    Reply opened =
        b.send(Device.open(WORKER, "second", refusal.getFailure().getGeneration())).result();

    assertThat(opened.getReplayed()).isFalse();
    assertIsLive(opened.getSessionOpened().getSession());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 12_345})
  void aKnownKeyReplaysWhateverItReplaces(long replaces) {
    String first = open("first", 0);
    String second = open("second", generation());

    Reply again = c.send(Device.open(WORKER, "first", replaces)).result();

    assertThat(again.getReplayed()).isTrue();
    assertThat(again.getSessionOpened().getSession()).isEqualTo(first);
    assertIsLive(second);
  }

  @Test
  void aGenerationThatNeverWasIsRefusedToo() {
    assertRefused(a.send(Device.open(WORKER, "first", 7)).answer());
  }

  @Test
  void anExpiredSessionIsNoneWhetherOrNotItsReplicaHasSweptIt() {
    open("first", 0);
    long expired = generation();
    a.dispatcher.writeBack();
    group.leap(Duration.ofHours(24).toMillis() + 1);
    group.open("another");
    a.dispatcher.writeBack();

    for (FakeGroup.Node node : new FakeGroup.Node[] {a, b}) {
      assertThat(node.send(Device.getWorker(WORKER)).result().getWorker().getGeneration()).isZero();
      assertRefused(node.send(Device.open(WORKER, "second", expired)).answer());
    }
    assertIsLive(open("second", 0));
  }

  @Test
  void anOpeningThatIsHeldUpSupersedesOneThatWasAnsweredJustBeforeIt() {
    open("first", 0);
    Request second = Device.open(WORKER, "second", generation());
    group.pass(50);
    c.sending = false;
    Client client = c.send(second);
    group.pass(400);
    c.sending = true;
    group.settle();

    assertIsLive(client.result().getSessionOpened().getSession());
  }

  @Test
  void aBareOpeningThatWasHeldUpYieldsToOneThatNamesItsGeneration() {
    OpenSession.Builder bare = OpenSession.newBuilder().setWorker(WORKER);
    c.sending = false;
    Client late = c.send(Device.open(WORKER).toBuilder().setOpenSession(bare).build());
    group.pass(1_000);
    String newer = open("newer", 0);
    c.sending = true;
    group.settle();

    assertThat(late.error()).isEqualTo(ErrorCode.NO_QUORUM);
    assertIsLive(newer);
  }

  private String open(String key, long replaces) {
    return a.send(Device.open(WORKER, key, replaces)).result().getSessionOpened().getSession();
  }

  private long generation() {
    return b.send(Device.getWorker(WORKER)).result().getWorker().getGeneration();
  }

  private void assertRefused(Reply reply) {
    assertThat(reply.getFailure().getCode()).isEqualTo(ErrorCode.GENERATION_MISMATCH);
    assertThat(reply.getFailure().hasGeneration()).isTrue();
    assertThat(reply.getFailure().getGeneration()).isEqualTo(generation());
  }

  private void assertIsLive(String session) {
    assertThat(a.send(new Device(session).claim()).result().hasClaims()).isTrue();
  }
}
