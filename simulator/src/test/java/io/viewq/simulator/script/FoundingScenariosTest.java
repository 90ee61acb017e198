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

import io.viewq.group.View;
import io.viewq.group.View.Cause;
import io.viewq.group.message.Message.Append;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.observe.Observation.Multicast;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** However a new group's start is interrupted, it is founded once, and is sturdy from then on. */
final class FoundingScenariosTest {
  private final Scenario story = new Scenario(Setup.plain(5));

  /** What befalls the two replicas that are ahead of the others. */
  enum Mishap {
    PARTITION,
    CRASH,
    REBOOT,
    WIPE
  }

  @ParameterizedTest
  @EnumSource
  void aFirstViewThatOnlyTwoLoggedIsFinishedOrReplaced(Mishap mishap) {
    interruptAt(Cause.FULL_ROSTER, mishap);
    assertThat(story.views()).isEmpty();
    assertFoundedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void aFoundingThatOnlyTwoLoggedIsFinishedOrRepeated(Mishap mishap) {
    interruptAt(Cause.FOUNDED, mishap);
    assertThat(story.views()).isNotEmpty().noneMatch(View::founded);
    assertFoundedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void aFirstViewThatOnlyItsSequencerDeliveredIsFinished(Mishap mishap) {
    Interception news = story.intercept(packets().of(Append.class, it -> it.stableIndex() > 0));
    story.start(A, B, C, D, E);
    story.runUntil("A delivers the first view", () -> !story.views().isEmpty());
    View first = story.views().getFirst();
    strikeAAndB(mishap);
    news.lift();

    assertFoundedOnce();
    assertThat(story.views()).startsWith(first);
  }

  @ParameterizedTest
  @EnumSource
  void aNewGroupWithNoTrafficSurvivesLosingTwoNodes(Mishap mishap) {
    story.start(A, B, C, D, E);
    story.runUntil("the first node is ready", () -> story.isReady(A));
    assertThat(story.seen(Multicast.class)).isEmpty();

    strikeAAndB(mishap);

    assertThat(story.await(story.openSession("device").enqueue(C, "x")).hasEnqueued()).isTrue();
    assertThat(story.logs().holdersOf("x")).containsExactly(C, D, E);
    assertFoundedOnce();
  }

  /** Otherwise a power cut would leave it blank, and two lost disks would then be three. */
  @Test
  void aGroupIsNotFoundedUntilEveryAdmissionIsOnDisk() {
    Interception news =
        story.intercept(packets().to(B).of(Append.class, it -> it.stableIndex() > 0));
    story.start(A, B, C, D, E);
    story.runUntil("A delivers the first view", () -> !story.views().isEmpty());
    story.node(B).setDiskStalled(true);
    news.lift();
    story.runFor(ofMillis(500));
    assertThat(story.seen(ViewDelivered.class)).anyMatch(it -> it.replica().node().equals(B));

    assertThat(story.views()).noneMatch(View::founded);
    story.node(B).setDiskStalled(false);
    assertFoundedOnce();
  }

  /** E is the last to be a candidate, but may be the only one who knows that the group lives on. */
  @Test
  void oneHostsRecordKeepsAllFromFoundingTheGroup() {
    story.start(E);
    story.node(E).forbidFounding(0);
    story.start(A, B, C, D);
    story.runFor(ofSeconds(10));

    assertThat(story.views()).isEmpty();
    assertThat(story.node(A).status(0).waitingFor()).contains("not new");
  }

  /** As when two founders that stopped in the first moments return long after the others left. */
  @Test
  void theRecordAlsoOutweighsAFirstViewThatFoundedNothing() {
    Interception lost = story.intercept(packets().to(C, D, E).carrying(Cause.FULL_ROSTER));
    story.start(A, B, C, D, E);
    story.awaitLogged(B, it -> it.cause() == Cause.FULL_ROSTER);
    story.runFor(ofMillis(20));
    story.crash(A, B);
    story.runFor(ofSeconds(1));
    lost.lift();

    story.node(E).forbidFounding(0);
    story.start(A, B);
    story.runFor(ofSeconds(10));

    assertThat(story.views()).isEmpty();
  }

  private void interruptAt(Cause cause, Mishap mishap) {
    Interception lost = story.intercept(packets().to(C, D, E).carrying(cause));
    story.start(A, B, C, D, E);
    View view = story.awaitLogged(B, it -> it.cause() == cause);
    story.runFor(ofMillis(20));
    assertThat(story.logs().holdersOf(view)).containsExactly(A, B);

    strikeAAndB(mishap);
    lost.lift();
    story.runFor(ofSeconds(5));
    assertThat(List.of(A, B, C, D, E)).noneMatch(story::isReady);
  }

  private void strikeAAndB(Mishap mishap) {
    switch (mishap) {
      case PARTITION -> story.partition(A, B);
      case CRASH -> story.crash(A, B);
      case REBOOT -> story.reboot(A, B);
      case WIPE -> story.wipe(A, B);
    }
  }

  private void assertFoundedOnce() {
    story.finish();
    assertThat(story.views()).filteredOn(view -> view.id() == 1).hasSize(1);
    assertThat(story.views()).filteredOn(view -> view.cause() == Cause.FOUNDED).hasSize(1);
  }
}
