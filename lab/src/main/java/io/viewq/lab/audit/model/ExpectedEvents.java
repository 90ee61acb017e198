package io.viewq.lab.audit.model;

import io.viewq.lab.history.Text;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Event.Kind;
import java.util.ArrayList;
import java.util.Collection;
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

  /** A task's lease with that number, from 1. */
  private record Lease(String task, long number) {}

  /** What one answer has shown: at least so many of these leases have ended. */
  private record Ends(List<Lease> among, long count) {}

  private final List<Expected> ofWrites = new ArrayList<>();
  private final Map<String, List<Long>> leaseStartsByTask = new HashMap<>();
  private final List<Ends> shownEnds = new ArrayList<>();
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
    someLeasesEnded(List.of(task), 1);
  }

  void someLeasesEnded(Collection<Task> held, long count) {
    if (count > 0) {
      shownEnds.add(
          new Ends(held.stream().map(it -> leaseBefore(it.id, Long.MAX_VALUE)).toList(), count));
    }
  }

  /** Checks a feed that was read to its end after the zone's last step. */
  void check(List<Event> feed) {
    checkWrites(ordered(feed.stream().filter(Event::hasBy)));
    Set<String> held = new HashSet<>();
    Set<Lease> ended = new HashSet<>();
    long lastPosition = 0;
    for (Event event : feed) {
      require(event.getPosition() >= lastPosition, "a later position came before", event);
      lastPosition = event.getPosition();
      if (!event.hasBy()) {
        require(held.contains(event.getTask()), "nobody held the task of", event);
        require(
            ended.add(leaseBefore(event.getTask(), event.getPosition())),
            "the lease had ended before",
            event);
      }
      switch (event.getKind()) {
        case CLAIMED -> require(held.add(event.getTask()), "the task was held before", event);
        case OVERDUE, CANCEL_REQUESTED -> {}
        default -> held.remove(event.getTask());
      }
    }

    for (Ends shown : shownEnds) {
      if (shown.among().stream().filter(ended::contains).count() < shown.count()) {
        throw new Objection(Rule.EVENTS, "the feed lacks the end of one of " + shown.among());
      }
    }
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

  private Lease leaseBefore(String task, long position) {
    return new Lease(
        task,
        leaseStartsByTask.getOrDefault(task, List.of()).stream()
            .filter(start -> start < position)
            .count());
  }

  private static Event gist(Event event) {
    return event.toBuilder()
        .clearZone()
        .clearAtMs()
        .clearLock()
        .clearLocks()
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
