package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.C;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.simulator.clients.Call;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.observe.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Who gets a task, and who ends the hold on it, when several try at once or a device is gone. */
final class HolderScenariosTest extends DeviceStory {
  private static final Duration LEASE = Duration.ofMillis(500);
  private static final int WAIT_MILLIS = 30_000;

  /** They are 2 ms apart, and span both the lease's end and the requeue, some 400 ms later. */
  private static final int RACES = 260;

  private enum Winner {
    COMPLETION,
    COMPLETION_OF_A_MARKED_TASK,
    RELEASE,
    EXPIRY
  }

  @Test
  void completionAgainstReleaseCancelAndExpiryHasOneWinner() {
    Configure.Builder lapsing = Configure.newBuilder().setQueue(Queues.LAPSING);
    succeed(manager, A, Verbs.configure(lapsing.setOnOverdue(OnOverdue.REQUEUE)));

    List<NodeId> nodes = new ArrayList<>(List.of(ALL));
    Set<Winner> winners = EnumSet.noneOf(Winner.class);
    for (int race = 0; race < RACES; race++) {
      winners.add(race("t" + race, LEASE.plusMillis(2L * race - 50), nodes));
      Collections.rotate(nodes, 1);
    }

    assertThat(winners).containsExactly(Winner.values());
    assertThat(queue(Queues.OUTCOMES, E).getReady()).isEqualTo(RACES);
    story.finish();
  }

  @Test
  void aParkedClaimWhoseDeviceHasLeftTakesNoTask() {
    Copy parked = park(robot.prepare(Verbs.claim().setWaitMs(WAIT_MILLIS)), C);

    parked.hangUp();
    enqueue(A, "x");
    story.runFor(Duration.ofMillis(WAIT_MILLIS).plusSeconds(1));

    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aParkedClaimThatResumesElsewhereTakesOneTaskAlthoughItsSilentReplicaWakes() {
    Operation claim = robot.prepare(Verbs.claim().setWaitMs(WAIT_MILLIS));
    Copy first = park(claim, C);
    story.node(C).setPaused(true);
    Copy second = park(claim, D);

    enqueue(A, "x", "y");
    Reply resumed = second.await();
    story.node(C).setPaused(false);

    assertThat(first.await().getClaims()).isEqualTo(resumed.getClaims());
    assertThat(story.stateOf("x", C)).isEqualTo(TaskState.CLAIMED);
    assertThat(story.stateOf("y", C)).isEqualTo(TaskState.READY);
    story.finish();
  }

  @Test
  void aTaskTakenByAVanishedDeviceIsFoundUnderItsWorker() {
    Copy parked = park(robot.prepare(Verbs.claim().setWaitMs(WAIT_MILLIS)), C);
    List<Packet> woken =
        watch(packet -> packet.from().equals(C) && packet.message() instanceof Message.Submit);
    enqueue(A, "x");
    story.runUntil("the claim is on its way to the sequencer", () -> !woken.isEmpty());

    parked.hangUp();
    story.runFor(Duration.ofSeconds(1));

    assertThat(parked.isAnswered()).isFalse();
    assertThat(story.await(story.call(E, Verbs.getWorker("robot"))).getWorker().getHeldList())
        .extracting(ClaimedTask::getId)
        .containsExactly("x");
    story.finish();
  }

  /** Sends the three writes in one instant, to different nodes, that long after the claim. */
  private Winner race(String id, Duration after, List<NodeId> nodes) {
    succeed(manager, A, Verbs.enqueue(Queues.LAPSING, Verbs.task(id).setReplyTo(Queues.OUTCOMES)));
    ClaimedTask task = succeed(robot, A, Verbs.claim(id, LEASE)).getClaims().getTasks(0);
    story.runFor(after);

    Call complete = robot.write(nodes.get(0), Verbs.complete(task));
    Call release = manager.write(nodes.get(1), Verbs.release(id));
    Call cancel = manager.write(nodes.get(2), Verbs.cancel(id));
    boolean completed = !story.await(complete).hasFailure();
    boolean released = !story.await(release).hasFailure();
    boolean cancelled = !story.await(cancel).hasFailure();
    story.runFor(Duration.ofMillis(200));

    assertThat(story.stateOf(id, E))
        .isEqualTo(completed ? TaskState.COMPLETED : TaskState.CANCELLED);
    if (completed) {
      assertThat(released).isFalse();
      return cancelled ? Winner.COMPLETION_OF_A_MARKED_TASK : Winner.COMPLETION;
    }
    assertThat(complete.decision().code()).isEqualTo(ErrorCode.STALE_TOKEN);
    return released ? Winner.RELEASE : Winner.EXPIRY;
  }

  private Copy park(Operation claim, NodeId node) {
    long position = story.node(A).delivered(0).position();
    story.runFor(Duration.ofMillis(100));
    Copy copy = story.send(claim, node);
    story.runFor(Duration.ofSeconds(1));
    assertThat(copy.isAnswered()).isFalse();
    assertThat(story.node(A).delivered(0).position()).isEqualTo(position);
    return copy;
  }
}
