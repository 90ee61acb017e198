package io.viewq.lab.load;

import io.viewq.lab.link.Answer;
import io.viewq.lab.link.Answer.State;
import io.viewq.lab.link.Connector;
import io.viewq.lab.link.Counts;
import io.viewq.lab.link.Grant;
import io.viewq.lab.link.Link;
import io.viewq.lab.link.Operation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A cluster in memory, on one thread, which can be given one fault. Answers overtake others. */
final class ModelCluster implements Connector {
  enum Fault {
    NONE,
    /** Counts a task as ready, but never gives it out. */
    HIDES_A_TASK,
    FORGETS_A_TASK,
    APPLIES_A_CLAIM_TWICE,
    IGNORES_LOCKS,
    IGNORES_PRIORITIES,
    /** Says that a task is cancelled, and still gives it out. */
    IGNORES_CANCELS,
    IGNORES_UPDATES,
    FINDS_NO_IDS,
    FINDS_NO_TASK_TO_CLAIM,
    WAKES_NOBODY,
    REFUSES_ONCE,
    DROPS_AN_ANSWER
  }

  private static final class Task {
    final String queue;
    final Operation.NewTask original;
    State state = State.READY;
    long priority;
    long readySince;
    int attempt;
    boolean cancelRequested;

    Task(String queue, Operation.NewTask original) {
      this.queue = queue;
      this.original = original;
      priority = original.priority();
    }

    List<Grant> seen(long token) {
      return List.of(
          new Grant(
              original.id(), queue, original.payload(), priority, attempt, token, original.lock()));
    }
  }

  private record Poll(String zone, Operation.Claim claim, CompletableFuture<Answer> answer) {}

  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final SplittableRandom random = new SplittableRandom(0);
  private final Map<String, Map<String, Task>> tasksByZone = new HashMap<>();
  private final Map<String, Set<Task>> readyByQueue = new HashMap<>();
  private final Set<String> heldLocks = new HashSet<>();
  private final List<Poll> polls = new ArrayList<>();
  private final Executor receivers;
  private volatile Fault fault;
  private long position;
  private long readyEvents;

  ModelCluster(Fault fault) {
    this(fault, Runnable::run);
  }

  /** Hands its answers to the devices on those threads. */
  ModelCluster(Fault fault, Executor receivers) {
    this.receivers = receivers;
    this.fault = fault;
  }

  void develop(Fault newFault) {
    fault = newFault;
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
            return CompletableFuture.completedFuture(operation)
                .thenComposeAsync(sent -> receive(zone, sent), thread)
                .thenComposeAsync(answer -> deliver(operation, answer), thread)
                .thenApplyAsync(answer -> answer, receivers);
          }

          @Override
          public CompletableFuture<?> setCapacity(String lock, int capacity) {
            throw new UnsupportedOperationException("the model has no capacities");
          }

          @Override
          public CompletableFuture<Counts> count(String queue) {
            return CompletableFuture.supplyAsync(() -> counts(zone, queue), thread);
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
    if (operation.claim() != null && strikes(Fault.DROPS_AN_ANSWER)) {
      return new CompletableFuture<>();
    }
    CompletableFuture<Answer> now = CompletableFuture.completedFuture(answer);
    return random.nextBoolean() ? now : now.thenComposeAsync(a -> deliver(operation, a), thread);
  }

  private CompletableFuture<Answer> receive(String zone, Operation operation) {
    Answer answer = apply(zone, operation);
    if (operation instanceof Operation.Claim claim && claim.parked() && answer.tasks().isEmpty()) {
      polls.add(new Poll(zone, claim, new CompletableFuture<>()));
      return polls.getLast().answer();
    }
    if (operation instanceof Operation.Enqueue(String queue, _) && fault != Fault.WAKES_NOBODY) {
      polls.stream()
          .filter(poll -> poll.zone().equals(zone) && poll.claim().queues().contains(queue))
          .findFirst()
          .filter(polls::remove)
          .ifPresent(poll -> poll.answer().complete(apply(zone, poll.claim())));
    }
    return CompletableFuture.completedFuture(answer);
  }

