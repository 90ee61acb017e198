package io.viewq.bench.systems;

import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.exceptions.AeronException;
import io.aeron.logbuffer.Header;
import io.viewq.bench.load.Queues;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.ManyToOneConcurrentLinkedQueue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A connection to an Aeron Cluster's leader, and the one thread that may use it. Its queues hold at
 * most one request for each session.
 */
final class AeronLink implements EgressListener, AutoCloseable {
  private static final int BURST = 64;
  private static final long CHORES_NANOS = MILLISECONDS.toNanos(100);

  private record Request(
      long id, DirectBuffer bytes, long deadlineNanos, CompletableFuture<byte[]> reply) {}

  private final Queue<Request> submitted = new ManyToOneConcurrentLinkedQueue<>();
  private final Queue<Request> unsent = new ArrayDeque<>();
  private final Long2ObjectHashMap<Request> unanswered = new Long2ObjectHashMap<>();
  private final AeronCluster cluster;
  private final Thread thread;
  private volatile boolean isClosed;

  AeronLink(Aeron aeron) {
    cluster =
        AeronCluster.connect(
            new AeronCluster.Context()
                .aeron(aeron)
                .ingressChannel(AeronServer.DATA_CHANNEL)
                .ingressEndpoints(AeronServer.endpointsForClients())
                .egressChannel(AeronServer.DATA_CHANNEL + "|endpoint=" + Servers.HOST + ":0")
                .egressListener(this)
                .messageTimeoutNs(Queues.TIMEOUT.toNanos()));
    thread = Thread.ofPlatform().daemon().start(this::run);
  }

  /** The client's threads do not spin, because they share their cores with the sessions. */
  static IdleStrategy briefSleeps() {
    return new BackoffIdleStrategy(10, 2, 1_000, 20_000);
  }

  /** Returns the reply's body. */
  CompletableFuture<byte[]> send(long id, byte[] bytes) {
    long deadlineNanos = System.nanoTime() + Queues.TIMEOUT.toNanos();
    Request request =
        new Request(id, new UnsafeBuffer(bytes), deadlineNanos, new CompletableFuture<>());
    submitted.add(request);
    return request.reply;
  }

  private void run() {
    IdleStrategy idle = briefSleeps();
    long choresDue = System.nanoTime();
    while (!isClosed) {
      try {
        if (System.nanoTime() - choresDue >= 0) {
          choresDue = System.nanoTime() + CHORES_NANOS;
          expire();
          cluster.sendKeepAlive();
        }
        idle.idle(offer() + receive());
      } catch (AeronException _) {
        // The requests time out, and count as errors.
      }
    }
  }

  private int offer() {
    for (Request request = submitted.poll(); request != null; request = submitted.poll()) {
      unanswered.put(request.id, request);
      unsent.add(request);
    }
    int sent = 0;
    for (; sent < BURST && !unsent.isEmpty(); sent++) {
      DirectBuffer bytes = unsent.element().bytes;
      if (cluster.offer(bytes, 0, bytes.capacity()) < 0) {
        break;
      }
      unsent.remove();
    }
    return sent;
  }

  private int receive() {
    int received = 0;
    int more;
    do {
      more = cluster.pollEgress();
      received += more;
    } while (more > 0 && received < BURST);
    return received;
  }

  /** A timer for each request would make the client the limit. */
  private void expire() {
    long now = System.nanoTime();
    unanswered
        .values()
        .removeIf(
            it ->
                now - it.deadlineNanos > 0
                    && it.reply.completeExceptionally(new TimeoutException()));
    unsent.removeIf(it -> it.reply.isDone());
  }

  @Override
  public void onMessage(
      long session, long time, DirectBuffer in, int at, int length, Header header) {
    Request request = unanswered.remove(in.getLong(at, BIG_ENDIAN));
    if (request == null) {
      return;
    }
    if (in.getByte(at + Long.BYTES) == 0) {
      request.reply.completeExceptionally(new IllegalStateException("The operation was refused"));
      return;
    }
    byte[] body = new byte[length - AeronService.REPLY_HEADER];
    in.getBytes(at + AeronService.REPLY_HEADER, body);
    request.reply.complete(body);
  }

  @Override
  public void onNewLeader(long session, long term, int member, String endpoints) {
    unsent.clear();
    unanswered.values().forEach(unsent::add);
  }

  /** Waits for the thread, since its buffers are unmapped next. */
  @Override
  public void close() {
    isClosed = true;
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
