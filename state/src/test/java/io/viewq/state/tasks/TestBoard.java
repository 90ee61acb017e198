package io.viewq.state.tasks;

import static io.viewq.state.tasks.TestBoard.WALL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.viewq.group.Checkpoint;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.GetHistory;
import io.viewq.protocol.wire.GetLock;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.CountingStore;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.state.DispatchConfig;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A board with its store and its time, and short ways to call it. */
final class TestBoard {
  /** What comes before the command in a message with the shortest names. */
  private static final int ENVELOPE_BYTES = 9;

  /** The wall clock at group time 0. */
  static final long WALL_MILLIS = 1_800_000_000_000L;

  /** Stands for the reply of an operation that goes on in later entries. */
  static final Reply RUNNING = Reply.getDefaultInstance();

  /** The replies of those that have ended. */
  final List<Reply> ended = new ArrayList<>();

  // The numbers of the last such operations that began, and that ended.
  long lastBegun;
  long lastEnded;

  final CountingStore store = new CountingStore();

  /** The queues that the listener has heard of, as {@code zone/queue}. */
  final Set<String> announced = new HashSet<>();

  TaskBoard board;
  String zone = "zone";
  String worker = "robot";
  long nowMillis;
  LogVersion version = LogVersion.CURRENT;

  /** Holds from the next restart on. */
  long overrunBytes = DispatchConfig.OVERRUN_BYTES;

  /** So does this. It begins as long as finished tasks are kept. */
  long keepEventsMillis;

  private final long keepFinishedMillis;
  final EntryLimits limits;
  private final long cacheBytes;
  private long position;
  private boolean isDrafting;

  TestBoard(long keepFinishedMillis, long cacheBytes) {
    this(keepFinishedMillis, EntryLimits.DEFAULT, cacheBytes);
  }

  TestBoard(long keepFinishedMillis, EntryLimits limits, long cacheBytes) {
    this.limits = limits;
    this.keepFinishedMillis = keepFinishedMillis;
    this.keepEventsMillis = keepFinishedMillis;
    this.cacheBytes = cacheBytes;
    open();
  }

  /** Goes on from what the store has, as after a crash. */
  void open() {
    board =
        new TaskBoard(
            store,
            keepFinishedMillis,
            keepEventsMillis,
            limits,
            cacheBytes,
            overrunBytes,
            /* hashSalt= */ position,
            (inZone, queue) -> announced.add(inZone + "/" + queue));
    board.wallClock().set(WALL_MILLIS, nowMillis);
  }

  void writeBack() {
    board.stopCarrying();
    endWriteBack();
  }

  void endWriteBack() {
    isDrafting = false;
    board.settleClaims();
    store.write(Checkpoint.ORIGIN, board::writeBack);
  }

  /** Takes a slice of a write-back that may carry rows. */
  void draft(long bytes) {
    if (!isDrafting) {
      board.beginCarrying();
    }
    isDrafting = true;
    board.draft(bytes);
  }

  /** Goes on with an empty cache. */
  void restart() {
    writeBack();
    open();
  }

  void runTimers() {
    board.beginEntry();
    board.runTimers(
        version,
        nowMillis,
        nowMillis,
        RequeuesDue.by(nowMillis),
        Integer.MAX_VALUE,
        /* mayPurge= */ true);
    board.dropFormerZones(board.firstKeptEvent());
    TaskBoard.Ended last = board.takeEnded();
    if (last != null) {
      lastEnded = last.number();
      ended.add(last.result());
    }
  }

  /** Does what an era's first view does, and runs no timer. */
  void beginEra(long era) {
    board.beginEntry();
    board.skipTokensTo(era * 1_000_000);
    board.beginQuarantine(era, 0);
  }

  /** Begins an era, and resumes all zones as soon as their tokens are renewed. */
  void beginEraAndResume() {
    beginEra(1 + board.lastTicket() / 1_000_000);
    while (board.quarantine().isRenewingTokens()) {
      runTimers();
    }
    board.resume(ZonePrefix.of(""));
  }

  /** Moves time on and runs the timers until none is due. */
  void pass(long millis) {
    nowMillis += millis;
    while (Math.min(board.nextTimerMillis(), board.nextPurgeMillis()) <= nowMillis) {
      runTimers();
    }
  }

  Reply apply(MessageLite.Builder command) {
    return apply(send(command));
  }

  /** Returns the command as a replica with this board would put it in the log. */
  byte[] send(MessageLite.Builder command) {
    Write.Builder write = MixedCommands.writeOf(command).toBuilder().setSession("s").setSeq(1);
    ValidRequest valid =
        ValidRequest.ofNode(Request.newBuilder().setZone("z").setWrite(write).build());
    RowWriter out = new RowWriter();
    valid.writeForLog(out, version, board.checkNovelty(zone, valid.newTasks(), nowMillis));
    return Arrays.copyOfRange(out.array(), ENVELOPE_BYTES, out.size());
  }

