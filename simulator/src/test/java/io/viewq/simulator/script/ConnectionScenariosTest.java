package io.viewq.simulator.script;

import static io.viewq.simulator.script.Packets.packets;
import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.B;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Setup;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which processes a late message can reach. The simulator must be no kinder than TCP. */
final class ConnectionScenariosTest {
  private final Scenario story = Scenario.founded(Setup.plain(3));
  private final Session device = story.openSession("device");
  private final Interception late = holdAnEntryForB();

  private Interception holdAnEntryForB() {
    story.runFor(Duration.ofMillis(100));
    story.intercept(packets().to(C));
    Interception held = story.intercept(packets().from(A).to(B));
    device.enqueue(A, "x");
    story.awaitHolders("x", A);
    held.lift();
    return held;
  }

  /** So only the late message can bring the entry, and no flush makes it outdated. */
  @BeforeEach
  void loseAllThatFollows() {
    story.intercept(packets());
  }

  @Test
  void itArrivesWhileBothEndsRun() {
    assertThat(arrivesAfter(Duration.ofSeconds(5))).isTrue();
  }

  @Test
  void itOutlivesItsSenderUntilTheReceiverClosesItsEnd() {
    story.reboot(A);
    assertThat(arrivesAfter(Duration.ofMillis(100))).isTrue();
  }

  @Test
  void itIsLostOnceTheReceiverHasNoticedTheSilence() {
    story.reboot(A);
    assertThat(arrivesAfter(Duration.ofSeconds(3))).isFalse();
  }

  @Test
  void itIsLostOnceTheSendersNextProcessHasConnected() {
    story.reboot(A);
    story.start(A);
    assertThat(arrivesAfter(Duration.ofMillis(100))).isFalse();
  }

  @Test
  void itDoesNotReachTheReceiversNextProcess() {
    story.crash(B);
    story.start(B);
    assertThat(arrivesAfter(Duration.ofMillis(100))).isFalse();
  }

  /** Nothing else keeps it out: the protocol would take it. */
  @Test
  void aScenarioCanStillForceItOnTheNextProcess() {
    story.crash(B);
    story.start(B);
    story.runFor(Duration.ofMillis(100));
    late.release();
    story.runUntil("B holds it", () -> story.logs().holdersOf("x").contains(B));
  }

  private boolean arrivesAfter(Duration delay) {
    story.runFor(delay);
    late.releaseIntoConnections();
    story.runFor(Duration.ofMillis(100));
    return story.logs().holdersOf("x").contains(B);
  }
}
