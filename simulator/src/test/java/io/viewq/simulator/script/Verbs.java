package io.viewq.simulator.script;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Noise;
import io.viewq.simulator.clients.Queues;
import java.time.Duration;

/** The commands and reads of the stories about devices. */
final class Verbs {
  private Verbs() {}

  static NewTask.Builder task(String id) {
    return NewTask.newBuilder().setId(id).setPayload(json("payload of " + id));
  }

  static NewTask.Builder task(String id, int payloadBytes) {
    return task(id).setPayload(Noise.payload(payloadBytes, id.hashCode()));
  }

  static Write.Builder enqueue(String queue, NewTask.Builder task) {
    return Write.newBuilder().setEnqueue(Enqueue.newBuilder().setQueue(queue).addTasks(task));
  }

  static Write.Builder claim() {
    return Write.newBuilder().setClaim(Claim.newBuilder().addQueues(Queues.PICK));
  }

  static Write.Builder claim(String task, Duration lease) {
    return Write.newBuilder()
        .setClaimTask(ClaimTask.newBuilder().setTask(task).setLeaseMs(lease.toMillis()));
  }

  static Write.Builder complete(ClaimedTask task) {
    return Write.newBuilder()
        .setComplete(Complete.newBuilder().setTask(task.getId()).setToken(task.getToken()));
  }

  static Write.Builder requeue(ClaimedTask task) {
    return Write.newBuilder()
        .setRequeue(Requeue.newBuilder().setTask(task.getId()).setToken(task.getToken()));
  }

  static Write.Builder release(String task) {
    Expected.Builder claimed = Expected.newBuilder().setState(TaskState.CLAIMED);
    return Write.newBuilder().setRelease(Release.newBuilder().setTask(task).setExpect(claimed));
  }

  static Write.Builder cancel(String task) {
    return Write.newBuilder().setCancel(Cancel.newBuilder().setTask(task));
  }

  static Write.Builder configure(Configure.Builder settings) {
    return Write.newBuilder().setConfigure(settings);
  }

  static Request.Builder getQueue(String queue) {
    return Request.newBuilder().setGetQueue(GetQueue.newBuilder().setQueue(queue));
  }

  static Request.Builder getWorker(String worker) {
    return Request.newBuilder().setGetWorker(GetWorker.newBuilder().setWorker(worker));
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8('"' + text + '"');
  }
}
