package io.viewq.lab.audit.model;

import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.DEAD;
import static io.viewq.protocol.wire.TaskState.DELAYED;
import static io.viewq.protocol.wire.TaskState.READY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.viewq.lab.audit.model.Task.Timer;
import io.viewq.lab.history.Text;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A zone's tasks, and the moves between their states.
 *
 * <p>No client sees a timer end. So the board ends one only when an answer cannot be explained
 * otherwise, and objects if that is before its time. Ticks count the board's own moves, and give
 * ready tasks their order.
 */
final class Board {
  /** A time within which something happened. */
  record Span(long fromNanos, long toNanos) {
    static final Span NEVER = new Span(Long.MAX_VALUE, Long.MAX_VALUE);

    /** Returns when the first of the two events happened. */
    Span orEarlier(Span other) {
      return new Span(Math.min(fromNanos, other.fromNanos), Math.min(toNanos, other.toNanos));
    }
  }

  final ExpectedEvents events = new ExpectedEvents();
  final Locks locks = new Locks();

  private final Map<String, Task> tasks = new HashMap<>();
  private final Map<String, Queue> queues = new TreeMap<>();
  private final Map<String, Set<Task>> heldByWorker = new HashMap<>();
  private final Map<String, List<Task>> byTag = new HashMap<>();
  private final Map<Long, Span> holdEndsByToken = new HashMap<>();
  private final PriorityQueue<Timer> notYetDue =
      new PriorityQueue<>(Comparator.comparingLong(timer -> timer.earliestNanos));
  private final Outcomes outcomes = new Outcomes();

  /** The finished tasks whose dependants have yet to hear of it. */
  private final Deque<Task> ended = new ArrayDeque<>();

  private Span now = new Span(0, 0);
  private long tick;
  private long lastToken = Long.MIN_VALUE;

  /** Moves on to a step that happened within the span. */
  void advance(Span span) {
    now = span;
    tick++;
    while (!notYetDue.isEmpty() && notYetDue.element().earliestNanos <= span.toNanos()) {
      notYetDue.remove().dueTick = tick;
    }
  }

  Queue queue(String name) {
    return queues.computeIfAbsent(name, Queue::new);
  }

  Collection<Queue> queues() {
    return queues.values();
  }

  @Nullable Task find(String id) {
    return tasks.get(id);
  }

  /** Returns a task that an answer shows with its payload. */
  Task shown(String id, ByteString payload) {
    Task task = tasks.computeIfAbsent(id, _ -> outcomes.name(id, payload));
    if (task == null) {
      throw new Objection(Rule.RESULT, "nothing enqueued the task " + id);
    }
    return task;
  }

  Set<Task> heldBy(String worker) {
    return heldByWorker.computeIfAbsent(worker, _ -> new LinkedHashSet<>());
  }

  List<Task> tagged(String tag) {
    return byTag.computeIfAbsent(tag, _ -> new ArrayList<>());
  }

  Span endOfHold(long token) {
    return holdEndsByToken.getOrDefault(token, Span.NEVER);
  }

  void add(String id, String queue, NewTask given) {
    Task task = new Task(id, queue(queue), given);
    task.enqueuedTick = ++tick;
    link(task, given.getAfterList());
    tasks.put(id, task);
    if (task.tag != null) {
      tagged(task.tag).add(task);
    }
    events.add(Kind.ENQUEUED, task);
    if (task.awaited.isEmpty()) {
      beginWaiting(task);
    } else if (task.awaited.stream().anyMatch(task::isCancelledBy)) {
      cancelBlocked(task);
    } else {
      move(task, TaskState.BLOCKED, 0);
    }
  }

  /** Has a blocked task wait for those too. */
  void addSteps(Task task, List<String> ids) {
    ids.stream().filter(id -> !task.after.contains(id)).forEach(task.added::add);
    link(task, ids);
    if (task.awaited.stream().anyMatch(task::isCancelledBy)) {
      cancelBlocked(task);
    }
  }

