package io.viewq.state.tasks;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Checks that a board's indexes, runs, lanes and counts say just what its tasks do. Damage there
 * may take thousands of entries to reach an answer, or never do so in a test.
 */
final class BoardAudit {
  static final List<TaskState> UNFINISHED =
      List.of(
          TaskState.READY,
          TaskState.DELAYED,
          TaskState.BLOCKED,
          TaskState.CLAIMED,
          TaskState.OVERDUE,
          TaskState.DEAD);

  private final Tables tables;
  private final Name zone;
  private final long nowMillis;

  /** The number of the run of each task that is in one. */
  private final Map<Key, Long> runs = new HashMap<>();

  private final Set<Key> offered = new HashSet<>();
  private final Set<IndexEntry> notices = new HashSet<>();
  private final Map<String, Task> tasks = new TreeMap<>();

  private BoardAudit(Tables tables, String zone, long nowMillis) {
    this.tables = tables;
    this.nowMillis = nowMillis;
    this.zone = Name.of(zone);
  }

  /** Returns the unfinished tasks by id, for reading only. The board must have no other zone. */
  static Map<String, Task> check(TestBoard board) {
    BoardAudit audit = new BoardAudit(board.board.tables(), board.zone, board.nowMillis);
    audit.checkAll();
    expect(audit.tasks.size() == board.board.taskCount(), "a task is in no queue", board.zone);
    return audit.tasks;
  }

  /** AssertJ would take most of the time of a long run. */
  static void expect(boolean holds, String otherwise, Object about) {
    if (!holds) {
      throw new AssertionError(otherwise + ": " + about);
    }
  }

  private void checkAll() {
    all(Keys.queuesOf(zone)).forEach(queue -> checkQueue(tables.queues().peek(queue.target())));
    Map<Name, List<Task>> users = new HashMap<>();
    for (Task task : tasks.values()) {
      task.allLocks().forEach(it -> users.computeIfAbsent(it, _ -> new ArrayList<>()).add(task));
    }
    BranchAudit branches = new BranchAudit(tables, zone, tasks.values());
    users.forEach((lock, some) -> checkLock(lock, some, branches));
    expect(notices.isEmpty(), "a notice is of no lane", notices);
    groupedBy(task -> Name.textOf(task.tag)).forEach(this::checkTag);
    checkStepsAlarms();
    checkNoCycle();
    checkGraceEnds();
    for (Task task : tasks.values()) {
      checkLinks(task);
      if (task.hasSeveralLocks() && offered.contains(task.key)) {
        expect(
            task.allLocks().stream().anyMatch(it -> branches.isInLaneOf(it, task)),
            "offered from a branch",
            task.key);
      } else if (task.isWaiting() && task.lock == null) {
        expect(offered.contains(task.key) || runs.containsKey(task.key), "not offered", task.key);
      }
    }
  }

  private void checkQueue(TaskQueue queue) {
    List<Task> found = new ArrayList<>();
    tables
        .runs()
        .forEachRun(
            queue.key,
            slots -> {
              for (Task task : slots.tasks()) {
                expect(tables.live().peek(task.key) == null, "a task in a run has a row", task.key);
                runs.put(task.key, slots.run().number);
                found.add(task);
              }
            });
    long offersInRuns =
        found.stream().map(it -> it.lock == null ? it.key : it.lock).distinct().count();
    List<IndexEntry> offers = all(queue.offeredIndex);
    offers.forEach(offer -> offered.add(offer.target()));
    expect(queue.offered == offers.size() + offersInRuns, "offers are miscounted", queue.name);
    notices.addAll(all(Keys.notices(queue.number)));

    found.addAll(rowsIn(queue.offeredIndex, Task::isWaiting, Task::claimRank));
    found.addAll(rowsIn(Keys.blocked(queue.number), Task::isWaiting, Task::claimRank));
    for (TaskState state : List.of(TaskState.DEAD, TaskState.BLOCKED)) {
      found.addAll(
          rowsIn(queue.indexOf(state), it -> it.state == state, it -> Rank.ofTicket(it.ticket)));
    }
    found.addAll(timed(queue, TaskState.CLAIMED));
    tables.held().fresh.stream().filter(task -> task.queue.equals(queue.name)).forEach(found::add);
    expect(
        timed(queue, TaskState.DELAYED).size() == queue.count(TaskState.DELAYED),
        "a delay has no timer",
        queue.name);

    expect(
        queue.withSeveralLocks
            == found.stream().filter(it -> it.isWaiting() && it.hasSeveralLocks()).count(),
        "tasks with several locks are miscounted",
        queue.name);
    Counts counts = new Counts();
    for (Task task : found) {
      expect(task.queue.equals(queue.name), "a task is in another's queue", task.key);
      expect(tasks.put(task.id(), task) == null, "a task is filed twice", task.key);
      counts.add(stateOf(tables, task), 1);
    }
    Counts shown = tables.tallies().of(queue);
    for (TaskState state : UNFINISHED) {
      expect(shown.of(state) == counts.of(state), "tasks are miscounted", state);
    }
  }

