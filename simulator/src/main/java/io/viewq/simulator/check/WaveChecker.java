package io.viewq.simulator.check;

import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.observe.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/**
 * Follows one zone's events. Each task meets the operations with a {@code where} that have begun
 * since its last change, in their order, before anything else changes it. Only a claim may go ahead
 * of updates, and anything ahead of releases. An operation ends once it has met all its tasks, with
 * their counts.
 */
final class WaveChecker extends Checker {
  private static final Set<Kind> HELD = Set.of(Kind.CLAIMED, Kind.OVERDUE, Kind.CANCEL_REQUESTED);
  private static final Set<Kind> FINISHED = Set.of(Kind.COMPLETED, Kind.CANCELLED);

  private record State(String tag, String queue, Kind last, boolean isAskedToStop) {
    State after(Kind kind, String inQueue) {
      return new State(tag, inQueue, kind, isAskedToStop || kind == Kind.CANCEL_REQUESTED);
    }

    boolean matches(Where where) {
      return !FINISHED.contains(last)
          && (!where.hasTag() || where.getTag().equals(tag))
          && (!where.hasQueue() || where.getQueue().equals(queue));
    }
  }

  /** An unfinished task, and the operations that it has yet to meet. */
  private record Task(State state, List<Operation> ahead) {}

  /** What an operation does to a task. Asking a holder again is counted, but is no event. */
  private record Change(Operation by, Kind kind, String queue, boolean isEvent) {}

  private record Count(Operation of, boolean isOfHeld) {}

  private final Deque<Event> events;
  private final NavigableMap<Long, Operation> starts;
  private final Map<String, Task> tasks = new LinkedHashMap<>();
  private final Map<Count, Long> counts = new HashMap<>();
  private final Map<String, Long> eventsByReason = new HashMap<>();
  private final Set<Event> ofOperations = Collections.newSetFromMap(new IdentityHashMap<>());

  WaveChecker(History history, String zone, List<Event> events) {
    super(history);
    this.events = new ArrayDeque<>(events);
    this.starts = history.bulkOperationsIn(zone);
  }

  /** Checks what happened up to that position. */
  void advanceTo(long position) {
    while (!events.isEmpty() && events.element().getPosition() <= position) {
      Event event = events.element();
      beginUpTo(event.getPosition());
      Task task = tasks.remove(event.getTask());
      if (task != null && !task.ahead().isEmpty()) {
        checkCatchingUp(task, event);
      }
      State state =
          task == null
              ? new State(event.getTag(), event.getQueue(), event.getKind(), false)
              : task.state().after(event.getKind(), event.getQueue());
      if (!FINISHED.contains(event.getKind())) {
        tasks.put(event.getTask(), new Task(state, new ArrayList<>()));
      }
      eventsByReason.merge(event.getReason(), 1L, Long::sum);
      events.remove();
    }
    beginUpTo(position);
  }

  /** Takes an operation that has ended at the present position. */
  void checkEnd(History.Result result) {
    Operation operation = result.operation();
    tasks.forEach(
        (id, task) -> {
          for (Change change : changesOf(task, List.of())) {
            if (change.by().equals(operation)) {
              require(!change.isEvent(), "an operation left out a task", operation, id);
              count(change);
            }
          }
          task.ahead().remove(operation);
        });
    Reply reply = result.reply();
    long changed = counts.getOrDefault(new Count(operation, false), 0L);
    long held = counts.getOrDefault(new Count(operation, true), 0L);
    require(
        changed == reply.getRecalled().getCancelled() + reply.getUpdated() + reply.getReleased()
            && held == reply.getRecalled().getCancelRequested(),
        "an operation's counts are not what it did",
        operation,
        reply,
        List.of(changed, held));
    Write write = result.write();
    require(
        !write.hasRelease()
            || eventsByReason.getOrDefault(write.getRelease().getReason(), 0L) == changed,
        "a release took a task that it does not cover",
        operation,
        reply);
  }

  /** Whether an operation with a {@code where} caused the event, which has been passed. */
  boolean isOfAnOperation(Event event) {
    return ofOperations.contains(event);
  }

  /** Whether the task must be seen as cancelled, though that event is still to come. */
  boolean isRecalled(String id) {
    Task task = tasks.get(id);
    return task != null
        && changesOf(task, List.of()).stream().anyMatch(it -> it.kind() == Kind.CANCELLED);
  }

  private void beginUpTo(long position) {
    Map<Long, Operation> due = starts.headMap(position, true);
    due.values().forEach(next -> tasks.values().forEach(task -> task.ahead().add(next)));
    due.clear();
  }

  private void checkCatchingUp(Task task, Event first) {
    List<Event> told =
        events.stream()
            .takeWhile(it -> it.getPosition() == first.getPosition())
            .filter(it -> it.getTask().equals(first.getTask()) && it.getKind() != Kind.OVERDUE)
            .toList();
    List<Change> changes = changesOf(task, told);
    boolean isSpared =
        first.getKind() == Kind.CLAIMED
            ? changes.stream().allMatch(it -> it.kind() == Kind.UPDATED)
            : changes.stream()
                .allMatch(it -> writeOf(it.by()).hasRelease() && !hasReleased(it.by(), told));
    if (isSpared) {
      return;
    }
    List<Change> owed = changes.stream().filter(Change::isEvent).toList();
    for (int i = 0; i < owed.size(); i++) {
      require(
          i < told.size()
              && told.get(i).getKind() == owed.get(i).kind()
              && told.get(i).getQueue().equals(owed.get(i).queue()),
          "a task went past an operation that covers it",
          owed.get(i),
          first);
      ofOperations.add(told.get(i));
    }
    changes.forEach(this::count);
  }

  private void count(Change change) {
    counts.merge(new Count(change.by(), change.kind() == Kind.CANCEL_REQUESTED), 1L, Long::sum);
  }

  /** An extension is no event, so only the task's next events tell whether it was still overdue. */
  private static List<Change> changesOf(Task task, List<Event> told) {
    List<Change> changes = new ArrayList<>();
    State state = task.state();
    for (Operation next : task.ahead()) {
      Write write = writeOf(next);
      Kind kind = Kind.KIND_UNSPECIFIED;
      boolean isHeld = HELD.contains(state.last());
      boolean isDead = state.last() == Kind.DEAD;
      if (write.hasCancel()) {
        kind = isHeld ? Kind.CANCEL_REQUESTED : Kind.CANCELLED;
      } else if (write.hasUpdate()) {
        kind = isHeld || isDead ? kind : Kind.UPDATED;
      } else if (write.getRelease().getState() == TaskState.DEAD
          ? isDead
          : isHeld && state.last() != Kind.CLAIMED && hasReleased(next, told)) {
        kind = state.isAskedToStop() ? Kind.CANCELLED : Kind.RELEASED;
      }
      if (kind != Kind.KIND_UNSPECIFIED && state.matches(Requests.whereOf(write).orElseThrow())) {
        String queue = write.getUpdate().hasQueue() ? write.getUpdate().getQueue() : state.queue();
        boolean isRepeat = kind == Kind.CANCEL_REQUESTED && state.isAskedToStop();
        changes.add(new Change(next, kind, queue, !isRepeat));
        state = state.after(kind, queue);
      }
    }
    return changes;
  }

  /** Clients give each release a reason of its own. */
  private static boolean hasReleased(Operation release, List<Event> told) {
    String reason = writeOf(release).getRelease().getReason();
    return told.stream().anyMatch(event -> event.getReason().equals(reason));
  }

  private static Write writeOf(Operation operation) {
    return operation.request().getWrite();
  }
}