  /** Puts the command in one entry after another, until it is applied. */
  Reply apply(byte[] sent) {
    while (true) {
      board.beginEntry();
      Reply reply = applyInThisEntry(sent);
      if (reply != null) {
        return reply;
      }
      // It may be waiting for these, and whole timers would change what the test has set up.
      board.tables().pendingLinks().linkSome(board.tables());
    }
  }

  /** Returns null if the command is deferred. */
  Reply applyInThisEntry(byte[] sent) {
    LoggedCommand command = new CommandReader(new RowReader(sent)).read();
    ResultWriter result = board.result().begin(position + 1);
    if (!board.apply(Name.of(zone), Name.of(worker), command, version, nowMillis)) {
      return null;
    } else if (result.runningNumber() != 0) {
      lastBegun = result.runningNumber();
      return RUNNING;
    }
    Reply.Builder reply = StoredResult.decode(result.bytes().finish()).toBuilder();
    assertThat(reply.getPosition()).isEqualTo(++position);
    if (reply.hasFailure()) {
      reply.setFailure(reply.getFailure().toBuilder().clearMessage());
    }
    return reply.clearPosition().build();
  }

  Reply read(MessageLite.Builder query) {
    Request.Builder request = Request.newBuilder().setZone(zone);
    switch (query) {
      case GetTask.Builder it -> request.setGetTask(it);
      case GetQueue.Builder it -> request.setGetQueue(it);
      case ListQueues.Builder it -> request.setListQueues(it);
      case ListTasks.Builder it -> request.setListTasks(it);
      case GetTag.Builder it -> request.setGetTag(it);
      case GetLock.Builder it -> request.setGetLock(it);
      case GetHistory.Builder it -> request.setGetHistory(it);
      case ReadEvents.Builder it -> request.setReadEvents(it);
      case Search.Builder it -> request.setSearch(it);
      default -> throw new IllegalArgumentException("not a read: " + query.getClass());
    }
    return EncodedEvents.decoded(board.read(request.build(), nowMillis).build());
  }

  List<EnqueuedTask> enqueue(String queue, NewTask.Builder... tasks) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(queue);
    for (NewTask.Builder task : tasks) {
      enqueue.addTasks(task);
    }
    return apply(enqueue).getEnqueued().getTasksList();
  }

  List<ClaimedTask> claim(int max, String... queues) {
    return apply(claimOf(queues).setMax(max)).getClaims().getTasksList();
  }

  ClaimedTask take(String queue) {
    return claim(1, queue).getFirst();
  }

  Reply cancel(String id) {
    return apply(Cancel.newBuilder().setTask(id));
  }

  Reply lookUp(String id) {
    return read(GetTask.newBuilder().setTask(id));
  }

  /** Returns the part of the store's {@code bytesPut} that is events. */
  long eventBytesPut() {
    return store.bytesPutByTag[Keys.EVENTS];
  }

  List<Event> history(String id) {
    return read(GetHistory.newBuilder().setTask(id)).getHistory().getEventsList();
  }

  TaskState state(String id) {
    return lookUp(id).getTask().getState();
  }

  QueueInfo queue(String name) {
    return read(GetQueue.newBuilder().setQueue(name)).getQueue();
  }

  /** Follows the cursors to the end. */
  List<TaskInfo> list(String queue, TaskState state, int pageTasks) {
    return list(listing(queue, state).setLimit(pageTasks));
  }

  List<TaskInfo> list(ListTasks.Builder request) {
    List<TaskInfo> tasks = new ArrayList<>();
    while (true) {
      TaskPage page = read(request).getTasks();
      tasks.addAll(page.getTasksList());
      if (!page.hasNext()) {
        return tasks;
      }
      request.setAfter(page.getNext());
    }
  }

  /** Returns all pages of a search. */
  List<Found> search(Sought sought, String zonePrefix, int limit) {
    Search.Builder search =
        Search.newBuilder().setSought(sought).setZonePrefix(zonePrefix).setLimit(limit);
    List<Found> pages = new ArrayList<>(List.of(read(search).getFound()));
    while (pages.getLast().hasNext()) {
      pages.add(read(search.setAfter(pages.getLast().getNext())).getFound());
    }
    return pages;
  }

  static NewTask.Builder task() {
    return NewTask.newBuilder().setPayload(json("null"));
  }

  static NewTask.Builder task(String id) {
    return task().setId(id);
  }

  static Claim.Builder claimOf(String... queues) {
    return Claim.newBuilder().addAllQueues(List.of(queues));
  }

  static Complete.Builder completion(ClaimedTask claim) {
    return Complete.newBuilder().setTask(claim.getId()).setToken(claim.getToken());
  }

  static Requeue.Builder requeueOf(ClaimedTask claim) {
    return Requeue.newBuilder().setTask(claim.getId()).setToken(claim.getToken());
  }

  static ListTasks.Builder listing(String queue, TaskState state) {
    return ListTasks.newBuilder().setQueue(queue).setState(state);
  }

  static ByteString json(String text) {
    return ByteString.copyFromUtf8(text);
  }

  static ByteString jsonOfBytes(int size) {
    return json("1".repeat(size));
  }

  static List<String> ids(List<ClaimedTask> claims) {
    return claims.stream().map(ClaimedTask::getId).toList();
  }
}
