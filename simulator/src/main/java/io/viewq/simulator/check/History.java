package io.viewq.simulator.check;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Checkpoint;
import io.viewq.group.Incarnation;
import io.viewq.group.View;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.simulator.observe.Attempt;
import io.viewq.simulator.observe.MessageId;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Answered;
import io.viewq.simulator.observe.Observation.Began;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.Multicast;
import io.viewq.simulator.observe.Observation.Owns;
import io.viewq.simulator.observe.Observation.Requested;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.Stopped;
import io.viewq.simulator.observe.Observation.Tenured;
import io.viewq.simulator.observe.Observation.ViewDelivered;
import io.viewq.simulator.observe.Observer;
import io.viewq.simulator.observe.Operation;
import io.viewq.simulator.observe.ReplicaId;
import io.viewq.state.zones.ZoneSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The facts about a run so far that several checkers need. It judges nothing. */
final class History implements Observer {
  /** The first delivery, by any replica, that reached a checkpoint. */
  record Step(Checkpoint after, long realMillis) {}

  /** When an attempt was sent, and how far its group had delivered by then. */
  record Departure(long realMillis, Checkpoint head) {
    Departure noLaterThan(Checkpoint split) {
      return head.position() > split.position() ? new Departure(realMillis, split) : this;
    }
  }

  /** A group that was split off, with the zones that it took along. */
  private record Child(Forked fork, ZoneSet zones) {}

  /** An operation and the first result that any node gave for it. */
  record Result(Operation operation, Reply reply) {
    Write write() {
      return operation.request().getWrite();
    }

    /** Returns the tasks that it handed out. */
    List<ClaimedTask> claimed() {
      return (reply.hasCompleted() ? reply.getCompleted().getNext() : reply.getClaims())
          .getTasksList();
    }
  }

  /** One operation's fate, as far as replies have told it. */
  static final class Fate {
    final Operation operation;
    Departure began;
    @Nullable Reply result;
    boolean ruledOut;

    /** For an operation of several entries: the position of the first. */
    private long beganAt;

    private Fate(Operation operation, Departure began) {
      this.operation = operation;
      this.began = began;
    }

    /** Returns where it took effect, or 0 if that is not known. */
    long firstPosition() {
      return beganAt != 0 || result == null ? beganAt : result.getPosition();
    }
  }

  private static final Comparator<Result> BY_POSITION =
      Comparator.comparingLong((Result result) -> result.reply.getPosition())
          .thenComparing(result -> !result.operation.request().hasWrite());

  private final LongSupplier nowMillis;
  private final Set<Fate> bulkFates = new LinkedHashSet<>();
  private final Map<Integer, NavigableMap<Long, Step>> steps = new HashMap<>();
  private final Map<Integer, Forked> forks = new HashMap<>();
  private final Map<Integer, Child> children = new TreeMap<>();
  private final Map<Integer, View> stableViews = new HashMap<>();
  private final Map<ReplicaId, Checkpoint> reached = new LinkedHashMap<>();
  private final Map<ReplicaId, Incarnation> incarnations = new HashMap<>();
  private final Set<ReplicaId> running = new HashSet<>();
  private final Map<MessageId, Long> multicastMillis = new HashMap<>();
  private final Map<Attempt, Departure> departures =
      new TreeMap<>(Comparator.comparingInt(Attempt::serial));
  private final Map<Integer, Fate> fates = new LinkedHashMap<>();

  /** Kept until the next result comes, since checkers ask again for each zone. */
  private @Nullable List<Result> sortedResults;

  /** The events that have taken a task from its holder with a reason. */
  private final Set<Event> endedHolds = new LinkedHashSet<>();

