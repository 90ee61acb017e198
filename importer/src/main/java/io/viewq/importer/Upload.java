package io.viewq.importer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.cluster.config.Durations;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends batches, many at once. Each zone has one session, which applies them in order through any
 * failover. No batch has a deadline of its own, since giving one up would let the next overtake it.
 * So would a refusal, so a batch that may be refused for its {@code after} has none behind it.
 */
public final class Upload {
  // What a batch and a task count for beside their bytes, since small ones are work too.
  private static final int BATCH_WEIGHT_BYTES = 32 << 10;
  private static final int TASK_WEIGHT_BYTES = 256;

  private static final long POLL_MILLIS = 100;

  /** A batch as it is sent, and the rows that it was made from. */
  private record Prepared(Destination to, Write enqueue, List<Batch.Row> rows) {
    String zone() {
      return to.zone();
    }
  }

  private final List<ViewqClient> clients;
  private final MadeUpIds ids;
  private final LabelUse labelUse;
  private final AfterCheck after;
  private final boolean reopensCancelled;
  private final Duration patience;
  private final LongConsumer onTasks;
  private final SendWindow window = new SendWindow();

  /** Each completes once its zone's batches so far have been started. */
  private final Map<String, CompletableFuture<Session>> turns = new HashMap<>();

  private final Tally tally;
  private volatile long lastAnswerNanos = System.nanoTime();
  private volatile @Nullable Throwable failure;

  public Upload(
      List<ViewqClient> clients,
      MadeUpIds ids,
      LabelUse labelUse,
      AfterCheck after,
      boolean reopensCancelled,
      Duration patience,
      LongConsumer onTasks) {
    this.clients = clients;
    this.ids = ids;
    this.labelUse = labelUse;
    this.after = after;
    this.tally = new Tally(after::noteStalled);
    this.reopensCancelled = reopensCancelled;
    this.patience = patience;
    this.onTasks = onTasks;
  }

  public Tally tally() {
    return tally;
  }

  /** Waits for room, then starts the batch. */
  public void send(Batch batch) throws InterruptedException {
    int weight =
        BATCH_WEIGHT_BYTES + batch.count() * TASK_WEIGHT_BYTES + batch.encodedRows().length;
    reserve(weight);
    String zone = batch.destination().zone();
    CompletableFuture<Prepared> prepared =
        CompletableFuture.supplyAsync(() -> prepare(batch.destination(), batch.rows()));
    CompletableFuture<Session> turn =
        turns
            .computeIfAbsent(zone, this::open)
            .thenCompose(session -> prepared.thenCompose(it -> start(session, it, weight)));
    var _ = turn.whenComplete((_, refusal) -> noteFailure(refusal));
    turns.put(zone, turn);
  }

  /** Waits for every answer. */
  public void finish() throws InterruptedException {
    reserve(SendWindow.MOST_BYTES);
  }

  private CompletableFuture<Session> open(String zone) {
    return clients.get(turns.size() % clients.size()).zone(zone).openSession().start();
  }

  private Prepared prepare(Destination to, List<Batch.Row> rows) {
    Enqueue.Builder enqueue =
        Enqueue.newBuilder().setQueue(to.queue()).setReopenCancelled(reopensCancelled);
    if (ids.hasLabel()) {
      enqueue.setLabel(labelUse.labelFor(to));
    }
    rows.forEach(row -> enqueue.addTasks(ids.named(to, row)));
    return new Prepared(to, Write.newBuilder().setEnqueue(enqueue).build(), rows);
  }

  /**
   * The result completes once the zone's next batch may be started. The rows that {@linkplain
   * AfterCheck#mayBeOtherWork may be other work} go first, which changes no order as they add no
   * task.
   */
  private CompletableFuture<Session> start(Session session, Prepared batch, int weight) {
    long sentNanos = System.nanoTime();
    Map<Boolean, List<Batch.Row>> byDoubt =
        batch.rows().stream()
            .collect(partitioningBy(row -> after.mayBeOtherWork(batch.zone(), row)));
    return write(session, partOf(batch, requireNonNull(byDoubt.get(true))))
        .thenCompose(
            _ -> {
              Prepared rest =
                  partOf(batch, withoutLeftOut(batch.to(), requireNonNull(byDoubt.get(false))));
              CompletableFuture<Void> answered =
                  write(session, rest)
                      .thenRun(
                          () ->
                              window.answered(
                                  weight, Duration.ofNanos(System.nanoTime() - sentNanos)))
                      .whenComplete((_, refusal) -> noteFailure(refusal));
              return awaitsOthers(rest.enqueue().getEnqueue())
                  ? answered.thenApply(_ -> session)
                  : CompletableFuture.completedFuture(session);
            });
  }

  private Prepared partOf(Prepared batch, List<Batch.Row> rows) {
    return rows.size() == batch.rows().size() ? batch : prepare(batch.to(), rows);
  }

  private List<Batch.Row> withoutLeftOut(Destination to, List<Batch.Row> rows) {
    List<Batch.Row> kept = new ArrayList<>(rows.size());
    for (Batch.Row row : rows) {
      after
          .leftOutStepOf(to.zone(), row)
          .ifPresentOrElse(
              step -> {
                String id = ids.named(to, row).getId();
                after.noteLeftOut(to.zone(), id);
                tally.addBehindConflict(to.zone(), row.line(), id, step);
                lastAnswerNanos = System.nanoTime();
              },
              () -> kept.add(row));
    }
    return kept;
  }

  private CompletableFuture<Void> write(Session session, Prepared batch) {
    return batch.rows().isEmpty()
        ? CompletableFuture.completedFuture(null)
        : session
            .write(batch.enqueue())
            .start()
            .thenAccept(reply -> count(batch, reply.getEnqueued()));
  }

  /** Whether a row waits for a task outside the batch, which the zone may have forgotten. */
  private static boolean awaitsOthers(Enqueue batch) {
    Set<String> awaited = new HashSet<>();
    batch.getTasksList().forEach(task -> awaited.addAll(task.getAfterList()));
    batch.getTasksList().forEach(task -> awaited.remove(task.getId()));
    return !awaited.isEmpty();
  }

  private void reserve(int bytes) throws InterruptedException {
    do {
      onTasks.accept(tally.answered());
      switch (failure) {
        case null -> {}
        case ViewqException refusal -> throw refusal;
        case CommandException refusal -> throw refusal;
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

  private void count(Prepared batch, Enqueued answer) {
    if (answer.getLabelChanged()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "the import stopped, since another file was imported with the label '%s' meanwhile."
              .formatted(ids.label()));
    }
    tally.add(batch.zone(), batch.rows(), answer.getTasksList());
    answer.getTasksList().stream()
        .filter(EnqueuedTask::getConflict)
        .forEach(task -> after.noteLeftOut(batch.zone(), task.getId()));
    lastAnswerNanos = System.nanoTime();
  }

  private void noteFailure(@Nullable Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (cause != null) {
      failure = cause;
    }
  }
}