  /** Returns the state that users see. */
  static TaskState stateOf(Tables tables, Task task) {
    return tables.states().isCancelledByRecall(task)
        ? TaskState.CANCELLED
        : tables.states().of(task);
  }

  private List<Task> timed(TaskQueue queue, TaskState state) {
    return rowsIn(
        queue.indexOf(state), it -> it.state == state, it -> Rank.of(it.dueMillis, it.ticket));
  }

  private List<Task> rowsIn(Key index, Predicate<Task> belongs, Function<Task, Rank> rank) {
    List<Task> rows = new ArrayList<>();
    for (IndexEntry entry : all(index)) {
      Task task = tables.peek(entry.target());
      expect(task != null, "a listed task is missing", entry);
      expect(
          task.hasSeveralLocks() || tables.live().peek(task.key) != null,
          "a listed task has no row",
          entry);
      expect(belongs.test(task) && rank.apply(task).equals(entry.rank()), "misfiled", task.key);
      rows.add(task);
    }
    return rows;
  }

  private void checkLock(Name name, List<Task> users, BranchAudit branches) {
    Locks.Lock lock = tables.locks().named(zone, name);
    List<Key> held =
        users.stream()
            .filter(Task::isHeld)
            .sorted(Comparator.comparingLong(task -> task.ticket))
            .map(task -> task.key)
            .toList();
    List<Key> listed = lock.heldTasks(Integer.MAX_VALUE);
    boolean isInOrder = listed.equals(held) || tables.ledger().quarantine.isRenewingTokens();
    expect(isInOrder && listed.containsAll(held), "wrong holders of", name);
    expect(
        lock.heldCount() == held.size() && listed.size() == held.size(),
        "holds are miscounted",
        name);
    boolean isInJointRun =
        tables.runs().peekLock(zone, name).stream().anyMatch(Task::hasSeveralLocks);
    if (!isInJointRun) {
      branches.checkLock(lock, users);
    }
    List<Task> blocked = users.stream().filter(it -> it.state == TaskState.BLOCKED).toList();
    expect(
        keysOf(blocked).containsAll(targetsOf(Keys.blockedWith(zone, name))),
        "a task is listed as blocked with",
        name);
    List<Task> waiting = users.stream().filter(Task::isWaiting).toList();
    if (isInJointRun) {
      expect(
          waiting.size() == 1
              && tables.live().peek(waiting.getFirst().key) == null
              && !lock.hasRows()
              && !branches.mayHaveParked(lock),
          "a lock in a joint run is in use elsewhere",
          name);
      return;
    } else if (waiting.stream().anyMatch(task -> runs.containsKey(task.key))) {
      expect(
          !lock.hasRows()
              && waiting.stream().map(task -> runs.get(task.key)).distinct().count() == 1,
          "a lock in a run has a holder, or tasks elsewhere",
          name);
      return;
    }
    List<Task> inLanes = waiting.stream().filter(it -> branches.isInLaneOf(name, it)).toList();
    Map<Boolean, List<Task>> byKind =
        inLanes.stream().collect(partitioningBy(Task::hasSeveralLocks));
    expect(
        targetsOf(lock.lanes).equals(keysOf(byKind.get(false)))
            && targetsOf(Keys.jointLanes(zone, name)).equals(keysOf(byKind.get(true))),
        "wrong tasks in the lanes of",
        name);
    Set<Key> parked = new HashSet<>();
    inLanes.stream()
        .collect(groupingBy(Task::queueKey))
        .forEach(
            (queue, lane) -> {
              LockQueue.Front front = lock.frontIn(tables.queues().peek(queue));
              for (Task task : lane) {
                boolean isFront = front != null && front.task().equals(task.offer());
                expect(
                    offered.contains(task.key) == isFront, "a lane offers the wrong tasks", name);
              }
              if (front == null) {
                parked.add(queue);
              } else if (front.notice() != null) {
                expect(notices.remove(front.notice()), "a lane has given no notice", name);
              }
            });
    expect(targetsOf(Keys.parkedLanes(zone, name)).equals(parked), "wrongly parked", name);
    expect(parked.isEmpty() || branches.mayHaveParked(lock), "lanes stay parked at", name);
  }

