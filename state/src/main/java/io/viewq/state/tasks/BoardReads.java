package io.viewq.state.tasks;

import io.viewq.group.Invariant;
import io.viewq.protocol.Limits;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.History;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.LockInfo;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueList;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.state.events.EventReads;
import io.viewq.state.events.Scope;
import java.util.Comparator;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Answers reads. They run on one replica only, so they must change no row. */
final class BoardReads {
  // These lists have no pages. Their limits keep a reply within what nodes pass to each other.
  static final int MAX_HELD_TASKS = 100_000;
  static final int MAX_HELD_BYTES = 16 << 20;
  static final int MAX_QUEUES = 50_000;

  /**
   * A zone's list has no pages, and finding the oldest task of each queue would stop the group. The
   * caller finds the rest, a few at a time.
   */
  static final int MAX_LISTED_WAITS = 1_000;

  private final Tables tables;
  private final EventReads events;

  BoardReads(Tables tables) {
    this.tables = tables;
    this.events = new EventReads(tables.events().log(), tables.finished()::largeResult);
  }

  Reply.Builder answer(Request request, long nowMillis) throws Refusal {
    String zone = request.getZone();
    Reply.Builder reply = Reply.newBuilder();
    return switch (request.getKindCase()) {
      case GET_TASK -> reply.setTask(task(request, request.getGetTask().getTask(), nowMillis));
      case GET_QUEUE -> reply.setQueue(queue(request, nowMillis));
      case LIST_QUEUES -> reply.setQueues(queues(zone, nowMillis));
      case LIST_TASKS -> reply.setTasks(page(request));
      case GET_WORKER ->
          reply.setWorker(worker(zone, request.getGetWorker().getWorker(), nowMillis));
      case GET_TAG -> reply.setTag(tag(request, nowMillis));
      case GET_LOCK -> reply.setLock(lock(request));
      case SEARCH ->
          reply
              .setFound(new Searches(tables, request.getSearch(), nowMillis).page())
              .setGivenAway(tables.ledger().splits.givenAway(ZonePrefix.of(request.getSearch())));
      case GET_HISTORY ->
          reply.setHistory(history(zone, request.getGetHistory().getTask(), nowMillis));
      case READ_EVENTS -> feed(request);
      default -> throw new Invariant.Violation(request.getKindCase() + " is not a read");
    };
  }

  private Reply.Builder feed(Request request) {
    Scope scope = Scope.of(request);
    Ledger ledger = tables.ledger();
    Reply.Builder reply = events.page(scope, request.getReadEvents(), ledger.splits);
    return scope.isPrefix() ? reply.setGivenAway(ledger.splits.givenAway(scope.asPrefix())) : reply;
  }

  /** Too long a list is cut, not refused, or the worker could not open a session to work it off. */
  WorkerInfo worker(String zone, String worker, long nowMillis) {
    tables.room().settleClaimsOf(Name.of(worker));
    WorkerInfo.Builder info = WorkerInfo.newBuilder().setWorker(worker);
    int bytes = 0;
    Key index = Keys.heldBy(Name.of(zone), Name.of(worker));
    ToIntFunction<Task> resumed = Resumption.countsOf(tables, zone, worker);
    for (IndexEntry entry = tables.indexes().first(index);
        entry != null;
        entry = tables.indexes().ceiling(index, entry.rank().next())) {
      tables.room().make();
      if (info.getHeldCount() == MAX_HELD_TASKS || bytes >= MAX_HELD_BYTES) {
        return info.setHeldTruncated(true).build();
      }
      Task held = tables.live().peek(entry);
      ClaimedTask task =
          Grants.describe(
                  held,
                  tables.live().payload(held),
                  tables.ledger().tokenOf(held),
                  Deadlines.remainingMillis(held.dueMillis, nowMillis))
              .setResumed(resumed.applyAsInt(held))
              .build();
      info.addHeld(task);
      bytes += task.getSerializedSize();
    }
    return info.build();
  }

  private TaskInfo task(Request request, String id, long nowMillis) throws Refusal {
    String zone = request.getZone();
    Task task = tables.peek(Keys.task(zone, id));
    return task == null
        ? tables.finished().require(zone, id, nowMillis, /* needsResult= */ true)
        : describe(request, task);
  }

  private TaskInfo describe(Request request, Task task) {
    States states = tables.states();
    TaskInfo.Builder info = describeWithoutPayload(request, task);
    return (states.isCancelledByRecall(task) ? info : info.setPayload(tables.live().payload(task)))
        .build();
  }

