package io.viewq.simulator.check;

import static java.util.Objects.requireNonNull;

import io.viewq.protocol.Limits;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Event.Kind;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.clients.Queues;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.state.tasks.Hold;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each zone has one sequence of events. Every reader gets all of it, once and in order, and it
 * tells exactly what the acknowledged writes did and what the queues then held.
 */
final class EventChecker extends Checker {
  /** What a task's events have made of it. A delay's end is no event, so waiting is one state. */
  private enum Stage {
    WAITING,
    HELD,
    DEAD,
    COMPLETED,
    CANCELLED
  }

  private record Told(Kind kind, String task) {}

  /** One zone's events, as far as any reader has got. */
  private static final class Feed {
    final List<Event> events = new ArrayList<>();
    final Map<String, Integer> eventsBeforeCursor = new HashMap<>(Map.of("", 0));

    /** No further event has this position or a lower one. */
    long wholeUpTo;

    List<Event> upTo(long position) {
      return events.stream().takeWhile(event -> event.getPosition() <= position).toList();
    }
  }

  private final Map<String, Feed> feeds = new HashMap<>();

  EventChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    if (observation instanceof Answered answered
        && answered.isFinal()
        && answered.attempt().request().hasReadEvents()) {
      require(answered.reply().hasEvents(), "a cursor was refused", answered.reply());
      String zone = answered.attempt().request().getZone();
      follow(feedOf(zone), answered.attempt().request().getReadEvents(), answered.reply());
    }
  }

  private void follow(Feed feed, ReadEvents read, Reply reply) {
    EventPage page = reply.getEvents();
    int at = feed.eventsBeforeCursor.getOrDefault(read.getAfter(), 0);
    for (Event event : page.getEventsList()) {
      if (at == feed.events.size()) {
        boolean isInOrder = at == 0 || feed.events.getLast().getPosition() <= event.getPosition();
        require(isInOrder && event.getPosition() > feed.wholeUpTo, "an event came late", event);
        feed.events.add(event);
      }
      require(feed.events.get(at).equals(event), "two readers differ", feed.events.get(at), event);
      at++;
    }
    int passed = at;
    require(
        feed.eventsBeforeCursor.computeIfAbsent(page.getNext(), _ -> passed) == passed,
        "one cursor stands for two places",
        reply);
    if (!page.getMore()) {
      require(feed.upTo(reply.getPosition()).size() == passed, "a reader missed events", reply);
      feed.wholeUpTo = Math.max(feed.wholeUpTo, reply.getPosition());
    }
  }

  @Override
  void finish() {
    feeds.forEach((zone, feed) -> new StepsChecker(history, zone).check(feed.events));
    Map<String, WaveChecker> wavesOfZones = new HashMap<>();
    for (History.Result result : history.results()) {
      String zone = result.operation().request().getZone();
      Feed feed = feedOf(zone);
      Reply reply = result.reply();
      if (reply.getPosition() > feed.wholeUpTo) {
        continue;
      }
      WaveChecker waves =
          wavesOfZones.computeIfAbsent(zone, _ -> new WaveChecker(history, zone, feed.events));
      waves.advanceTo(reply.getPosition());
      if (Requests.whereOf(result.write()).isPresent()) {
        waves.checkEnd(result);
      }
      if (result.operation().request().hasWrite()) {
        checkWrite(result, feed, waves);
      } else if (reply.hasQueues()) {
        checkCounts(result, feed.upTo(reply.getPosition()), waves);
      } else if (reply.hasHistory()) {
        checkHistory(result, feed.upTo(reply.getPosition()));
      }
    }
  }

  /** Leaves out what the write's result does not tell: replies, and what timers had left to do. */
  private void checkWrite(History.Result result, Feed feed, WaveChecker waves) {
    List<Told> expected = expectedOf(result);
    long position = history.fateOf(result.operation()).firstPosition();
    List<Told> told =
        feed.events.stream()
            .filter(event -> event.getPosition() == position && !waves.isOfAnOperation(event))
            .filter(event -> event.getKind() != Kind.OVERDUE && !StepsChecker.isPassedOn(event))
            .filter(
                event ->
                    event.getKind() != Kind.ENQUEUED || !event.getQueue().equals(Queues.OUTCOMES))
            .map(event -> new Told(event.getKind(), event.getTask()))
            .toList();
    boolean mayBeRepeatedCancel =
        result.write().hasCancel() && result.reply().getChanged().getState() != TaskState.CANCELLED;
    require(
        told.equals(expected) || (told.isEmpty() && mayBeRepeatedCancel),
        "a write's events are not what it did",
        result.operation(),
        result.reply(),
        told);
  }

  private static List<Told> expectedOf(History.Result result) {
    Write write = result.write();
    Reply reply = result.reply();
    List<Told> events = new ArrayList<>();
    if (reply.hasFailure() || Requests.whereOf(write).isPresent()) {
      return events;
    }
    TaskState state = reply.getChanged().getState();
    switch (write.getCommandCase()) {
      case ENQUEUE ->
          reply.getEnqueued().getTasksList().stream()
              .filter(EnqueuedTask::getCreated)
              .forEach(task -> events.add(new Told(Kind.ENQUEUED, task.getId())));
      case COMPLETE ->
          Hold.allOf(write).forEach(hold -> events.add(new Told(Kind.COMPLETED, hold.task())));
      case REQUEUE ->
          events.add(new Told(kindOf(state, Kind.REQUEUED), write.getRequeue().getTask()));
      case RELEASE ->
          events.add(new Told(kindOf(state, Kind.RELEASED), write.getRelease().getTask()));
      case CANCEL ->
          events.add(new Told(kindOf(state, Kind.CANCEL_REQUESTED), write.getCancel().getTask()));
      case UPDATE -> events.add(new Told(Kind.UPDATED, write.getUpdate().getTask()));
      case CLAIM, CLAIM_TASK, EXTEND, CONFIGURE, COMMAND_NOT_SET -> {}
    }
    result.claimed().forEach(task -> events.add(new Told(Kind.CLAIMED, task.getId())));
    return events;
  }

  private static Kind kindOf(TaskState state, Kind usual) {
    return state == TaskState.CANCELLED
        ? Kind.CANCELLED
        : state == TaskState.DEAD ? Kind.DEAD : usual;
  }

  /** An extension is no event either, so this counts the overdue among the claimed. */
  private void checkCounts(History.Result read, List<Event> events, WaveChecker waves) {
    Reply reply = read.reply();
    Map<String, Stage> stages = new HashMap<>();
    Map<String, String> queues = new HashMap<>();
    Map<List<Object>, Long> counts = new HashMap<>();
    for (Event event : events) {
      Stage before = stages.get(event.getTask());
      Stage after = stageAfter(before, event);
      if (before != null && event.getKind() != Kind.ENQUEUED) {
        counts.merge(List.of(queues.getOrDefault(event.getTask(), ""), before), -1L, Long::sum);
      }
      counts.merge(List.of(event.getQueue(), after), 1L, Long::sum);
      stages.put(event.getTask(), after);
      queues.put(event.getTask(), event.getQueue());
    }
    stages.forEach(
        (task, stage) -> {
          if (waves.isRecalled(task)) { // It counts at once, and its event follows.
            String queue = queues.getOrDefault(task, "");
            counts.merge(List.of(queue, stage), -1L, Long::sum);
            counts.merge(List.of(queue, Stage.CANCELLED), 1L, Long::sum);
          }
        });
    for (QueueInfo queue : reply.getQueues().getQueuesList()) {
      List<Long> told =
          Stream.of(Stage.values())
              .map(stage -> counts.getOrDefault(List.of(queue.getQueue(), stage), 0L))
              .toList();
      List<Long> held =
          List.of(
              queue.getReady() + queue.getDelayed() + queue.getBlocked(),
              queue.getClaimed() + queue.getOverdue(),
              queue.getDead(),
              queue.getCompleted(),
              queue.getCancelled());
      require(told.equals(held), "the events do not add up to a queue's counts", queue, told);
    }
  }

  private Stage stageAfter(@Nullable Stage before, Event event) {
    boolean isHeld = before == Stage.HELD;
    boolean isNew = before == null || before == Stage.COMPLETED || before == Stage.CANCELLED;
    Stage after =
        switch (event.getKind()) {
          case ENQUEUED -> isNew ? Stage.WAITING : null;
          case UPDATED, UNBLOCKED -> before == Stage.WAITING ? before : null;
          case CLAIMED -> before == Stage.WAITING ? Stage.HELD : null;
          case OVERDUE, CANCEL_REQUESTED -> isHeld ? before : null;
          case REQUEUED -> isHeld ? Stage.WAITING : null;
          case RELEASED -> isHeld || before == Stage.DEAD ? Stage.WAITING : null;
          case DEAD -> isHeld ? Stage.DEAD : null;
          case COMPLETED -> isHeld ? Stage.COMPLETED : null;
          case CANCELLED -> isNew ? null : Stage.CANCELLED;
          case KIND_UNSPECIFIED, UNRECOGNIZED -> null;
        };
    require(after != null, "an event cannot follow its task's last", String.valueOf(before), event);
    return requireNonNull(after);
  }

  private void checkHistory(History.Result read, List<Event> events) {
    String task = read.operation().request().getGetHistory().getTask();
    List<Event> own = new ArrayList<>();
    for (Event event : events) {
      if (event.getTask().equals(task)) {
        if (event.getKind() == Kind.ENQUEUED) {
          own.clear(); // Its id has been given to a new task.
        }
        own.add(event);
      }
    }
    require(
        own.subList(Math.max(0, own.size() - Limits.HISTORY_EVENTS), own.size())
            .equals(read.reply().getHistory().getEventsList()),
        "a task's history is not its part of the feed",
        read.operation(),
        read.reply());
  }

  private Feed feedOf(String zone) {
    return feeds.computeIfAbsent(zone, _ -> new Feed());
  }
}
