package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.flush.Consent;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Interception;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** D replaces C, and dies just as it has got the group's fourth seat. */
final class MoveOfThreeScenariosTest extends MoveStory {
  MoveOfThreeScenariosTest() {
    super(3);
  }

  @Test
  void theOtherTwoGoOn() {
    enqueue(A, "x");
    story.crash(C);
    awaitSeatOfD();

    story.crash(D);
    story.runFor(ofSeconds(20));

    assertThat(story.isReady(A)).isTrue();
    assertThat(lineup().replicas()).containsExactly(A, B, D);
    enqueue(B, "y");
    story.finish();
  }

  /** A and B are a majority of the three seats, but not of the four that answer for the entry. */
  @Test
  void anEntryBehindANewSeatNeedsAMajorityOfTheNewRoster() {
    Interception toOthers = story.intercept(packets().to(C, D).carrying(Cause.SEATED));
    Interception toB = story.intercept(packets().to(B).carrying(Cause.SEATED));
    story.wish(A, B, D);
    story.awaitLogged(A, view -> view.cause() == Cause.SEATED);
    Call behind = manager.enqueue(A, "x");
    story.awaitHolders("x", A);

    toB.lift();
    story.awaitHolders("x", A, B);
    story.runFor(Duration.ofMillis(300));

    assertThat(lineup().replicas()).hasSize(4);
    assertThat(behind.isDecided()).isFalse();
    toOthers.lift();
    story.finish();
  }

  /** Only A and B hold the view that seats D, and A's copy is then lost. */
  @Test
  void aSeatThatTheOldRosterMadeStableOutlastsTheSequencer() {
    enqueue(A, "x");
    Interception toOthers = story.intercept(packets().to(C, D).carrying(Cause.SEATED));
    story.wish(A, B, D);
    awaitDelivered(Cause.SEATED);
    View seating = story.views().getLast();

    story.wipe(A);
    toOthers.lift();

    awaitDelivered(Cause.FAILOVER);
    assertThat(story.views().getLast().index()).isGreaterThan(seating.index());
    story.finish();
  }

  @Test
  @KnownIssue("two of a view's four members are no majority of it")
  void theOtherTwoWaitIfBothDieAtOnce() {
    loseBothAtOnce();

    assertThat(story.isReady(A)).isFalse();
    assertNoViewForms(A, B);
  }

  @Test
  void theGroupGoesOnOnceEitherIsBack() {
    loseBothAtOnce();

    story.start(D);

    story.awaitView(A, B, D);
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void anOperatorEndsTheWaitIfBothDisksAreGone() {
    loseBothAtOnce();
    story.dismissCheckers();
    story.wipe(D);
    story.start(D);
    story.runFor(ofSeconds(5));

    assertThat(story.node(A).recover(0, Consent.TO_NEWEST_LOG)).isTrue();

    story.awaitView(A, B, D);
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.READY);
  }

  private void loseBothAtOnce() {
    enqueue(A, "x");
    awaitSeatOfD();
    story.crash(C, D);
    story.runFor(ofSeconds(20));
  }

  private void awaitSeatOfD() {
    story.wish(A, B, D);
    story.awaitLogged(A, view -> view.cause() == Cause.SEATED);
  }
}
