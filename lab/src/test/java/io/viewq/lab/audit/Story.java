package io.viewq.lab.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.lab.history.Entry;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.lab.history.Entry.Replica;
import io.viewq.lab.history.Entry.Settled;
import io.viewq.lab.history.Entry.Setup;
import io.viewq.lab.history.Entry.View;
import io.viewq.lab.history.Recorder;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Configured;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueList;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes a record by hand: one zone of a group of three, with a window of a minute. Workers "a" and
 * "b" have sessions of the same names. Each exchange takes a millisecond and follows the last.
 */
final class Story {
  static final long WINDOW_MILLIS = 60_000;

  final List<Entry> entries = new ArrayList<>();
  long nowNanos;
  long position;
  int node = 1;
  boolean mayHaveOlderNodes;
  private long seq;

  Story() {
    open("a", "key", "a");
    open("b", "key", "b");
  }

  private Setup setup() {
    return new Setup(1, 3, WINDOW_MILLIS, mayHaveOlderNodes);
  }

  void pass(long millis) {
    nowNanos += MILLISECONDS.toNanos(millis);
  }

  void open(String worker, String key, String session, ClaimedTask.Builder... held) {
    SessionOpened.Builder opened = SessionOpened.newBuilder().setSession(session).setWorker(worker);
    Stream.of(held).forEach(opened::addHeld);
    exchange(
        request().setOpenSession(OpenSession.newBuilder().setWorker(worker).setKey(key)).build(),
        Reply.newBuilder().setPosition(++position).setSessionOpened(opened));
  }

  Exchange enqueue(NewTask.Builder task) {
    return enqueue("q", task);
  }

  Exchange enqueue(String queue, NewTask.Builder task) {
    EnqueuedTask.Builder created = EnqueuedTask.newBuilder().setId(task.getId()).setCreated(true);
    return write(
        "a",
        Write.newBuilder().setEnqueue(Enqueue.newBuilder().setQueue(queue).addTasks(task)),
        Reply.newBuilder().setEnqueued(Enqueued.newBuilder().addTasks(created)));
  }

  void repeat(String queue, NewTask.Builder task, TaskState state, boolean isConflict) {
    EnqueuedTask.Builder answer =
        EnqueuedTask.newBuilder().setId(task.getId()).setState(state).setConflict(isConflict);
    write(
        "a",
        Write.newBuilder().setEnqueue(Enqueue.newBuilder().setQueue(queue).addTasks(task)),
        Reply.newBuilder().setEnqueued(Enqueued.newBuilder().addTasks(answer)));
  }

  Exchange claim(String session, ClaimedTask.Builder... given) {
    Claims.Builder claims = Claims.newBuilder();
    Stream.of(given).forEach(claims::addTasks);
    return write(session, claiming(), Reply.newBuilder().setClaims(claims));
  }

  Exchange extend(String session, String task, long token) {
    return write(
        session,
        Write.newBuilder().setExtend(Extend.newBuilder().setTask(task).setToken(token)),
        Reply.newBuilder()
            .setChanged(
                Changed.newBuilder().setState(TaskState.CLAIMED).setCancelRequested(false)));
  }

  void complete(String session, String task, long token) {
    write(
        session,
        Write.newBuilder().setComplete(Complete.newBuilder().setTask(task).setToken(token)),
        Reply.newBuilder().setCompleted(Completed.getDefaultInstance()));
  }

  void completeWithNext(String session, String task, long token, Claims.Builder given) {
    Complete.Builder complete = Complete.newBuilder().setTask(task).setToken(token);
    write(
        session,
        Write.newBuilder().setComplete(complete.setNext(claiming().getClaim())),
        Reply.newBuilder().setCompleted(Completed.newBuilder().setNext(given)));
  }

