package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Incarnation;
import io.viewq.group.View;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Packet;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** All five machines lose power. Each story begins just after a claim has been acknowledged. */
final class PowerCutScenariosTest extends DeviceStory {
  /** The steps of a cold start, each known by the message that is then on its way. */
  enum Step {
    FIRST_PROMISE,
    SECOND_WEDGE,
    SECOND_PROMISE,
    VIEW_SENT,
    VIEW_SYNCED,
    VIEW_STABLE;

    boolean isShownBy(Packet packet, List<Packet> viewsSent) {
      Message message = packet.message();
      return switch (this) {
        case FIRST_PROMISE -> message instanceof Message.Promise it && it.asking() == 1;
        case SECOND_WEDGE -> message instanceof Message.Wedge it && it.asking() == 2;
        case SECOND_PROMISE -> message instanceof Message.Promise it && it.asking() == 2;
        case VIEW_SENT -> !viewsSent.isEmpty();
        case VIEW_SYNCED -> message instanceof Message.Ack it && it.match() >= endOf(viewsSent);
        case VIEW_STABLE ->
            message instanceof Message.Append it && it.stableIndex() >= endOf(viewsSent);
      };
    }

    private static long endOf(List<Packet> appends) {
      return !appends.isEmpty() && appends.getLast().message() instanceof Message.Append append
          ? append.previous().index() + append.entries().size()
          : Long.MAX_VALUE;
    }
  }

  private Call claim;

  @BeforeEach
  void claimX() {
    enqueue(A, "x");
    claim = robot.claim(A);
    story.await(claim);
    story.reboot(ALL);
  }

  @Test
  void justAfterAnAcknowledgement() {
    assertTheGroupReturnsWithTheClaim();
  }

  @ParameterizedTest
  @EnumSource
  void duringAColdStart(Step step) {
    cutPowerAt(step);

    assertTheGroupReturnsWithTheClaim();
  }

  @ParameterizedTest
  @EnumSource
  void duringAColdStartTwiceOver(Step step) {
    cutPowerAt(step);
    cutPowerAt(step);

    assertTheGroupReturnsWithTheClaim();
  }

  @Test
  void betweenARenameAndItsDirectorysSync() {
    List<Incarnation> before = Stream.of(ALL).map(this::incarnationOf).toList();

    // A cut keeps or undoes the rename by chance, so each node goes through several.
    for (int round = 0; round < 4; round++) {
      Stream.of(ALL).map(story::node).forEach(this::cutPowerAfterARename);
    }

    assertTheGroupReturnsWithTheClaim();
    assertThat(Stream.of(ALL).map(node -> incarnationOf(node).disk()))
        .isEqualTo(before.stream().map(Incarnation::disk).toList());
  }

  private void cutPowerAt(Step step) {
    List<Packet> viewsSent = watch(packet -> appends(packet, View.Cause.COLD_START));
    List<Packet> signs = watch(packet -> step.isShownBy(packet, viewsSent));
    story.start(ALL);
    story.runUntil("the cold start reaches " + step, () -> !signs.isEmpty());
    assertThat(Stream.of(ALL)).noneMatch(story::isReady);
    story.reboot(ALL);
    story.runFor(Duration.ofSeconds(1));
  }

  /** Cuts the power at each change that start-up makes to the disk, until one follows a rename. */
  private void cutPowerAfterARename(Node node) {
    boolean renamed = false;
    for (int changes = 0; !renamed; changes++) {
      node.strikeDuringDiskWork(changes, () -> {});
      node.start();
      assertThat(node.isRunning()).as("start-up ended without a rename").isFalse();
      renamed = node.disk().hasUnsyncedRename();
      node.reboot();
    }
  }

  private void assertTheGroupReturnsWithTheClaim() {
    story.start(ALL);
    story.awaitView(ALL);

    assertThat(causes()).contains(View.Cause.COLD_START);
    Reply replay = story.resend(claim, E);
    assertThat(replay.getReplayed()).isTrue();
    assertThat(replay.getClaims()).isEqualTo(claim.decision().reply().getClaims());
    assertThat(story.stateOf("x", D)).isEqualTo(TaskState.CLAIMED);
    story.finish();
  }
}
