package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.WorkerInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The example robot, after losses of Wi-Fi that outlast the retry window and its session. */
class RobotTest extends ScriptedTest {
  private static final ClaimedTask TASK =
      ClaimedTask.newBuilder().setId("t").setAttempt(1).setToken(5).setLeaseMs(600_000).build();

  private final Set<Long> claimSeqs = new HashSet<>();
  private final Set<String> openings = new HashSet<>();
  private volatile List<ClaimedTask> heldAtReopening = List.of(TASK);
  private volatile List<ClaimedTask> heldAtRead = List.of(TASK);
  private volatile long completedToken;

  @Test
  void goesOnFromWhatItHoldsUntilAnotherTakesItsName() throws Exception {
    assertThat(run(this::receive))
        .containsExactly("picking 't': ", "completed 't'", "SESSION_SUPERSEDED");
    assertThat(completedToken).isEqualTo(5);
  }

  @Test
  void picksNothingTwiceThoughARestoreChangesItsToken() throws Exception {
    heldAtReopening = List.of(TASK.toBuilder().setToken(6).build());

    assertThat(run(this::receive))
        .containsExactly("picking 't': ", "completed 't'", "SESSION_SUPERSEDED");
    assertThat(completedToken).isEqualTo(6);
  }

  @Test
  void picksALaterTaskWithTheIdOfOneWhoseCompletionGotNoAnswer() throws Exception {
    heldAtRead = List.of();

    assertThat(run(this::receiveWithRecurringId))
        .containsExactly("picking 't': ", "picking 't': ", "SESSION_SUPERSEDED");
  }

  /** Returns what the robot prints before it fails. */
  private List<String> run(Consumer<Received> writes) throws Exception {
    cluster.answersOpenings = false;
    cluster.script = copy -> route(copy, writes);
    ProcessBuilder command = java("../examples/Robot.java", "dock", "robot");
    command.environment().keySet().removeIf(name -> name.startsWith("VIEWQ_"));
    command.environment().put("VIEWQ_NODES", cluster.node(1).address());
    Process robot = command.start();
    try {
      List<String> lines = robot.inputReader().lines().limit(10).toList();
      assertThat(lines).last().isEqualTo("SESSION_SUPERSEDED");
      assertThat(robot.waitFor()).isEqualTo(1);
      return lines;
    } finally {
      robot.destroy();
    }
  }

  private synchronized void route(Received copy, Consumer<Received> writes) {
    Reply.Builder reply = Reply.newBuilder();
    if (copy.request().hasOpenSession()) {
      openings.add(copy.request().getOpenSession().getKey());
      var opened = SessionOpened.newBuilder().setSession("s" + openings.size()).setWorker("robot");
      copy.answer(
          reply.setSessionOpened(
              openings.size() > 1 ? opened.addAllHeld(heldAtReopening) : opened));
    } else if (copy.request().hasGetWorker()) {
      List<ClaimedTask> held = openings.size() > 1 ? heldAtReopening : heldAtRead;
      copy.answer(reply.setWorker(WorkerInfo.newBuilder().addAllHeld(held)));
    } else if (copy.request().hasGetQueue()) {
      var settings = QueueSettings.newBuilder().setLeaseMs(TASK.getLeaseMs());
      copy.answer(reply.setQueue(QueueInfo.newBuilder().setSettings(settings)));
    } else if (copy.write().hasClaim() || copy.write().hasComplete()) {
      writes.accept(copy);
    } else {
      copy.answer(reply);
    }
  }

  /** Each completion is applied, and its answer lost for good. */
  private void receiveWithRecurringId(Received copy) {
    if (copy.write().hasComplete()) {
      copy.refuse(ErrorCode.OPERATION_EXPIRED);
      return;
    }
    claimSeqs.add(copy.write().getSeq());
    if (claimSeqs.size() <= 2) {
      copy.answer(Reply.newBuilder().setClaims(Claims.newBuilder().addTasks(TASK)));
    } else {
      copy.refuse(ErrorCode.SESSION_SUPERSEDED);
    }
  }

  /** The claim was applied long ago. The first completion never was, and the session expires. */
  private void receive(Received copy) {
    if (copy.write().hasClaim()) {
      copy.refuse(completedToken > 0 ? ErrorCode.SESSION_SUPERSEDED : ErrorCode.OPERATION_EXPIRED);
    } else if (copy.write().getSession().equals("s1")) {
      copy.refuse(ErrorCode.SESSION_EXPIRED);
    } else {
      completedToken = copy.write().getComplete().getToken();
      copy.answer(Reply.newBuilder());
    }
  }
}
