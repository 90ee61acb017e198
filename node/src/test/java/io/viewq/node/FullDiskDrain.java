package io.viewq.node;

import static io.viewq.cluster.TestClusters.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.api.RecordingCaller;
import io.viewq.api.backend.Backend;
import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.Sizing;
import io.viewq.group.NodeId;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.Limits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.ValidRequest;
import java.nio.file.Path;
import java.util.UUID;

/**
 * A program for {@link SmallDiskTest}. It fills one node's disk with tiny tasks, and drains it
 * while all events and finished tasks are kept. Those take more room than the tasks did. Fails by
 * throwing.
 */
final class FullDiskDrain {
  private final Backend backend;
  private final String session;
  private long seq;

  private FullDiskDrain(Backend backend) throws Exception {
    this.backend = backend;
    session =
        decide(Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance()))
            .getSessionOpened()
            .getSession();
  }

  public static void main(String[] args) throws Exception {
    Thread.currentThread()
        .setUncaughtExceptionHandler((_, failure) -> SmallDiskTest.Child.halt(failure));
    Path root = Path.of(args[0]);
    ClusterConfig cluster = TestClusters.cluster(1, 1, 1);
    Node node =
        Node.start(
            new NodeConfig(new NodeId(1), cluster),
            new NodePlaces(
                root.resolve("home"), root.resolve("home"), root.resolve("small").resolve("data")),
            new Sizing(1, 1, 1, new MemoryPlan(128 << 20)),
            SmallDiskTest.Child::halt);
    await("ready", node.backend()::isReady);
    new FullDiskDrain(node.backend()).run();
    Runtime.getRuntime().halt(0);
  }

  private void run() throws Exception {
    long tasks = 0;
    while (write(Write.newBuilder().setEnqueue(batch())).hasEnqueued()) {
      tasks += Limits.TASKS_PER_REQUEST;
    }
    System.out.println("The disk is full with " + tasks + " tasks");

    Cancel.Builder recall = Cancel.newBuilder().setWhere(Where.newBuilder().setTag("even"));
    assertThat(write(Write.newBuilder().setCancel(recall)).getRecalled().getCancelled())
        .isPositive()
        .isEqualTo(tasks / 2);
    System.out.println("Half are recalled");

    Claim.Builder claim = Claim.newBuilder().addQueues("pick").setMax(Limits.TASKS_PER_REQUEST);
    for (long left = tasks / 2; left > 0; ) {
      Complete.Builder complete = Complete.newBuilder();
      for (ClaimedTask task :
          write(Write.newBuilder().setClaim(claim)).getClaims().getTasksList()) {
        complete.addTasks(Completion.newBuilder().setTask(task.getId()).setToken(task.getToken()));
      }
      left -= write(Write.newBuilder().setComplete(complete)).getCompleted().getCount();
    }
    Event first =
        decide(Request.newBuilder().setReadEvents(ReadEvents.getDefaultInstance()))
            .getEvents()
            .getEvents(0);
    assertThat(first.getKind()).as("no event has been dropped").isEqualTo(Event.Kind.ENQUEUED);
  }

  private static Enqueue.Builder batch() {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue("pick");
    for (int n = 0; n < Limits.TASKS_PER_REQUEST; n++) {
      enqueue.addTasks(
          NewTask.newBuilder()
              .setId(UUID.randomUUID().toString())
              .setTag(n % 2 == 0 ? "even" : "odd")
              .setPayload(ByteString.copyFromUtf8("0")));
    }
    return enqueue;
  }

  private Reply write(Write.Builder write) throws Exception {
    return decide(Request.newBuilder().setWrite(write.setSession(session).setSeq(++seq)));
  }

  /** Repeats a request until it has a final answer, or is told that the disk is full. */
  private Reply decide(Request.Builder request) throws Exception {
    while (true) {
      RecordingCaller caller = new RecordingCaller();
      backend.submit(ValidRequest.of(request.setZone("z").build()), caller);
      Reply reply = caller.await();
      ErrorCode code = reply.getFailure().getCode();
      if (code == ErrorCode.DISK_FULL || !Replies.asksForRetry(code)) {
        return EncodedEvents.decoded(reply);
      }
      Thread.sleep(20);
    }
  }
}
