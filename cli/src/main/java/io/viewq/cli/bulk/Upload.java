package io.viewq.cli.bulk;

import io.viewq.cli.CommandException;
import io.viewq.cli.ExitCode;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Write;
import io.viewq.server.config.Durations;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends batches, many at once. Each zone has one session, which applies them in order through any
 * failover. No batch has a deadline of its own, since giving one up would let the next overtake it.
 */
final class Upload {
  // What a batch and a task count for beside their bytes, since small ones are work too.
  private static final int BATCH_WEIGHT_BYTES = 32 << 10;
  private static final int TASK_WEIGHT_BYTES = 256;

  private static final long POLL_MILLIS = 100;

  /** A batch as it is sent, and the rows that it was made from. */
  private record Prepared(String zone, Write enqueue, List<Batch.Row> rows) {}

  private final List<ViewqClient> clients;
  private final MadeUpIds ids;
  private final boolean reopensCancelled;
  private final Duration patience;
  private final LongConsumer onTasks;
  private final SendWindow window = new SendWindow();

  /** Each completes once its zone's batches so far have been started. */
  private final Map<String, CompletableFuture<Session>> turns = new HashMap<>();

  private final Tally tally = new Tally();
  private volatile long lastAnswerNanos = System.nanoTime();
  private volatile @Nullable Throwable failure;

  Upload(
      List<ViewqClient> clients,
      MadeUpIds ids,
      boolean reopensCancelled,
      Duration patience,
      LongConsumer onTasks) {
    this.clients = clients;
    this.ids = ids;
    this.reopensCancelled = reopensCancelled;
    this.patience = patience;
    this.onTasks = onTasks;
  }

  Tally tally() {
    return tally;
  }

  /** Waits for room, then starts the batch. */
  void send(Batch batch) throws InterruptedException {
    int weight =
        BATCH_WEIGHT_BYTES + batch.count() * TASK_WEIGHT_BYTES + batch.encodedRows().length;
    reserve(weight);
    String zone = batch.destination().zone();
    CompletableFuture<Session> turn =
        turns
            .computeIfAbsent(zone, this::open)
            .thenCombine(
                CompletableFuture.supplyAsync(() -> prepare(batch)),
                (session, prepared) -> start(session, prepared, weight));
    var _ = turn.whenComplete((_, refusal) -> noteFailure(refusal));
    turns.put(zone, turn);
  }

  /** Waits for every answer. */
  void finish() throws InterruptedException {
    reserve(SendWindow.MOST_BYTES);
  }

  private CompletableFuture<Session> open(String zone) {
    return clients.get(turns.size() % clients.size()).zone(zone).openSession().start();
  }

  private Prepared prepare(Batch batch) {
    List<Batch.Row> rows = batch.rows();
    Enqueue.Builder enqueue =
        Enqueue.newBuilder()
            .setQueue(batch.destination().queue())
            .setReopenCancelled(reopensCancelled);
    rows.forEach(row -> enqueue.addTasks(ids.named(batch.destination(), row)));
    return new Prepared(
        batch.destination().zone(), Write.newBuilder().setEnqueue(enqueue).build(), rows);
  }

  private Session start(Session session, Prepared batch, int weight) {
    long sentNanos = System.nanoTime();
    var _ =
        session
            .write(batch.enqueue())
            .start()
            .thenAccept(reply -> count(batch, reply.getEnqueued().getTasksList()))
            .thenRun(() -> window.answered(weight, Duration.ofNanos(System.nanoTime() - sentNanos)))
            .whenComplete((_, refusal) -> noteFailure(refusal));
    return session;
  }

  private void reserve(int bytes) throws InterruptedException {
    do {
      onTasks.accept(tally.answered());
      switch (failure) {
        case null -> {}
        case ViewqException refusal -> throw refusal;
        case Throwable other -> throw new IllegalStateException(other);
      }
      if (System.nanoTime() - lastAnswerNanos > patience.toNanos()) {
        throw new CommandException(
            ExitCode.OUTCOME_UNKNOWN,
            "no task was accepted for %s: a group is not serving, is overloaded or has a full disk, or the link is too slow for --timeout. See 'viewq status'."
                .formatted(Durations.format(patience)));
      }
    } while (!window.tryTake(bytes, POLL_MILLIS));
  }

  private void count(Prepared batch, List<EnqueuedTask> answers) {
    tally.add(batch.zone(), batch.rows(), answers);
    lastAnswerNanos = System.nanoTime();
  }

  private void noteFailure(@Nullable Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (cause != null) {
      failure = cause;
    }
  }
}
