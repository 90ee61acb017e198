package io.viewq.fleet.audit.model;

import io.viewq.fleet.history.Text;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Event.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a zone's feed must hold. The events of writes are known exactly. Of the leases, the model
 * knows which began, and some that ended.
 */
final class ExpectedEvents {
  /** An outcome's task gets its id only when an answer shows it. */
  private record Expected(Task task, Event rest) {
    Event event() {
      return rest.toBuilder().setTask(task.id).build();
    }
  }

  private final List<Expected> ofWrites = new ArrayList<>();
  private final Map<String, List<Long>> leaseStartsByTask = new HashMap<>();
  private final Map<String, Integer> endedLeasesByTask = new HashMap<>();
  private final Set<Long> unorderedPositions = new HashSet<>();
  private long position;
  private String writer = "";

  void beginWrite(long position, String writer) {
    this.position = position;
    this.writer = writer;
  }

  /** Takes the task with its new queue and attempt, but before it has left its holder. */
  void add(Kind kind, Task task) {
    Event.Builder event =
        Event.newBuilder()
            .setKind(kind)
            .setPosition(position)
            .setBy(writer)
            .setQueue(task.queue.name)
            .setAttempt(task.attempt);
    if (Task.isHeld(task.state)) {
      event.setWorker(task.holder);
    }
    if (task.tag != null) {
      event.setTag(task.tag);
    }
    ofWrites.add(new Expected(task, event.build()));
  }

  /** Says that the present write's events have no order among them. */
  void allowAnyOrder() {
    unorderedPositions.add(position);
  }

  void leaseBegan(Task task) {
    leaseStartsByTask.computeIfAbsent(task.id, _ -> new ArrayList<>()).add(position);
  }

  void leaseEnded(Task task) {
    endedLeasesByTask.merge(task.id, 1, Integer::sum);
  }

  /** Checks a feed that was read to its end after the zone's last step. */
  void check(List<Event> feed) {
    checkWrites(ordered(feed.stream().filter(Event::hasBy)));
    Set<String> held = new HashSet<>();
    Map<String, Set<Long>> endedLeases = new HashMap<>();
    long lastPosition = 0;
    for (Event event : feed) {
      require(event.getPosition() >= lastPosition, "a later position came before", event);
      lastPosition = event.getPosition();
      if (!event.hasBy()) {
        require(held.contains(event.getTask()), "nobody held the task of", event);
        Set<Long> ended = endedLeases.computeIfAbsent(event.getTask(), _ -> new HashSet<>());
        require(ended.add(leaseBefore(event)), "the lease had ended before", event);
      }
      switch (event.getKind()) {
        case CLAIMED -> require(held.add(event.getTask()), "the task was held before", event);
        case OVERDUE, CANCEL_REQUESTED -> {}
        default -> held.remove(event.getTask());
      }
    }

    endedLeasesByTask.forEach(
        (task, count) -> {
          if (endedLeases.getOrDefault(task, Set.of()).size() < count) {
            throw new Objection(Rule.EVENTS, "the feed lacks the end of a lease of " + task);
          }
        });
  }

  private void checkWrites(List<Event> read) {
    Iterator<Event> expected = ordered(ofWrites.stream().map(Expected::event)).iterator();
    for (Event event : read) {
      require(expected.hasNext(), "no write made", event);
      Event next = expected.next();
      if (!next.equals(gist(event))) {
        throw objection("expected " + Text.of(next) + ", not", event);
      }
    }
    if (expected.hasNext()) {
      throw objection("the feed lacks", expected.next());
    }
  }

  private List<Event> ordered(Stream<Event> events) {
    return events
        .sorted(
            Comparator.comparingLong(Event::getPosition)
                .thenComparing(
                    it -> unorderedPositions.contains(it.getPosition()) ? it.getTask() : ""))
        .toList();
  }

  /** Returns the number of the lease, among its task's, that a timer's event ended. */
  private long leaseBefore(Event event) {
    return leaseStartsByTask.getOrDefault(event.getTask(), List.of()).stream()
        .filter(start -> start < event.getPosition())
        .count();
  }

  private static Event gist(Event event) {
    return event.toBuilder()
        .clearZone()
        .clearAtMs()
        .clearLock()
        .clearReason()
        .clearResult()
        .build();
  }

  private static void require(boolean holds, String otherwise, Event event) {
    if (!holds) {
      throw objection(otherwise, event);
    }
  }

  private static Objection objection(String what, Event event) {
    return new Objection(Rule.EVENTS, what + " " + Text.of(event));
  }
}
