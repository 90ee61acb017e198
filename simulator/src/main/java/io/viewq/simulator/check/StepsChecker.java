package io.viewq.simulator.check;

import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A task is blocked until all of its {@code after} are completed, and is cancelled if one of them
 * is, whatever fails meanwhile. The {@link EventChecker} hands it one zone's feed. Clients never
 * use an id again.
 */
final class StepsChecker extends Checker {
  private final Map<String, List<String>> awaited = new HashMap<>();
  private final Map<String, Event> ends = new HashMap<>();
  private final Set<String> blocked = new HashSet<>();

  /** What is known of a task that may have got an id that no client has heard. */
  private record Unnamed(String queue, String tag, String lock) {}

  private final Set<Unnamed> unnamedSteps = new HashSet<>();

  /** The tasks that may be among those, so that their {@code after} is not known. */
  private final Set<String> unjudged = new HashSet<>();

  StepsChecker(History history, String zone) {
    super(history);
    Stream<Request> decided = history.results().stream().map(it -> it.operation().request());
    Stream.concat(decided, history.unknownWrites().stream())
        .filter(request -> request.getZone().equals(zone))
        .flatMap(request -> request.getWrite().getEnqueue().getTasksList().stream())
        .filter(NewTask::hasId)
        .forEach(task -> awaited.put(task.getId(), task.getAfterList()));
    for (History.Result result : history.results()) {
      Enqueued enqueued = result.reply().getEnqueued();
      boolean isHere = result.operation().request().getZone().equals(zone);
      for (int i = 0; isHere && i < enqueued.getTasksCount(); i++) {
        awaited.putIfAbsent(
            enqueued.getTasks(i).getId(), result.write().getEnqueue().getTasks(i).getAfterList());
      }
    }
    for (Request request : history.unknownWrites()) {
      Enqueue enqueue = request.getWrite().getEnqueue();
      for (NewTask task : enqueue.getTasksList()) {
        if (request.getZone().equals(zone) && !task.hasId() && task.getAfterCount() > 0) {
          unnamedSteps.add(new Unnamed(enqueue.getQueue(), task.getTag(), task.getLock()));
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
    for (String task : blocked) {
      // Only a timer can have finished a task so late that its job may still be running.
      boolean isRecent =
          endsBefore(task).anyMatch(it -> it.getKind() == Kind.CANCELLED && !it.hasBy());
      boolean isDoomed = endsBefore(task).anyMatch(it -> it.getKind() == Kind.CANCELLED);
      require(isRecent || !(isDoomed || isFree(task)), "a task stays blocked", task);
    }
  }

  private void follow(Event event) {
    String task = event.getTask();
    if (event.getKind() == Kind.ENQUEUED
        && !awaited.containsKey(task)
        && unnamedSteps.contains(new Unnamed(event.getQueue(), event.getTag(), event.getLock()))) {
      unjudged.add(task);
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
      case CLAIMED -> require(!blocked.contains(task), "a blocked task was claimed", event);
      case COMPLETED, CANCELLED -> {
        require(
            !isPassedOn(event)
                || endsBefore(task)
                    .anyMatch(
                        it ->
                            it.getKind() == Kind.CANCELLED
                                && event.getReason().contains("'" + it.getTask() + "'")),
            "a task was cancelled without a cause",
            event);
        blocked.remove(task);
        ends.put(task, event);
      }
      default -> {}
    }
  }

  private boolean isFree(String task) {
    return endsBefore(task).allMatch(it -> it.getKind() == Kind.COMPLETED);
  }

  private Stream<Event> endsBefore(String task) {
    return awaited.getOrDefault(task, List.of()).stream()
        .map(id -> ends.getOrDefault(id, Event.getDefaultInstance()));
  }
}
