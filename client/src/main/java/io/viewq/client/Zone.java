package io.viewq.client;

import io.viewq.client.engine.Engine;
import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.GetHistory;
import io.viewq.protocol.wire.GetLock;
import io.viewq.protocol.wire.GetOperation;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.LabelInfo;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.LockInfo;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** One zone: its linearizable reads, and the sessions through which it is changed. */
public final class Zone {
  private final Engine engine;
  private final String name;

  Zone(Engine engine, String name) {
    this.engine = engine;
    this.name = name;
  }

  public String name() {
    return name;
  }

  /** Opens a session under a made-up worker name, which suits producers and supervisors. */
  public Call<Session> openSession() {
    return openSession("");
  }

  /** Opens a session for a device, superseding the one that it had in this zone. */
  public Call<Session> openSession(String worker) {
    return opening(worker, request -> () -> request);
  }

  /**
   * Opens a session in place of one that has expired. If its worker has a newer one, that stays,
   * and this fails as {@code SESSION_SUPERSEDED}.
   */
  public Call<Session> reopen(Session expired) {
    return opening(expired.worker(), request -> new Reopening(request, expired.id()));
  }

  private Call<Session> opening(String worker, Function<Request, Supplier<Request>> source) {
    // Without the key, a late copy of this request would supersede the session that it opened.
    OpenSession.Builder open =
        OpenSession.newBuilder().setWorker(worker).setKey(UUID.randomUUID().toString());
    // A second run of this call gets the same session, whose operations must not repeat an ID.
    AtomicLong lastSeq = new AtomicLong();
    return new Call<>(
        engine,
        source.apply(request().setOpenSession(open).build()),
        reply -> new Session(engine, this, reply.getSessionOpened(), lastSeq));
  }

  /**
   * Tells whether an operation happened, without making it happen. The result is the operation's
   * original reply, which may be a failure; or is empty, and then no copy can ever be applied. A
   * claim's {@code revoked} has the tasks that it no longer holds. After the retry window, this
   * fails with {@link OutcomeUnknownException}.
   */
  public Call<Optional<Reply>> resolve(OperationId id) {
    return call(
        request().setResolve(Resolve.newBuilder().setSession(id.session()).setSeq(id.seq())),
        reply ->
            Optional.of(resolvedIn(reply))
                .filter(Resolved::hasOriginal)
                .map(Resolved::getOriginal));
  }

  /**
   * Reads whether an operation has happened so far. Unlike {@link #resolve}, this leaves an
   * undecided one free to happen, so it suits those who ask about another worker's.
   */
  public Call<Resolved> operation(OperationId id) {
    return call(
        request()
            .setGetOperation(GetOperation.newBuilder().setSession(id.session()).setSeq(id.seq())),
        Zone::resolvedIn);
  }

  private static Resolved resolvedIn(Reply reply) {
    Resolved resolved = reply.getResolved();
    return reply.getRevokedCount() == 0
        ? resolved
        : resolved.toBuilder()
            .setOriginal(resolved.getOriginal().toBuilder().addAllRevoked(reply.getRevokedList()))
            .build();
  }

  /**
   * Adds tasks that all have IDs, without a session. It is safe to repeat while those stay taken.
   * The client repeats it too, so a task that it has added itself may come back as not created.
   */
  public Call<List<EnqueuedTask>> enqueue(String queue, List<NewTask> tasks) {
    return call(
        request()
            .setWrite(
                Write.newBuilder()
                    .setEnqueue(Enqueue.newBuilder().setQueue(queue).addAllTasks(tasks))),
        reply -> reply.getEnqueued().getTasksList());
  }

  /** Reads a task; fails as {@code TASK_NOT_FOUND} if there is none. */
  public Call<TaskInfo> task(String id) {
    return call(request().setGetTask(GetTask.newBuilder().setTask(id)), Reply::getTask);
  }

  /** Reads a task's last 100 events that are still kept, oldest first. */
  public Call<List<Event>> history(String id) {
    return call(
        request().setGetHistory(GetHistory.newBuilder().setTask(id)),
        reply -> reply.getHistory().getEventsList());
  }