  History(LongSupplier nowMillis) {
    this.nowMillis = nowMillis;
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Started started -> {
        reached.put(started.replica(), started.saved());
        incarnations.put(started.replica(), started.incarnation());
        running.add(started.replica());
      }
      case Tenured(var replica, long tenure) ->
          incarnations.put(replica, incarnationOf(replica).during(tenure));
      case Forked fork when forkOf(fork.child()).isEmpty() -> begin(fork);
      case Owns owns when isFirstOfChild(owns) -> handOver(owns.replica().group(), owns.zones());
      case Stopped(var replica) -> running.remove(replica);
      case Installing(var replica, var checkpoint) -> reached.put(replica, checkpoint);
      case Delivered delivered -> advance(delivered.replica(), delivered.after());
      case ViewDelivered delivered -> advance(delivered.replica(), delivered.after());
      case Multicast multicast -> multicastMillis.put(multicast.message(), nowMillis());
      case Requested(var attempt) -> depart(attempt);
      case Began(String session, long seq, long position) -> {
        for (Fate fate : bulkFates) {
          Write write = fate.operation.request().getWrite();
          if (write.getSession().equals(session) && write.getSeq() == seq) {
            fate.beganAt = position;
          }
        }
      }
      case Answered answered -> {
        Fate fate = fateOf(answered.attempt().operation());
        fate.ruledOut |= answered.rulesOut();
        answered.reply().getEvents().getEventsList().stream()
            .filter(event -> event.hasReason() && event.hasWorker())
            .forEach(endedHolds::add);
        if (fate.result == null) {
          fate.result = answered.result().orElse(null);
          sortedResults = null;
        }
      }
      default -> {}
    }
  }

  private void begin(Forked fork) {
    forks.put(fork.child(), fork);
    long position = fork.first().position();
    stepsOf(fork.child())
        .put(
            position, new Step(fork.first(), stepAt(fork.parent().group(), position).realMillis()));
  }

  /** What the parent delivered after the split says nothing about the zones that had left. */
  private void handOver(int child, ZoneSet zones) {
    Forked fork = forkOf(child).orElseThrow();
    children.put(child, new Child(fork, zones));
    departures.replaceAll(
        (attempt, it) -> groupOf(attempt.operation()) == child ? it.noLaterThan(fork.first()) : it);
    fates.values().stream()
        .filter(fate -> groupOf(fate.operation) == child)
        .forEach(fate -> fate.began = fate.began.noLaterThan(fork.first()));
  }

  /** Returns the first fork that made the group, if it was split off. */
  Optional<Forked> forkOf(int child) {
    return Optional.ofNullable(forks.get(child));
  }

  /** Whether this is the first word of which zones a split has given to its child. */
  boolean isFirstOfChild(Owns owns) {
    int group = owns.replica().group();
    return owns.position() > 0 && forks.containsKey(group) && !children.containsKey(group);
  }

  /** Returns the group that has the operation's zone now. */
  int groupOf(Operation operation) {
    return groupAt(operation, Long.MAX_VALUE);
  }

  /** Returns the group that orders that position for the operation's zone. */
  int groupAt(Operation operation, long position) {
    int group = operation.group();
    for (Child child : children.values()) {
      if (child.fork.parent().group() == group
          && child.fork.first().position() < position
          && child.zones.owns(operation.request().getZone())) {
        group = child.fork.child();
      }
    }
    return group;
  }

  /** Returns the delivery that covered a position in the operation's zone. */
  Step stepAt(Operation operation, long position) {
    return stepAt(groupAt(operation, position), position);
  }

  private void advance(ReplicaId replica, Checkpoint after) {
    reached.put(replica, after);
    if (isNews(replica, after)) {
      stepsOf(replica.group()).put(after.position(), new Step(after, nowMillis()));
    }
  }

  private void depart(Attempt attempt) {
    Operation operation = attempt.operation();
    Departure departure = new Departure(nowMillis(), head(groupOf(operation)));
    departures.put(attempt, departure);
    Fate fate = fates.computeIfAbsent(operation.serial(), _ -> new Fate(operation, departure));
    if (Requests.whereOf(operation.request().getWrite()).isPresent()) {
      bulkFates.add(fate);
    }
  }

  private NavigableMap<Long, Step> stepsOf(int group) {
    return steps.computeIfAbsent(
        group, _ -> new TreeMap<>(Map.of(0L, new Step(Checkpoint.ORIGIN, 0))));
  }

  /** Returns true simulated time. */
  long nowMillis() {
    return nowMillis.getAsLong();
  }

  /** Returns the furthest that any replica of the group has ever delivered. */
  Checkpoint head(int group) {
    return stepsOf(group).lastEntry().getValue().after;
  }

  /** Returns the furthest that any replica of the group had delivered at that true time. */
  Checkpoint headAt(int group, long realMillis) {
    return stepsOf(group).descendingMap().values().stream()
        .filter(step -> step.realMillis <= realMillis)
        .map(Step::after)
        .findFirst()
        .orElse(Checkpoint.ORIGIN);
  }

  /** Notes a view that no flush can cut any more, though nobody may have delivered it yet. */
  void noteStable(int group, View view) {
    stableViews.merge(
        group, view, (known, other) -> other.index() >= known.index() ? other : known);
  }

  /** Returns such a view, if it is newer than all that has been delivered. */
  Optional<View> undeliveredStableView(int group) {
    return Optional.ofNullable(stableViews.get(group))
        .filter(view -> view.index() > head(group).index());
  }

  /** Whether the replica is the first of its group to deliver this far. */
  boolean isNews(ReplicaId replica, Checkpoint after) {
    return after.position() > head(replica.group()).position();
  }

  /** Returns the delivery that covered a position, which is at most the head's. */
  Step stepAt(int group, long position) {
    return requireNonNull(stepsOf(group).ceilingEntry(position)).getValue();
  }

  Checkpoint reachedBy(ReplicaId replica) {
    return reached.getOrDefault(replica, Checkpoint.ORIGIN);
  }

  /** Returns the incarnation as which the replica last started, in its tenure. */
  Incarnation incarnationOf(ReplicaId replica) {
    return requireNonNull(incarnations.get(replica));
  }

  boolean areReplicasLevel() {
    return running.stream()
        .allMatch(replica -> reachedBy(replica).position() == head(replica.group()).position());
  }

  long multicastMillis(MessageId message) {
    return requireNonNull(multicastMillis.get(message));
  }

  Departure departureOf(Attempt attempt) {
    return requireNonNull(departures.get(attempt));
  }

  Fate fateOf(Operation operation) {
    return requireNonNull(fates.get(operation.serial()));
  }

  /** Returns all results in the order of their positions, a write before the reads that saw it. */
  List<Result> results() {
    if (sortedResults == null) {
      sortedResults = sortResults();
    }
    return sortedResults;
  }

  private List<Result> sortResults() {
    List<Result> results = new ArrayList<>();
    for (Fate fate : fates.values()) {
      if (fate.result != null) {
        results.add(new Result(fate.operation, fate.result));
      }
    }
    results.sort(BY_POSITION);
    return List.copyOf(results);
  }

  /** The same, with one write for each hold that a write on many tasks has ended. */
  List<Result> resultsByHold() {
    List<Result> results = new ArrayList<>();
    for (Result result : results()) {
      List<Operation> parts = byTask(result.operation);
      if (result.write().hasComplete() && result.reply.getFailure().hasTask()) {
        String refused = result.reply.getFailure().getTask();
        parts =
            parts.stream()
                .filter(it -> it.request().getWrite().getComplete().getTask().equals(refused))
                .toList();
      }
      Reply withoutNext =
          result.reply.toBuilder().setCompleted(Completed.getDefaultInstance()).build();
      parts
          .subList(0, parts.size() - 1)
          .forEach(part -> results.add(new Result(part, withoutNext)));
      results.add(new Result(parts.getLast(), result.reply));
    }
    for (Fate fate : fates.values()) {
      Release release = fate.operation.request().getWrite().getRelease();
      for (Event event : release.hasWhere() ? endedHolds : Set.<Event>of()) {
        if (event.getReason().equals(release.getReason())
            && event.getZone().equals(fate.operation.request().getZone())) {
          Operation one =
              with(
                  fate.operation,
                  write -> write.setRelease(Release.newBuilder().setTask(event.getTask())));
          // A write that names the task has it released first, at that write's own position.
          results.addFirst(
              new Result(one, Reply.newBuilder().setPosition(event.getPosition()).build()));
        }
      }
    }
    results.sort(BY_POSITION);
    return results;
  }

  private static List<Operation> byTask(Operation operation) {
    List<Completion> tasks = operation.request().getWrite().getComplete().getTasksList();
    return tasks.isEmpty()
        ? List.of(operation)
        : tasks.stream()
            .map(
                task ->
                    with(
                        operation,
                        write ->
                            write.setComplete(
                                Complete.newBuilder()
                                    .setTask(task.getTask())
                                    .setToken(task.getToken()))))
            .toList();
  }

  private static Operation with(Operation operation, UnaryOperator<Write.Builder> command) {
    Request request = operation.request();
    return new Operation(
        operation.serial(),
        operation.group(),
        request.toBuilder().setWrite(command.apply(request.getWrite().toBuilder())).build());
  }

  /** Returns those with a {@code where}, by the positions at which they began. */
  NavigableMap<Long, Operation> bulkOperationsIn(String zone) {
    NavigableMap<Long, Operation> begun = new TreeMap<>();
    for (Fate fate : bulkFates) {
      if (fate.firstPosition() != 0 && fate.operation.request().getZone().equals(zone)) {
        begun.put(fate.firstPosition(), fate.operation);
      }
    }
    return begun;
  }

  /** Returns the writes of which no reply said whether they happened. */
  List<Request> unknownWrites() {
    return fates.values().stream()
        .filter(fate -> fate.result == null && !fate.ruledOut)
        .map(fate -> fate.operation.request())
        .filter(Request::hasWrite)
        .toList();
  }

  /** Returns the tasks whose hold an unknown write may have ended or changed. */
  Set<TaskName> uncertainTasks() {
    Set<TaskName> tasks = new HashSet<>();
    unknownWrites().forEach(request -> tasks.addAll(TaskName.allHeldIn(request)));
    return tasks;
  }
}