  private void checkTag(String name, List<Task> tagged) {
    Tag tag = tables.tags().peek(zone.text(), name);
    expect(targetsOf(tag.index).equals(keysOf(tagged)), "wrong tasks under the tag", name);
    expect(tag.held == tagged.stream().filter(Task::isHeld).count(), "holds are miscounted", name);
  }

  private void checkGraceEnds() {
    Set<IndexEntry> expected = new HashSet<>();
    for (Key alarms :
        List.of(Keys.alarms(TaskState.CLAIMED), Keys.postponedAlarms(TaskState.CLAIMED))) {
      for (IndexEntry alarm : all(alarms)) {
        TaskQueue queue = tables.queues().peek(alarm.target());
        if (queue.limitsGrace()) {
          expected.add(
              new IndexEntry(
                  alarm.rank().withValue(alarm.rank().value() + queue.settings.getRequeueGraceMs()),
                  queue.key));
        }
      }
    }
    expect(
        expected.equals(Set.copyOf(all(Keys.graceEnds(TaskState.CLAIMED)))),
        "wrong ends of graces",
        expected);
  }

  private void checkStepsAlarms() {
    Set<IndexEntry> alarms = new HashSet<>(all(Keys.stepsAlarms()));
    for (Task task : tasks.values()) {
      expect(
          task.stepsAlarm == null || alarms.remove(new IndexEntry(task.stepsAlarm, task.key)),
          "a task has lost its alarm",
          task.key);
    }
    alarms.removeIf(it -> !Keys.isOfTask(it.target()) && tables.jobs().hasCascadeIn(zone.text()));
    // A last alarm is due at once, and its task has finished.
    alarms.removeIf(
        it ->
            Keys.isOfTask(it.target())
                && it.rank().value() <= tables.ledger().keepingClockAt(nowMillis) + 1
                && tables.finished().lookUp(it.target(), 0, nowMillis) != null);
    expect(alarms.isEmpty(), "alarms are of no task", alarms);
  }

  /** Takes away the tasks that wait for none of the rest, until none is left. */
  private void checkNoCycle() {
    Map<String, Task> left = new HashMap<>(tasks);
    left.values().removeIf(it -> stateOf(tables, it) != TaskState.BLOCKED);
    Predicate<Prerequisites.Awaited> isLeft =
        link -> left.containsKey(link.id()) && left.get(link.id()).dependants == link.dependants();
    while (!left.isEmpty()) {
      expect(
          left.values().removeIf(it -> it.prerequisites.tasks().stream().noneMatch(isLeft)),
          "tasks wait for each other",
          left.keySet());
    }
  }

  private void checkLinks(Task task) {
    if (task.state != TaskState.BLOCKED) {
      return;
    }
    expect(!task.prerequisites.tasks().isEmpty(), "a task is blocked by none", task.key);
    for (Prerequisites.Awaited link : task.prerequisites.tasks()) {
      Key index = Keys.dependants(link.dependants());
      expect(
          tables.indexes().contains(index, Rank.ofTicket(task.ticket))
              || tables.pendingLinks().hasAnyIn(zone.text()),
          "no link to",
          link);
      Task awaited = tasks.get(link.id());
      expect(
          (awaited != null && awaited.dependants == link.dependants())
              || tables.jobs().hasCascadeIn(zone.text()),
          "a task waits for a finished one",
          link);
    }
  }

  private Map<String, List<Task>> groupedBy(Function<Task, String> name) {
    return tasks.values().stream().filter(it -> name.apply(it) != null).collect(groupingBy(name));
  }

  private List<IndexEntry> all(Key index) {
    return tables.indexes().list(index, Rank.LOWEST, Integer.MAX_VALUE);
  }

  private Set<Key> targetsOf(Key index) {
    return all(index).stream().map(IndexEntry::target).collect(toSet());
  }

  private static Set<Key> keysOf(List<Task> some) {
    return some.stream().map(task -> task.key).collect(toSet());
  }
}
