package io.viewq.simulator.check;

import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Update;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A task is blocked until all of its {@code after} are completed, and is cancelled if one of them
 * is, whatever fails meanwhile. One that continues waits only for them to finish. Updates add to
 * that list, but never a cycle. The {@link EventChecker} hands it one zone's feed. Clients never
 * use an id again.
 */
final class StepsChecker extends Checker {
  private final Map<String, List<String>> awaited = new HashMap<>();
  private final Set<String> continuing = new HashSet<>();

  /** What each update has added, by its position. */
  private final Map<Long, Update> updates = new HashMap<>();

  private final Map<String, Event> ends = new HashMap<>();
  private final Set<String> blocked = new HashSet<>();

  /** What is known of a task that may have got an id that no client has heard. */
  private record Unnamed(String queue, String tag, List<String> locks) {}

  private final Set<Unnamed> unnamedSteps = new HashSet<>();

  /**
   * The tasks that may be among those, or have had an update of unknown outcome, so that their
   * {@code after} is not known.
   */
  private final Set<String> unjudged = new HashSet<>();

  StepsChecker(History history, String zone) {
    super(history);
    Stream<Request> decided = history.results().stream().map(it -> it.operation().request());
    Stream.concat(decided, history.unknownWrites().stream())
        .filter(request -> request.getZone().equals(zone))
        .flatMap(request -> request.getWrite().getEnqueue().getTasksList().stream())
        .filter(NewTask::hasId)
        .forEach(
            task -> {
              awaited.put(task.getId(), task.getAfterList());
              if (task.getOnCancelled() == OnCancelled.CONTINUE) {
                continuing.add(task.getId());
              }
            });
    for (History.Result result : history.results()) {
      Enqueued enqueued = result.reply().getEnqueued();
      boolean isHere = result.operation().request().getZone().equals(zone);
      if (isHere && result.reply().hasChanged() && result.write().hasUpdate()) {
        updates.put(result.reply().getPosition(), result.write().getUpdate());
      }
      for (int i = 0; isHere && i < enqueued.getTasksCount(); i++) {
        awaited.putIfAbsent(
            enqueued.getTasks(i).getId(), result.write().getEnqueue().getTasks(i).getAfterList());
      }
    }
    for (Request request : history.unknownWrites()) {
      Update update = request.getWrite().getUpdate();
      if (request.getZone().equals(zone) && update.getAddAfterCount() > 0) {
        unjudged.add(update.getTask());
      }
      Enqueue enqueue = request.getWrite().getEnqueue();
      for (NewTask task : enqueue.getTasksList()) {
        if (request.getZone().equals(zone) && !task.hasId() && task.getAfterCount() > 0) {
          unnamedSteps.add(new Unnamed(enqueue.getQueue(), task.getTag(), LockFields.of(task)));
        }
      }
    }
  }

  /** Whether the event follows from another task's outcome. */
  static boolean isPassedOn(Event event) {
    return event.getKind() == Kind.UNBLOCKED
        || (event.getKind() == Kind.CANCELLED && event.getReason().startsWith("It waited for"));
  }

  void check(List<Event> feed) {
    feed.forEach(this::follow);
    checkNoCycle();
    for (String task : blocked) {
      // Only a timer can have finished a task so late that its job may still be running.
      boolean isRecent =
          endsBefore(task).anyMatch(it -> it.getKind() == Kind.CANCELLED && !it.hasBy());
      boolean isDoomed =
          !continuing.contains(task)
              && endsBefore(task).anyMatch(it -> it.getKind() == Kind.CANCELLED);
      require(isRecent || !(isDoomed || isFree(task)), "a task stays blocked", task);
    }
  }

  private void follow(Event event) {
    String task = event.getTask();
    if (event.getKind() == Kind.ENQUEUED
        && !awaited.containsKey(task)
        && unnamedSteps.contains(
            new Unnamed(event.getQueue(), event.getTag(), LockFields.of(event)))) {
      unjudged.add(task);
    }
    if (event.getKind() == Kind.COMPLETED || event.getKind() == Kind.CANCELLED) {
      ends.put(task, event);
    }
    if (unjudged.contains(task)) {
      return;
    }
    switch (event.getKind()) {
      case ENQUEUED -> {
        if (!isFree(task)) {
          blocked.add(task);
        }
      }
      case UNBLOCKED ->
          require(blocked.remove(task) && isFree(task), "a task was unblocked early", event);
      case UPDATED -> addSteps(event);
      case CLAIMED -> require(!blocked.contains(task), "a blocked task was claimed", event);
      case COMPLETED, CANCELLED -> {
        require(
            !isPassedOn(event)
                || endsBefore(task)
                    .anyMatch(
                        it ->
                            !continuing.contains(task)
                                && it.getKind() == Kind.CANCELLED
                                && event.getReason().contains("'" + it.getTask() + "'")),
            "a task was cancelled without a cause",
            event);
        blocked.remove(task);
      }
      default -> {}
    }
  }

  private void addSteps(Event event) {
    String task = event.getTask();
    Update update = updates.getOrDefault(event.getPosition(), Update.getDefaultInstance());
    if (update.getTask().equals(task) && update.getAddAfterCount() > 0) {
      require(blocked.contains(task), "steps were added to a task that was not blocked", event);
      awaited.put(
          task,
          Stream.concat(
                  awaited.getOrDefault(task, List.of()).stream(), update.getAddAfterList().stream())
              .toList());
    }
  }

  /** Takes away the tasks that wait for none of the rest, until none is left. */
  private void checkNoCycle() {
    Set<String> left = new HashSet<>(blocked);
    while (!left.isEmpty()) {
      require(
          left.removeIf(
              task -> awaited.getOrDefault(task, List.of()).stream().noneMatch(left::contains)),
          "tasks wait for each other",
          left);
    }
  }

  private boolean isFree(String task) {
    return endsBefore(task)
        .allMatch(
            it ->
                it.getKind() == Kind.COMPLETED
                    || (it.getKind() == Kind.CANCELLED && continuing.contains(task)));
  }

  private Stream<Event> endsBefore(String task) {
    return awaited.getOrDefault(task, List.of()).stream()
        .map(id -> ends.getOrDefault(id, Event.getDefaultInstance()));
  }
}