  private Answer apply(String zone, Operation operation) {
    position++;
    State state = State.OTHER;
    switch (operation) {
      case Operation.Enqueue(String queue, var added) ->
          added.forEach(task -> enqueue(zone, new Task(queue, task)));
      case Operation.Complete(Grant grant, _) -> release(zone, grant).state = State.COMPLETED;
      case Operation.Requeue(Grant grant) -> {
        Task task = release(zone, grant);
        if (task.cancelRequested) {
          task.state = State.CANCELLED;
        } else {
          makeReady(zone, task);
        }
        state = task.state;
      }
      case Operation.Claim claim -> {
        if (strikes(Fault.APPLIES_A_CLAIM_TWICE)) {
          claim(zone, claim);
        }
      }
      case Operation.Extend _ -> state = State.HELD;
      case Operation.ById named -> {
        return applyById(zone, named);
      }
    }
    Operation.Claim claim = operation.claim();
    return new Answer(position, false, true, claim == null ? List.of() : claim(zone, claim), state);
  }

  private Answer applyById(String zone, Operation.ById named) {
    Task task = tasks(zone).get(named.id());
    if (task == null || fault == Fault.FINDS_NO_IDS) {
      return new Answer(position, false, false, List.of(), State.NOT_FOUND);
    }
    boolean isReady = task.state == State.READY;
    boolean isUnfinished = isReady || task.state == State.HELD;
    return switch (named) {
      case Operation.Cancel _ -> {
        task.cancelRequested = true;
        if (isReady) {
          task.state = State.CANCELLED;
          if (fault != Fault.IGNORES_CANCELS) {
            ready(zone, task.queue).remove(task);
          }
        }
        yield new Answer(position, false, isUnfinished, List.of(), task.state);
      }
      case Operation.Update update -> {
        if (isReady && fault != Fault.IGNORES_UPDATES) {
          ready(zone, task.queue).remove(task);
          task.priority = update.priority();
          makeReady(zone, task);
        }
        yield new Answer(position, false, isReady, List.of(), task.state);
      }
      case Operation.LookUp _ ->
          new Answer(position, false, true, isUnfinished ? task.seen(0) : List.of(), task.state);
    };
  }

  private void enqueue(String zone, Task task) {
    if (!strikes(Fault.FORGETS_A_TASK)) {
      tasks(zone).put(task.original.id(), task);
      if (!strikes(Fault.HIDES_A_TASK)) {
        makeReady(zone, task);
      }
    }
  }

  private void makeReady(String zone, Task task) {
    task.state = State.READY;
    task.readySince = ++readyEvents;
    ready(zone, task.queue).add(task);
  }

  private List<Grant> claim(String zone, Operation.Claim claim) {
    if (!claim.parked() && strikes(Fault.FINDS_NO_TASK_TO_CLAIM)) {
      return List.of();
    }
    for (String queue : claim.queues()) {
      for (Task task : ready(zone, queue)) {
        String lock = task.original.lock();
        if (lock == null || heldLocks.add(lock) || fault == Fault.IGNORES_LOCKS) {
          ready(zone, queue).remove(task);
          task.state = State.HELD;
          task.attempt++;
          return task.seen(position);
        }
      }
    }
    return List.of();
  }

  private Task release(String zone, Grant task) {
    heldLocks.remove(task.lock());
    return tasks(zone).get(task.id());
  }

  private Counts counts(String zone, String queue) {
    return new Counts(
        count(zone, queue, State.READY),
        count(zone, queue, State.HELD),
        count(zone, queue, State.COMPLETED),
        count(zone, queue, State.CANCELLED),
        0);
  }

  private long count(String zone, String queue, State state) {
    return tasks(zone).values().stream()
        .filter(task -> task.queue.equals(queue) && task.state == state)
        .count();
  }

  private Map<String, Task> tasks(String zone) {
    return tasksByZone.computeIfAbsent(zone, _ -> new HashMap<>());
  }

  private Set<Task> ready(String zone, String queue) {
    long weight = fault == Fault.IGNORES_PRIORITIES ? 0 : 1;
    return readyByQueue.computeIfAbsent(
        zone + "/" + queue,
        _ ->
            new TreeSet<>(
                Comparator.comparingLong((Task task) -> weight * task.priority)
                    .thenComparingLong(task -> task.readySince)));
  }

  private boolean strikes(Fault candidate) {
    if (fault != candidate) {
      return false;
    }
    fault = Fault.NONE;
    return true;
  }
}