  private TaskInfo.Builder describeWithoutPayload(Request request, Task task) {
    States states = tables.states();
    return request.getWithEpisodes() ? states.describeWithEpisode(task) : states.describe(task);
  }

  /** A task that has been forgotten has a history for as long as its events are kept. */
  private History history(String zone, String id, long nowMillis) throws Refusal {
    Key key = Keys.task(zone, id);
    Task task = tables.peek(key);
    History history =
        events.history(task != null ? task.lastEvent : tables.finished().lastEventOf(key));
    if (task == null && history.getEventsCount() == 0) {
      tables.finished().require(zone, id, nowMillis, /* needsResult= */ false);
    }
    return history;
  }

  private LockInfo.Builder lock(Request request) {
    String name = request.getGetLock().getLock();
    Locks.Lock lock = tables.locks().named(Name.of(request.getZone()), Name.of(name));
    LockInfo.Builder info =
        LockInfo.newBuilder().setLock(name).setCapacity(lock.capacity()).setHeld(lock.heldCount());
    for (Key held : lock.heldTasks(Limits.LISTED_HOLDERS)) {
      Task task = Linked.row(tables.live().peek(held), held);
      if (!info.hasTask()) {
        info.setTask(describe(request, task));
      }
      info.addHolders(describeWithoutPayload(request, task).clearReason());
    }
    return info;
  }

  private QueueInfo.Builder queue(Request request, long nowMillis) {
    String name = request.getGetQueue().getQueue();
    TaskQueue queue = tables.queues().find(request.getZone(), name);
    QueueInfo.Builder info =
        queue == null
            ? QueueInfo.newBuilder()
                .setQueue(name)
                .setSettings(TaskQueue.DEFAULT_SETTINGS)
                .setQuarantined(tables.ledger().quarantine.covers(request.getZone()))
            : new OldestWaits(tables, nowMillis).describe(queue);
    if (queue != null && request.getGetQueue().hasLabel()) {
      info.setLabel(tables.queues().labels.describe(queue, request.getGetQueue().getLabel()));
    }
    ArrivalTimes inflow = queue == null ? new ArrivalTimes() : queue.inflow;
    return request.getWithEpisodes()
        ? info.setArrivals(inflow.arrivals).setDeaths(inflow.deaths)
        : info;
  }

  private TagInfo.Builder tag(Request request, long nowMillis) throws Refusal {
    TagInfo.Builder info = tag(request.getZone(), request.getGetTag().getTag(), nowMillis);
    Tag tag = tables.tags().peek(request.getZone(), info.getTag());
    ArrivalTimes inflow = tag == null ? new ArrivalTimes() : tag.inflow;
    return request.getWithEpisodes()
        ? info.setArrivals(inflow.arrivals).setDeaths(inflow.deaths)
        : info;
  }

  private TagInfo.Builder tag(String zone, String name, long nowMillis) throws Refusal {
    Counts counts = tables.tallies().of(zone, name, MAX_QUEUES, nowMillis);
    return TagInfo.newBuilder()
        .setTag(name)
        .setReady(counts.of(TaskState.READY))
        .setBlocked(counts.of(TaskState.BLOCKED))
        .setDelayed(counts.of(TaskState.DELAYED))
        .setClaimed(counts.of(TaskState.CLAIMED))
        .setOverdue(counts.of(TaskState.OVERDUE))
        .setDead(counts.of(TaskState.DEAD))
        .setCompleted(counts.of(TaskState.COMPLETED))
        .setCancelled(counts.of(TaskState.CANCELLED));
  }

  private QueueList.Builder queues(String zone, long nowMillis) throws Refusal {
    QueueList.Builder list = QueueList.newBuilder();
    OldestWaits oldest = new OldestWaits(tables, nowMillis);
    int waits = 0;
    for (TaskQueue queue :
        tables
            .queues()
            .allOf(zone, MAX_QUEUES)
            .sorted(Comparator.comparing(it -> it.name.text()))
            .toList()) {
      QueueInfo.Builder info =
          waits < MAX_LISTED_WAITS && !oldest.isUsedUp()
              ? oldest.describe(queue)
              : tables.states().describeCounts(queue);
      waits += info.hasOldestReadyMs() ? 1 : 0;
      list.addQueues(info);
    }
    return list;
  }

  private TaskPage.Builder page(Request request) throws Refusal {
    ListTasks listing = request.getListTasks();
    Function<Task, TaskInfo> describe = task -> describe(request, task);
    return listing.hasTag()
        ? new TagListing(tables, request.getZone(), listing, describe).page()
        : new Listing(tables, listing, describe).page(request.getZone());
  }
}
