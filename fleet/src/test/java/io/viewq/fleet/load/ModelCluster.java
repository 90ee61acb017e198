package io.viewq.fleet.load;

import io.viewq.fleet.link.Answer;
import io.viewq.fleet.link.Connector;
import io.viewq.fleet.link.Counts;
import io.viewq.fleet.link.Grant;
import io.viewq.fleet.link.Link;
import io.viewq.fleet.link.Operation;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A cluster in memory, on one thread, which can be given one fault. */
final class ModelCluster implements Connector {
  enum Fault {
    NONE,
    /** Counts a task as ready, but never gives it out. */
    HIDES_A_TASK,
    FORGETS_A_TASK,
    APPLIES_A_CLAIM_TWICE,
    IGNORES_LOCKS,
    REFUSES_ONCE,
    DROPS_AN_ANSWER
  }

  private static final class Tasks {
    final Queue<Grant> ready = new ArrayDeque<>();
    long hidden;
    long held;
    long completed;
  }

  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final Map<String, Tasks> queues = new HashMap<>();
  private final Set<String> heldLocks = new HashSet<>();
  private Fault fault;
  private long position;

  ModelCluster(Fault fault) {
    this.fault = fault;
  }

  /** Answers nothing until the future is done. */
  void stallUntil(Future<?> resumed) {
    var _ = thread.submit(() -> resumed.get());
  }

  @Override
  public CompletableFuture<Link> open(String zone, String worker) {
    return CompletableFuture.completedFuture(
        new Link() {
          @Override
          public CompletableFuture<Answer> send(Operation operation) {
            return CompletableFuture.supplyAsync(() -> apply(zone, operation), thread)
                .thenComposeAsync(answer -> deliver(operation, answer), thread);
          }

          @Override
          public CompletableFuture<Counts> count(String queue) {
            return CompletableFuture.supplyAsync(() -> counts(tasks(zone, queue)), thread);
          }
        });
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private CompletableFuture<Answer> deliver(Operation operation, Answer answer) {
    if (operation.claim() != null && strikes(Fault.REFUSES_ONCE)) {
      return CompletableFuture.failedFuture(new IllegalStateException("session_expired"));
    }
    return operation.claim() != null && strikes(Fault.DROPS_AN_ANSWER)
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(answer);
  }

  private Answer apply(String zone, Operation operation) {
    position++;
    switch (operation) {
      case Operation.Enqueue(String queue, var added) ->
          added.forEach(task -> enqueue(tasks(zone, queue), queue, task));
      case Operation.Complete(Grant task, _) -> release(zone, task).completed++;
      case Operation.Requeue(Grant task) -> release(zone, task).ready.add(task);
      case Operation.Claim(String queue) -> {
        if (strikes(Fault.APPLIES_A_CLAIM_TWICE)) {
          claim(tasks(zone, queue));
        }
      }
    }
    Operation.Claim claim = operation.claim();
    return new Answer(
        position, false, true, claim == null ? List.of() : claim(tasks(zone, claim.queue())));
  }

  private void enqueue(Tasks tasks, String queue, Operation.NewTask task) {
    if (strikes(Fault.HIDES_A_TASK)) {
      tasks.hidden++;
    } else if (!strikes(Fault.FORGETS_A_TASK)) {
      tasks.ready.add(new Grant(task.id(), queue, task.payload(), 0, 0, task.lock()));
    }
  }

  private List<Grant> claim(Tasks tasks) {
    for (Iterator<Grant> ready = tasks.ready.iterator(); ready.hasNext(); ) {
      Grant task = ready.next();
      if (task.lock() == null || heldLocks.add(task.lock()) || fault == Fault.IGNORES_LOCKS) {
        ready.remove();
        tasks.held++;
        return List.of(
            new Grant(
                task.id(),
                task.queue(),
                task.payload(),
                task.attempt() + 1,
                position,
                task.lock()));
      }
    }
    return List.of();
  }

  private Tasks release(String zone, Grant task) {
    heldLocks.remove(task.lock());
    Tasks tasks = tasks(zone, task.queue());
    tasks.held--;
    return tasks;
  }

  private static Counts counts(Tasks tasks) {
    return new Counts(tasks.ready.size() + tasks.hidden, tasks.held, tasks.completed, 0);
  }

  private Tasks tasks(String zone, String queue) {
    return queues.computeIfAbsent(zone + "/" + queue, _ -> new Tasks());
  }

  private boolean strikes(Fault candidate) {
    if (fault != candidate) {
      return false;
    }
    fault = Fault.NONE;
    return true;
  }
}
