package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.state.Device;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpeningTest extends GroupScenario {
  @Test
  void aNewSessionInheritsClaimsAndSupersedesTheOld() {
    a.send(manager.enqueue("x", "y"));
    Request finished = robot.claim();
    a.send(finished);

    SessionOpened opened = b.send(Device.open("robot")).result().getSessionOpened();

    assertThat(opened.getHeldList()).extracting(ClaimedTask::getId).containsExactly("x");
    assertThat(c.send(finished).taskIds()).containsExactly("x");
    Request late = robot.claim();
    assertThat(c.send(late).error()).isEqualTo(ErrorCode.SESSION_SUPERSEDED);
    for (Request question : List.of(Device.resolve(late), Device.lookUp(late))) {
      Reply answer = c.send(question).result();
      assertThat(answer.hasResolved()).isTrue();
      assertThat(answer.getResolved()).isEqualTo(Resolved.getDefaultInstance());
    }
  }

  @Test
  void aRepeatedOpeningListsWhatIsHeldNow() {
    Request open = Device.open("robot", "boot 1");
    a.send(manager.enqueue("x"));
    a.send(robot.claim());
    a.send(open);

    assertThat(b.send(open).result().getSessionOpened().getHeldCount()).isOne();
  }

  @Test
  void aKeyGetsTheSameSessionButNotItsSuccessorsTasks() {
    Request open = Device.open("scanner", "boot 1");
    String session = a.send(open).result().getSessionOpened().getSession();
    Device newer = group.open("scanner");
    a.send(manager.enqueue("x"));
    a.send(newer.claim());

    Reply again = b.send(open).result();

    assertThat(again.getReplayed()).isTrue();
    assertThat(again.getSessionOpened().getSession()).isEqualTo(session);
    assertThat(again.getSessionOpened().getHeldList()).isEmpty();
    assertThat(a.send(newer.claim()).answer().hasClaims()).isTrue();

    group.leap(Duration.ofHours(24).toMillis() + 1);
    assertThat(b.send(open).result().getSessionOpened().getSession()).isNotEqualTo(session);
  }

  @Test
  void namelessWorkersGetNamesOfTheirOwn() {
    SessionOpened first = a.send(Device.open("", "k")).result().getSessionOpened();
    SessionOpened second = a.send(Device.open("")).result().getSessionOpened();

    assertThat(first.getWorker()).isNotEmpty().isNotEqualTo(second.getWorker());
    assertThat(first.getSession()).doesNotContain(":").isNotEqualTo(second.getSession());
    assertThat(b.send(Device.open("", "k")).result().getSessionOpened()).isEqualTo(first);
  }

  @Test
  void unknownAndForeignSessionsCountAsExpired() {
    Request elsewhere = robot.claim().toBuilder().setZone("dock").build();
    a.send(Device.open("robot").toBuilder().setZone("dock").build());

    assertThat(a.send(new Device("made-up").claim()).error()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(a.send(elsewhere).error()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(a.send(robot.claim()).answer().hasClaims()).isTrue();
  }

  @Test
  void aLaggingReplicaNeitherDeniesAFreshSessionNorReadsThePast() {
    b.hearing = false;
    Device fresh = group.open("fresh");
    a.send(manager.enqueue("x"));

    Client read = b.send(Device.getTask("x"));
    Client claim = b.send(fresh.claim(10_000));
    assertThat(read.isWaiting()).isTrue();
    b.hearing = true;
    group.settle();

    assertThat(read.result().getTask().getId()).isEqualTo("x");
    assertThat(claim.taskIds()).containsExactly("x");
  }
}