  void setCapacity(String lock, int capacity) {
    write(
        "a",
        Write.newBuilder().setConfigure(Configure.newBuilder().setLock(lock).setCapacity(capacity)),
        Reply.newBuilder()
            .setConfigured(Configured.newBuilder().setLock(lock).setCapacity(capacity)));
  }

  void requeueOverdueTasks() {
    write(
        "a",
        Write.newBuilder()
            .setConfigure(Configure.newBuilder().setQueue("q").setOnOverdue(OnOverdue.REQUEUE)),
        Reply.newBuilder()
            .setConfigured(
                Configured.newBuilder()
                    .setQueue("q")
                    .setSettings(settings().setOnOverdue(OnOverdue.REQUEUE))));
  }

  void count(QueueInfo.Builder counts) {
    read(
        request().setListQueues(ListQueues.getDefaultInstance()),
        Reply.newBuilder()
            .setQueues(
                QueueList.newBuilder().addQueues(counts.setQueue("q").setSettings(settings()))));
  }

  void read(Request.Builder request, Reply.Builder reply) {
    exchange(request.build(), reply.setPosition(position));
  }

  Request operation(String session, Write.Builder write) {
    return request().setWrite(write.setSession(session).setSeq(++seq)).build();
  }

  Exchange write(String session, Write.Builder write, Reply.Builder reply) {
    return exchange(operation(session, write), reply.setPosition(++position));
  }

  void replay(Exchange original, String... revoked) {
    exchange(
        original.request(),
        original.reply().toBuilder().setReplayed(true).addAllRevoked(List.of(revoked)));
  }

  void refuse(Request request, ErrorCode code) {
    exchange(request, Replies.failure(code, "").toBuilder());
  }

  void resolve(Request operation, Resolved.Builder outcome) {
    Write write = operation.getWrite();
    exchange(
        request()
            .setResolve(Resolve.newBuilder().setSession(write.getSession()).setSeq(write.getSeq()))
            .build(),
        Reply.newBuilder().setResolved(outcome));
  }

  Exchange exchange(Request request, Reply.Builder reply) {
    long sentNanos = ++nowNanos;
    pass(1);
    Exchange exchange = new Exchange(node, sentNanos, nowNanos, request, reply.build());
    entries.add(exchange);
    return exchange;
  }

  void report(int reporter, long delivered, String digest, View... views) {
    entries.add(new Replica(++nowNanos, reporter, 0, delivered, digest, List.of(views)));
  }

  void reportDirectory(int reporter, String digest) {
    entries.add(new Replica(++nowNanos, reporter, setup().lastGroup(), 7, digest, List.of()));
  }

  /** Ends the run properly, with replicas that agree. */
  void settle() {
    entries.add(new Settled(++nowNanos));
    IntStream.rangeClosed(1, 3).forEach(reporter -> report(reporter, 1_000, "final"));
    IntStream.rangeClosed(1, 3).forEach(reporter -> reportDirectory(reporter, "final"));
  }

  Findings audit(Path file) throws IOException {
    try (Recorder recorder = new Recorder(file, setup())) {
      entries.forEach(recorder::add);
    }
    return Audit.of(file);
  }

  static Request.Builder request() {
    return Request.newBuilder().setZone("z");
  }

  static Write.Builder claiming() {
    return Write.newBuilder().setClaim(Claim.newBuilder().addQueues("q").setLeaseMs(1_000));
  }

  static NewTask.Builder task(String id) {
    return NewTask.newBuilder().setId(id);
  }

  static ClaimedTask.Builder grant(String id, long token) {
    return ClaimedTask.newBuilder()
        .setId(id)
        .setQueue("q")
        .setAttempt(1)
        .setToken(token)
        .setLeaseMs(1_000);
  }

  private static QueueSettings.Builder settings() {
    return QueueSettings.newBuilder()
        .setLeaseMs(300_000)
        .setMaxAttempts(25)
        .setBackoffMs(0)
        .setMaxBackoffMs(3_600_000);
  }
}
