package io.viewq.lab.scenario;

import io.viewq.admin.local.LocalNode;
import io.viewq.lab.link.Pipeline;
import io.viewq.lab.link.Pipelines;
import io.viewq.lab.stage.Producer;
import io.viewq.lab.stage.Stage;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Enqueues that are sent all at once through several nodes, an ordered session on each. */
final class Backlog implements AutoCloseable {
  private record Sender(Producer producer, Pipeline.Volley volley) {}

  private final Stage stage;
  private final Pipelines pipelines;
  private final List<Sender> senders = new ArrayList<>();
  private final List<CompletableFuture<?>> sent = new ArrayList<>();
  private final AtomicLong unanswered = new AtomicLong();
  private final CompletableFuture<Boolean> isFewEnough = new CompletableFuture<>();
  private volatile long mostUnanswered;
  private final int perSender;

  Backlog(Stage stage, String zone, List<LocalNode> nodes, int messages)
      throws IOException, InterruptedException {
    this.stage = stage;
    pipelines = new Pipelines(stage.credentials(), nodes.size());
    perSender = Math.ceilDiv(messages, nodes.size());
    for (LocalNode node : nodes) {
      Pipeline pipeline = pipelines.open(node.address());
      Producer producer = new Producer(pipeline, zone, stage.setup().workload());
      Pipeline.Volley volley = pipeline.volley();
      for (int i = 0; i < perSender; i++) {
        volley.add(afterTheLast(producer.enqueue()));
      }
      unanswered.addAndGet(perSender);
      for (CompletableFuture<Reply> reply : volley.replies()) {
        var _ = reply.whenComplete((_, _) -> countAnswer());
      }
      senders.add(new Sender(producer, volley));
    }
  }

  void send() {
    senders.forEach(sender -> sent.add(sender.volley().send()));
  }

  /** Returns once all are written to the nodes' connections, and so many at most lack an answer. */
  void awaitUnanswered(long most) throws IOException, InterruptedException {
    for (CompletableFuture<?> each : sent) {
      Stage.await("the backlog to be sent", each);
    }
    mostUnanswered = most;
    if (unanswered() > most) {
      Stage.await("the backlog's first answers", isFewEnough);
    }
  }

  long unanswered() {
    return unanswered.get();
  }

  private void countAnswer() {
    if (unanswered.decrementAndGet() <= mostUnanswered) {
      isFewEnough.complete(true);
    }
  }

  /** Returns when the last answer came. */
  Instant awaitAnswers() throws IOException, InterruptedException {
    for (Sender sender : senders) {
      for (CompletableFuture<Reply> reply : sender.volley().replies()) {
        Stage.await("the backlog's answers", reply);
      }
    }
    return Instant.now();
  }

  /** Call it after the answers. */
  long orderedAfter(long position) {
    return senders.stream()
        .flatMap(Backlog::replies)
        .filter(reply -> reply.getPosition() > position)
        .count();
  }

  long refused() {
    return senders.stream().flatMap(Backlog::replies).filter(Reply::hasFailure).count();
  }

  /** Checks that each sender's messages were applied once each, in the order of sending. */
  void audit() throws IOException, InterruptedException {
    for (Sender sender : senders) {
      List<Long> positions =
          replies(sender).filter(Reply::hasEnqueued).map(Reply::getPosition).toList();
      stage.check(
          positions.equals(positions.stream().sorted().distinct().toList()),
          "the backlog was applied out of order");
      long tasks = sender.producer().countTasks();
      stage.check(
          tasks >= positions.size() && tasks <= perSender,
          "a queue has %,d tasks after %,d enqueues".formatted(tasks, positions.size()));
    }
  }

  @Override
  public void close() {
    pipelines.close();
  }

  private static Stream<Reply> replies(Sender sender) {
    return sender.volley().replies().stream().map(CompletableFuture::join);
  }

  private static Request.Builder afterTheLast(Request.Builder request) {
    Write write = request.getWrite();
    return request.setWrite(write.toBuilder().setAfter(write.getSeq() - 1));
  }
}
