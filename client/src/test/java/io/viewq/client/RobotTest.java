package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.WorkerInfo;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example robot, after losses of Wi-Fi that outlast the retry window and its session. */
class RobotTest extends ScriptedTest {
  @TempDir private Path directory;
  private boolean isCompleted;
  private int restores;
  private final Set<Long> claimSeqs = new HashSet<>();

  @Test
  void goesOnFromWhatItHoldsUntilAnotherTakesItsName() throws Exception {
    cluster.script = this::receive;
    assertThat(run()).containsExactly("picking 't': ", "completed 't'", "SESSION_SUPERSEDED");
  }

  @Test
  void picksNothingTwiceThoughARestoreChangesItsToken() throws Exception {
    cluster.script =
        copy -> {
          if (copy.request().hasGetWorker()) {
            copy.answer(Reply.newBuilder().setWorker(WorkerInfo.newBuilder().addHeld(nextToken())));
          } else {
            receive(copy);
          }
        };
    assertThat(run()).containsExactly("picking 't': ", "completed 't'", "SESSION_SUPERSEDED");
  }

  @Test
  void picksALaterTaskWithTheIdOfOneWhoseCompletionGotNoAnswer() throws Exception {
    cluster.script = this::receiveWithRecurringId;
    assertThat(run()).containsExactly("picking 't': ", "picking 't': ", "SESSION_SUPERSEDED");
  }

  @Test
  @Tag("slow")
  void givesBackATaskThatKeepsEndingIt() throws Exception {
    cluster.answersOpenings = false;
    cluster.script =
        copy -> {
          if (copy.request().hasOpenSession()) {
            var opened = SessionOpened.newBuilder().setSession("s").setWorker("倉".repeat(40));
            opened.addAllHeld(claimed("t").getClaims().getTasksList());
            copy.answer(Reply.newBuilder().setSessionOpened(opened));
          } else if (copy.write().getRequeue().hasReason()) {
            copy.answer(Reply.newBuilder());
          } else {
            copy.refuse(ErrorCode.SESSION_SUPERSEDED);
          }
        };
    for (int start = 0; start < 3; start++) {
      assertThat(run()).containsExactly("picking 't': ", "SESSION_SUPERSEDED");
    }
    assertThat(run()).containsExactly("gave up 't'", "SESSION_SUPERSEDED");
  }

  /** Returns what the robot prints before it fails. */
  private List<String> run() throws Exception {
    ProcessBuilder command =
        java("-Djava.io.tmpdir=" + directory, "../examples/Robot.java", "dock", "robot");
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

  private synchronized ClaimedTask nextToken() {
    return ClaimedTask.newBuilder().setId("t").setAttempt(1).setToken(++restores).build();
  }

  /** Each completion is applied, and its answer lost for good. */
  private synchronized void receiveWithRecurringId(Received copy) {
    if (copy.request().hasGetWorker()) {
      copy.answer(Reply.newBuilder().setWorker(WorkerInfo.getDefaultInstance()));
    } else if (copy.write().hasClaim()) {
      claimSeqs.add(copy.write().getSeq());
      if (claimSeqs.size() <= 2) {
        copy.answer(claimed("t"));
      } else {
        copy.refuse(ErrorCode.SESSION_SUPERSEDED);
      }
    } else if (copy.write().hasComplete()) {
      copy.refuse(ErrorCode.OPERATION_EXPIRED);
    } else {
      copy.answer(Reply.newBuilder());
    }
  }

  /** The claim was applied long ago. The first completion never was, and the session expires. */
  private synchronized void receive(Received copy) {
    if (copy.request().hasGetWorker()) {
      var held = WorkerInfo.newBuilder().addAllHeld(claimed("t").getClaims().getTasksList());
      copy.answer(Reply.newBuilder().setWorker(held));
    } else if (copy.write().hasClaim()) {
      copy.refuse(isCompleted ? ErrorCode.SESSION_SUPERSEDED : ErrorCode.OPERATION_EXPIRED);
    } else if (copy.write().hasComplete() && copy.write().getSeq() > 1) {
      copy.refuse(ErrorCode.SESSION_EXPIRED);
    } else {
      isCompleted |= copy.write().hasComplete();
      copy.answer(Reply.newBuilder());
    }
  }
}
