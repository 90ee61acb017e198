package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.WorkerInfo;
import org.junit.jupiter.api.Test;

/** The example robot, after losses of Wi-Fi that outlast the retry window and its session. */
class RobotTest extends ScriptedTest {
  private boolean isCompleted;

  @Test
  void goesOnFromWhatItHoldsUntilAnotherTakesItsName() throws Exception {
    cluster.script = this::receive;
    ProcessBuilder command = java("../examples/Robot.java", "dock", "robot");
    command.environment().keySet().removeIf(name -> name.startsWith("VIEWQ_"));
    command.environment().put("VIEWQ_NODES", cluster.node(1).address());
    Process robot = command.start();
    try {
      assertThat(robot.inputReader().lines())
          .containsExactly("picking 't': ", "completed 't'", "SESSION_SUPERSEDED");
      assertThat(robot.waitFor()).isEqualTo(1);
    } finally {
      robot.destroy();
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