  private void link(Task task, List<String> ids) {
    for (String id : ids) {
      Task step = shown(id, ByteString.EMPTY);
      if ((!Task.isFinished(step.state) || task.isCancelledBy(step))
          && !task.awaited.contains(step)) {
        task.awaited.add(step);
        step.dependants.add(task);
      }
    }
  }

  /**
   * Must follow each write's changes. The fleet's tasks have few enough dependants for one entry.
   */
  void passOutcomesOn() {
    while (!ended.isEmpty()) {
      Task cause = ended.remove();
      cause.dependants.sort(Comparator.comparingLong(task -> task.enqueuedTick));
      for (Task task : cause.dependants) {
        if (!task.awaited.remove(cause)) {
          continue;
        }
        if (task.isCancelledBy(cause)) {
          cancelBlocked(task);
        } else if (task.awaited.isEmpty()) {
          events.add(Kind.UNBLOCKED, task);
          beginWaiting(task);
        }
      }
    }
  }

  private void beginWaiting(Task task) {
    move(task, task.delayMillis > 0 ? DELAYED : READY, task.delayMillis);
  }

  private void cancelBlocked(Task task) {
    events.add(Kind.CANCELLED, task);
    move(task, TaskState.CANCELLED, 0);
  }

  void give(Task task, String worker, long token, long leaseMillis) {
    if (token <= lastToken) {
      throw new Objection(Rule.SINGLE_HOLDER, "the zone has already given the token " + lastToken);
    }
    lastToken = token;
    task.token = token;
    task.holder = worker;
    task.attempt++;
    task.resumed = 0;
    heldBy(worker).add(task);
    move(task, CLAIMED, leaseMillis);
    events.add(Kind.CLAIMED, task);
  }

  /** Changes where a task waits, but not when it became ready. */
  void refile(Task task, Queue queue, long priority) {
    task.queue.in(task.state).remove(task);
    task.queue = queue;
    task.priority = priority;
    queue.in(task.state).add(task);
    events.add(Kind.UPDATED, task);
  }

  /** Puts a task in a state, with a timer if {@code timerMillis} is not 0. */
  void move(Task task, TaskState state, long timerMillis) {
    if (Task.isHeld(task.state) && !Task.isHeld(state)) {
      holdEndsByToken.put(task.token, now);
      heldBy(task.holder).remove(task);
    }
    task.queue.in(task.state).remove(task);
    task.state = state;
    locks.noteMove(task);
    task.readyFromTick = ++tick;
    task.readyByTick = tick;
    task.queue.in(state).add(task);
    task.timer = timerMillis == 0 ? null : startTimer(task, timerMillis);
    if (state == CLAIMED) {
      events.leaseBegan(task);
    }
    if (Task.isFinished(state)) {
      task.awaited.clear();
      ended.add(task);
    }
    if (task.replyTo != null && (state == DEAD || Task.isFinished(state))) {
      Task reply = new Task("an outcome", queue(task.replyTo), NewTask.getDefaultInstance());
      outcomes.add(reply, task);
      events.add(Kind.ENQUEUED, reply);
      move(reply, READY, 0);
    }
  }

  /** Ends the task's timer if the answer fits only the state that follows it. */
  void explain(Task task, Predicate<TaskState> fits) {
    Timer timer = task.timer;
    if (timer == null || fits.test(task.state) || !fits.test(task.stateAfterTimer())) {
      return;
    }
    if (!task.isDue()) {
      throw new Objection(
          Rule.TIMER,
          "the timer of %s had ended by %s, but runs until %s at least"
              .formatted(task, Text.time(now.toNanos()), Text.time(timer.earliestNanos)));
    }
    if (task.state == CLAIMED) {
      events.leaseEnded(task);
    }
    boolean lapses = task.canLapse();
    move(task, task.stateAfterTimer(), 0);
    task.readyFromTick = timer.dueTick;
    if (lapses) {
      holdEndsByToken.put(task.token, new Span(timer.earliestNanos, now.toNanos()));
    }
  }

  private Timer startTimer(Task task, long millis) {
    Timer timer =
        new Timer(task, now.fromNanos() + Clocks.shortestNanos(MILLISECONDS.toNanos(millis)));
    notYetDue.add(timer);
    return timer;
  }
}
