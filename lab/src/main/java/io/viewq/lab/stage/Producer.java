package io.viewq.lab.stage;

import io.viewq.admin.ClusterException;
import io.viewq.lab.link.Pipeline;
import io.viewq.lab.load.Workload;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.util.UUID;

/** A session that fills a queue of its own, through one {@link Pipeline}. */
public final class Producer {
  private final Pipeline pipeline;
  private final String zone;
  private final String session;
  private final String queue = "producer-" + UUID.randomUUID();
  private final int payloadBytes;
  private long lastSeq;

  public Producer(Pipeline pipeline, String zone, Workload workload)
      throws IOException, InterruptedException {
    this.pipeline = pipeline;
    this.zone = zone;
    payloadBytes = workload.payloadBytes();
    session =
        call(request().setOpenSession(OpenSession.getDefaultInstance()))
            .getSessionOpened()
            .getSession();
  }

  public Pipeline pipeline() {
    return pipeline;
  }

  /** Prepares the session's next operation, which enqueues one task. */
  public Request.Builder enqueue() {
    NewTask.Builder task = NewTask.newBuilder().setPayload(Bulk.payload(payloadBytes));
    return request()
        .setWrite(
            Write.newBuilder()
                .setSession(session)
                .setSeq(++lastSeq)
                .setEnqueue(Enqueue.newBuilder().setQueue(queue).addTasks(task)));
  }

  /** Sends a request that must succeed, and waits for its reply. */
  public Reply call(Request.Builder request) throws IOException, InterruptedException {
    Reply reply = Stage.await("a reply in zone " + zone, pipeline.send(request));
    if (reply.hasFailure()) {
      throw new ClusterException("a producer was refused: " + reply.getFailure().getMessage());
    }
    return reply;
  }

  /** Asks the cluster how many tasks the queue has. */
  public long countTasks() throws IOException, InterruptedException {
    return call(request().setGetQueue(GetQueue.newBuilder().setQueue(queue))).getQueue().getReady();
  }

  private Request.Builder request() {
    return Request.newBuilder().setZone(zone);
  }
}