  /**
   * Reads a page of the zone's events. Passing each page's {@code next} as {@code after} gives
   * every event once, in order. If events after the cursor are gone, it fails with {@link
   * EventsExpiredException}.
   */
  public Call<EventPage> events(ReadEvents page) {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("the zone has no name; read all zones with the client");
    }
    return call(request().setReadEvents(page), Reply::getEvents);
  }

  /** Follows the zone's events from that {@code after} on, page by page, and waits for more. */
  public EventFeed follow(ReadEvents from) {
    return new EventFeed(from, this::events);
  }

  /** Reads the first page of a queue's tasks in one unfinished state. */
  public Call<TaskPage> tasks(String queue, TaskState state) {
    return tasks(ListTasks.newBuilder().setQueue(queue).setState(state).build());
  }

  /** The same for a tag's tasks, which come queue by queue. */
  public Call<TaskPage> tagged(String tag, TaskState state) {
    return tasks(ListTasks.newBuilder().setTag(tag).setState(state).build());
  }

  /** Reads any page of a queue's or a tag's tasks. Only the last page has no {@code next}. */
  public Call<TaskPage> tasks(ListTasks page) {
    return call(request().setListTasks(page), Reply::getTasks);
  }

  /** Reads a queue's counts and settings. */
  public Call<QueueInfo> queue(String queue) {
    return call(request().setGetQueue(GetQueue.newBuilder().setQueue(queue)), Reply::getQueue);
  }

  /** For {@code viewq import}, from level 2: reads what a queue knows of a label's hash. */
  public Call<LabelInfo> label(String queue, long hash) {
    return call(
        request().setGetQueue(GetQueue.newBuilder().setQueue(queue).setLabel(hash)),
        reply -> reply.getQueue().getLabel());
  }

  /** Counts a tag's tasks by state. */
  public Call<TagInfo> tag(String tag) {
    return call(request().setGetTag(GetTag.newBuilder().setTag(tag)), Reply::getTag);
  }

  /** Reads every queue's counts and settings. */
  public Call<List<QueueInfo>> queues() {
    return call(
        request().setListQueues(ListQueues.getDefaultInstance()),
        reply -> reply.getQueues().getQueuesList());
  }

  /**
   * Reads the tasks that a worker holds, oldest claim first. The list ends at 100,000 tasks or 16
   * MiB, and {@link Call#wholeReply} tells whether it was cut.
   */
  public Call<List<ClaimedTask>> heldBy(String worker) {
    return call(
        request().setGetWorker(GetWorker.newBuilder().setWorker(worker)),
        reply -> reply.getWorker().getHeldList());
  }

  /** Reads only the tokens of {@link #heldBy}'s tasks, so that no payload is sent. */
  public Call<List<Long>> tokensHeldBy(String worker) {
    return call(
        request().setGetWorker(GetWorker.newBuilder().setWorker(worker)).setWithoutPayloads(true),
        reply ->
            reply.getWorker().getHeldList().stream()
                .map(ClaimedTask::getToken)
                .collect(Collectors.toList()));
  }

  /**
   * Reads the task that has held a lock for the longest, which names its holder. Empty if the lock
   * is free.
   */
  public Call<Optional<TaskInfo>> lock(String lock) {
    return call(
        request().setGetLock(GetLock.newBuilder().setLock(lock)),
        reply -> Optional.of(reply.getLock()).filter(LockInfo::hasTask).map(LockInfo::getTask));
  }

  /** Reads a lock's capacity, and the tasks that hold it. */
  public Call<LockInfo> lockInfo(String lock) {
    return call(
        request().setGetLock(GetLock.newBuilder().setLock(lock)),
        reply -> LockFields.withHolders(reply.getLock()));
  }

  Request.Builder request() {
    return Request.newBuilder().setZone(name);
  }

  private <T> Call<T> call(Request.Builder request, Function<Reply, T> result) {
    Request built = request.build();
    return new Call<>(engine, () -> built, result);
  }
}
