package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request reaches a node that has just been cut off or paused, and its client goes on. */
final class GivenUpScenariosTest extends DeviceStory {
  @ParameterizedTest
  @CsvSource({"false, 1", "false, 30", "true, 1", "true, 30"})
  void anOpeningDoesNotEndTheNextSession(boolean isPaused, int seconds) {
    loseE(isPaused);
    OpenSession.Builder open = OpenSession.newBuilder().setWorker("scanner").setKey("given up");
    story.send(story.prepare(Request.newBuilder().setOpenSession(open)), E);
    story.runFor(Duration.ofSeconds(seconds));
    Session scanner = story.openSession("scanner");

    regainE();

    succeed(scanner, A, Verbs.claim());
    story.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReleaseDoesNotTakeATaskThatIsClaimedLater(boolean isPaused) {
    loseE(isPaused);
    Operation release = manager.prepare(Verbs.release("x"));
    story.send(release, E);
    story.runFor(Duration.ofSeconds(6));
    hold("x", Duration.ofHours(1));

    regainE();

    boolean wasApplied = story.resolve(release, A).await().getResolved().hasOriginal();
    story.finish();
    assertThat(wasApplied).isFalse();
    assertThat(story.stateOf("x", A)).isEqualTo(TaskState.CLAIMED);
  }

  @Test
  void anOpeningThatWasHeldUpOutsideTheClusterDoesNotEndTheNextSession() {
    OpenSession.Builder open = OpenSession.newBuilder().setWorker("scanner").setKey("given up");
    Operation inAProxy = story.prepare(Request.newBuilder().setOpenSession(open.setReplaces(0)));
    Session scanner = story.openSession("scanner");
    story.runFor(Duration.ofSeconds(30));

    Reply late = story.send(inAProxy, E).await();

    assertThat(late.getFailure().getCode()).isEqualTo(ErrorCode.GENERATION_MISMATCH);
    succeed(scanner, A, Verbs.claim());
    story.finish();
  }

  private void loseE(boolean isPaused) {
    if (isPaused) {
      story.node(E).setPaused(true);
    } else {
      story.partition(E);
    }
  }

  private void regainE() {
    story.node(E).setPaused(false);
    story.mend();
    story.runFor(Duration.ofSeconds(5));
    assertThat(story.isReady(E)).isTrue();
  }
}
