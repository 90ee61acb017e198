package io.viewq.state;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.GetOperation;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import java.util.function.UnaryOperator;

/** Builds one session's requests, each with the next SEQ. */
public final class Device {
  public static final String ZONE = "freezer";
  public static final String QUEUE = "pick";

  private final String session;
  private long seq;

  public Device(String session) {
    this.session = session;
  }

  public static Request open(String worker) {
    return inZone().setOpenSession(OpenSession.newBuilder().setWorker(worker)).build();
  }

  public static Request open(String worker, String key) {
    return inZone().setOpenSession(OpenSession.newBuilder().setWorker(worker).setKey(key)).build();
  }

  public static Request open(String worker, String key, long replaces) {
    OpenSession.Builder open = OpenSession.newBuilder().setWorker(worker).setKey(key);
    return inZone().setOpenSession(open.setReplaces(replaces)).build();
  }

  public static Request getTask(String id) {
    return inZone().setGetTask(GetTask.newBuilder().setTask(id)).build();
  }

  public static Request getWorker(String worker) {
    return inZone().setGetWorker(GetWorker.newBuilder().setWorker(worker)).build();
  }

  public static Request resolve(Request operation) {
    Write write = operation.getWrite();
    return inZone()
        .setResolve(Resolve.newBuilder().setSession(write.getSession()).setSeq(write.getSeq()))
        .build();
  }

  public static Request lookUp(Request operation) {
    Write write = operation.getWrite();
    return inZone()
        .setGetOperation(
            GetOperation.newBuilder().setSession(write.getSession()).setSeq(write.getSeq()))
        .build();
  }

  public static Request edit(Request operation, UnaryOperator<Write.Builder> change) {
    return operation.toBuilder().setWrite(change.apply(operation.getWrite().toBuilder())).build();
  }

  public static NewTask.Builder task(String id) {
    return NewTask.newBuilder().setId(id).setPayload(ByteString.copyFromUtf8("\"" + id + "\""));
  }

  public Request enqueue(String... ids) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(QUEUE);
    for (String id : ids) {
      enqueue.addTasks(task(id));
    }
    return next(Write.newBuilder().setEnqueue(enqueue));
  }

  public Request enqueue(String queue, NewTask.Builder task) {
    return next(Write.newBuilder().setEnqueue(Enqueue.newBuilder().setQueue(queue).addTasks(task)));
  }

  public Request claim() {
    return claim(0);
  }

  public Request claim(int waitMillis) {
    return claim(waitMillis, Claim.newBuilder().addQueues(QUEUE));
  }

  public Request claim(int waitMillis, Claim.Builder claim) {
    return next(Write.newBuilder().setWaitMs(waitMillis).setClaim(claim));
  }

  public Request completeAndClaim(ClaimedTask task) {
    Complete.Builder complete = Complete.newBuilder().setTask(task.getId());
    complete.setToken(task.getToken()).setNext(Claim.newBuilder().addQueues(QUEUE));
    return next(Write.newBuilder().setComplete(complete));
  }

  public Request extend(ClaimedTask task) {
    Extend.Builder extend = Extend.newBuilder().setTask(task.getId()).setToken(task.getToken());
    return next(Write.newBuilder().setExtend(extend));
  }

  public Request release(String id) {
    Expected.Builder claimed = Expected.newBuilder().setState(TaskState.CLAIMED);
    return next(Write.newBuilder().setRelease(Release.newBuilder().setTask(id).setExpect(claimed)));
  }

  public Request next(Write.Builder write) {
    return inZone().setWrite(write.setSession(session).setSeq(++seq)).build();
  }

  private static Request.Builder inZone() {
    return Request.newBuilder().setZone(ZONE);
  }
}
