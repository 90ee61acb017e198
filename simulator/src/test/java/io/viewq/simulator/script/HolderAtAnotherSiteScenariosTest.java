package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.D;
import static io.viewq.simulator.script.Scenario.E;
import static io.viewq.simulator.script.Scenario.F;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** D, E and F are a warehouse with a queue that requeues. A is a node of the head office. */
final class HolderAtAnotherSiteScenariosTest {
  private static final String ZONE = "wh-dry";
  private static final Duration LEASE = ofSeconds(3);

  private final Scenario story =
      Scenario.founded(Setup.plain(3).with(new Sites(List.of("hq", "wh"), 1, "")));
  private String session = "";
  private long seq;

  @BeforeEach
  void requeueOverdueTasks() {
    story.dismissCheckers(); // They know only the run's own zones.
    OpenSession.Builder open = OpenSession.newBuilder().setWorker("robot").setKey("first");
    session = ask(D, Request.newBuilder().setOpenSession(open)).getSessionOpened().getSession();
    Configure.Builder lapsing =
        Configure.newBuilder().setQueue(Queues.PICK).setOnOverdue(OnOverdue.REQUEUE);
    write(D, Write.newBuilder().setConfigure(lapsing));
    story.runFor(ofSeconds(20));
  }

  @Test
  void itKeepsItsTaskThoughThatNodeHasLongBeenCutOff() {
    write(A, Verbs.claim());
    cutOffFor(ofSeconds(40));
    ClaimedTask held = hold();
    story.runFor(LEASE.minusSeconds(1));
    Extend.Builder extend =
        Extend.newBuilder().setTask("x").setToken(held.getToken()).setLeaseMs(600_000);

    assertThat(write(A, Write.newBuilder().setExtend(extend)).hasFailure()).isTrue();
    story.runFor(ofSeconds(4));
    assertThat(write(E, Write.newBuilder().setExtend(extend)).hasChanged()).isTrue();
  }

  @Test
  void suchANodeDelaysRequeuesAndStopsNone() {
    write(A, Verbs.claim());
    cutOffFor(ofSeconds(40));

    assertRequeuedWithin(ofSeconds(16));
  }

  @Test
  void onceItIsBackNoRequeueIsLate() {
    write(A, Verbs.claim());
    cutOffFor(ofSeconds(40));
    story.mend();
    story.runFor(ofSeconds(25));

    assertRequeuedWithin(ofSeconds(1));
  }

  @Test
  void aNodeThatHasPassedOnOnlyEnqueuesDelaysNoneForLong() {
    write(A, Verbs.enqueue(Queues.PUT, Verbs.task("order")));
    cutOffFor(ofSeconds(20));

    assertRequeuedWithin(ofSeconds(1));
  }

  private void cutOffFor(Duration time) {
    story.runFor(ofSeconds(1));
    story.partition(D, E, F);
    story.runFor(time);
  }

  private ClaimedTask hold() {
    write(D, Verbs.enqueue(Queues.PICK, Verbs.task("x")));
    return write(D, Verbs.claim("x", LEASE)).getClaims().getTasks(0);
  }

  private void assertRequeuedWithin(Duration time) {
    hold();
    story.runFor(LEASE.plus(time));
    Reply read = ask(D, Request.newBuilder().setGetTask(GetTask.newBuilder().setTask("x")));
    assertThat(read.getTask().getState()).isEqualTo(TaskState.READY);
  }

  private Reply write(NodeId node, Write.Builder write) {
    return ask(node, Request.newBuilder().setWrite(write.setSession(session).setSeq(++seq)));
  }

  private Reply ask(NodeId node, Request.Builder request) {
    return story.send(story.clients().number(request.setZone(ZONE).build()), node).await();
  }
}
