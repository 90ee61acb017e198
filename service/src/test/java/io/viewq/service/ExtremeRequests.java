package io.viewq.service;

import com.google.protobuf.ByteString;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.GetHistory;
import io.viewq.protocol.wire.GetLock;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetTag;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.state.StateReplies;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Draws valid requests from the edges of what is valid. It learns sessions, tasks, tokens and
 * cursors from the replies, and uses them both where they belong and where they do not.
 */
final class ExtremeRequests {
  private static final long EXACT = Limits.EXACT_INTEGER;
  private static final List<String> ZONES = List.of("a", "a/b", "😀".repeat(50));
  private static final List<String> NAMES =
      List.of(
          "a",
          "ab",
          "a/b",
          " ",
          "\"\\",
          "%s%n",
          "\uffff",
          "vq-2p-1",
          "x".repeat(200),
          "😀".repeat(50));

  private record Opening(String zone, String session) {}

  private record Hold(String zone, String task, long token) {}

  private final Random random;
  private final List<Opening> openings = new ArrayList<>();
  private final List<Hold> holds = new ArrayList<>();
  private final List<String> cursors =
      new ArrayList<>(
          List.of(
              "",
              "ready" + "-0-8000000000000000-0-fffffffffffffff".repeat(2),
              "dead" + "-0".repeat(8)));
  private final List<Request> writes = new ArrayList<>();
  private long lastSeq;

  ExtremeRequests(long seed) {
    random = new Random(seed);
  }

  Request next() {
    int kind = openings.isEmpty() ? 0 : random.nextInt(40);
    return switch (kind) {
      case 0 -> open();
      case 1, 2 -> writes.isEmpty() ? open() : recent(writes);
      case 3 -> writes.isEmpty() ? open() : resolve(recent(writes));
      case 4, 5, 6, 7, 8, 9 -> read();
      case 10 -> resume();
      default -> write();
    };
  }

  void learn(Request request, Reply reply) {
    if (reply.hasSessionOpened()) {
      openings.add(new Opening(request.getZone(), reply.getSessionOpened().getSession()));
    }
    if (reply.getTasks().hasNext()) {
      cursors.add(reply.getTasks().getNext());
    }
    StateReplies.claimedIn(reply).stream()
        .limit(3)
        .forEach(task -> holds.add(new Hold(request.getZone(), task.getId(), task.getToken())));
  }

  private Request resume() {
    Resume.Builder resume = Resume.newBuilder().setEra(any(List.of(1L, Long.MAX_VALUE)));
    return Request.newBuilder().setResume(resume.setZonePrefix(rarely() ? "" : name())).build();
  }

  private Request open() {
    OpenSession.Builder open = OpenSession.newBuilder().setWorker(rarely() ? "" : name());
    if (random.nextBoolean()) {
      open.setKey(text());
    }
    return Request.newBuilder().setZone(any(ZONES)).setOpenSession(open).build();
  }

  private Request resolve(Request operation) {
    Write write = operation.getWrite();
    long seq = random.nextBoolean() ? write.getSeq() : lastSeq + 1;
    return operation.toBuilder()
        .setResolve(Resolve.newBuilder().setSession(write.getSession()).setSeq(seq))
        .build();
  }

  private Request read() {
    Request.Builder read = Request.newBuilder().setZone(any(ZONES));
    return (switch (random.nextInt(11)) {
          case 0 -> read.setGetTask(GetTask.newBuilder().setTask(holdIn(read.getZone()).task()));
          case 1 -> read.setGetQueue(GetQueue.newBuilder().setQueue(name()));
          case 2 -> read.setListQueues(ListQueues.getDefaultInstance());
          case 3 -> read.setGetWorker(GetWorker.newBuilder().setWorker(name()));
          case 4 -> read.setGetLock(GetLock.newBuilder().setLock(name()));
          case 5 ->
              read.clearZone()
                  .setSearch(
                      Search.newBuilder()
                          .setSoughtValue(
                              random.nextInt(Sought.ALL_QUEUES_VALUE, Sought.DEAD_TASKS_VALUE + 1))
                          .setLimit(count()));
          case 6 ->
              read.clearZone()
                  .setSearch(
                      Search.newBuilder()
                          .setSought(Sought.NAMED_TASKS)
                          .setName(name())
                          .setLimit(count()));
          case 7 -> read.setGetHistory(GetHistory.newBuilder().setTask(name()));
          case 8 -> read.setReadEvents(ReadEvents.newBuilder().setLimit(10 * count()));
          case 9 -> read.setGetTag(GetTag.newBuilder().setTag(name()));
          default -> read.setListTasks(listing());
        })
        .build();
  }

  private ListTasks.Builder listing() {
    ListTasks.Builder listing =
        ListTasks.newBuilder()
            .setQueue(name())
            .setLimit(count())
            .setStateValue(random.nextInt(TaskState.READY_VALUE, TaskState.DEAD_VALUE + 1));
    return random.nextBoolean() ? listing : listing.setAfter(any(cursors));
  }

  private Request write() {
    Opening opening = recent(openings);
    String zone = rarely() ? any(ZONES) : opening.zone();
    long seq = rarely() ? any(1, Long.MAX_VALUE - lastSeq, Long.MAX_VALUE) : ++lastSeq;
    Write.Builder write =
        Write.newBuilder()
            .setSession(rarely() ? name() : opening.session())
            .setSeq(seq)
            .setAfter(rarely() ? any(Math.min(1, seq - 1), seq - 1) : 0);
    Request request =
        Request.newBuilder().setId(-1).setZone(zone).setWrite(command(write, holdIn(zone))).build();
    writes.add(request);
    return request;
  }

  private Write.Builder command(Write.Builder write, Hold hold) {
    String task = hold.task();
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> write.setEnqueue(rarely() ? bulk() : enqueue());
      case 3, 4, 5 -> write.setClaim(claim()).setWaitMs(rarely() ? Limits.WAIT_MILLIS : 0);
      case 6 -> write.setClaimTask(ClaimTask.newBuilder().setTask(task).setLeaseMs(lease()));
      case 7, 8 ->
          write.setComplete(
              Complete.newBuilder()
                  .setTask(task)
                  .setToken(hold.token())
                  .setResult(json())
                  .setNext(claim()));
      case 9 ->
          write.setRequeue(
              Requeue.newBuilder()
                  .setTask(task)
                  .setToken(hold.token())
                  .setDelayMs(delay())
                  .setPriority(priority())
                  .setReason(text()));
      case 10 ->
          write.setExtend(
              Extend.newBuilder().setTask(task).setToken(hold.token()).setLeaseMs(lease()));
      case 11 -> write.setCancel(Cancel.newBuilder().setTask(task));
      case 12 -> write.setRelease(Release.newBuilder().setTask(task).setReason(text()));
      case 13 ->
          write.setUpdate(
              Update.newBuilder().setTask(task).setQueue(name()).setPriority(priority()));
      case 14 -> onMany(write, hold);
      default ->
          write.setConfigure(
              Configure.newBuilder()
                  .setQueue(name())
                  .setPaused(rarely())
                  .setLeaseMs(lease())
                  .setMaxAttempts(random.nextBoolean() ? 1 : Integer.MAX_VALUE)
                  .setOnOverdueValue(random.nextInt(2)));
    };
  }

  private Write.Builder onMany(Write.Builder write, Hold hold) {
    Where.Builder where =
        random.nextBoolean()
            ? Where.newBuilder().setTag(name())
            : Where.newBuilder().setQueue(name());
    return switch (random.nextInt(4)) {
      case 0 -> write.setCancel(Cancel.newBuilder().setWhere(where));
      case 1 ->
          write.setUpdate(
              Update.newBuilder().setWhere(where).setQueue(name()).setPriority(priority()));
      case 2 ->
          write.setRelease(
              Release.newBuilder().setWhere(where).setState(TaskState.OVERDUE).setReason(text()));
      default ->
          write.setComplete(
              Complete.newBuilder()
                  .addTasks(
                      Completion.newBuilder()
                          .setTask(hold.task())
                          .setToken(hold.token())
                          .setResult(json()))
                  .setNext(claim()));
    };
  }

  /** Tasks that nothing holds back, so that claims and listings can fill their replies. */
  private Enqueue.Builder bulk() {
    int payloadBytes = Limits.REQUEST_BYTES / Limits.TASKS_PER_REQUEST - 8;
    NewTask task =
        NewTask.newBuilder().setPayload(ByteString.copyFromUtf8("1".repeat(payloadBytes))).build();
    return Enqueue.newBuilder()
        .setQueue(name())
        .addAllTasks(Collections.nCopies(Limits.TASKS_PER_REQUEST, task));
  }

  /** Replies go to the same few queues as tasks, which makes chains and loops of them. */
  private Enqueue.Builder enqueue() {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue(name());
    int bytes = 0;
    for (int left = rarely() ? Limits.TASKS_PER_REQUEST : 4; left > 0; left--) {
      NewTask.Builder task =
          NewTask.newBuilder().setPayload(json()).setPriority(priority()).setDelayMs(delay());
      if (random.nextBoolean()) {
        task.setId(name());
      }
      if (random.nextBoolean()) {
        task.setLock(name());
      }
      if (random.nextBoolean()) {
        task.setReplyTo(name()).setTag(name());
      }
      int taskBytes = task.build().getSerializedSize() + Integer.BYTES;
      if (bytes + taskBytes < Limits.REQUEST_BYTES - 2 * Limits.NAME_BYTES) {
        bytes += taskBytes;
        enqueue.addTasks(task);
      }
    }
    return enqueue;
  }

  private Claim.Builder claim() {
    Claim.Builder claim = Claim.newBuilder().setMax(count()).setLeaseMs(lease());
    for (long left = any(1, Limits.QUEUES_PER_CLAIM); left > 0; left--) {
      claim.addQueues(name());
    }
    return claim;
  }

  private Hold holdIn(String zone) {
    List<Hold> own = holds.stream().filter(hold -> hold.zone().equals(zone)).toList();
    return own.isEmpty() || rarely()
        ? new Hold(
            zone,
            rarely() ? "reply\1zzzzzzzzzzzzz" : name(),
            any(Long.MIN_VALUE, 0, Long.MAX_VALUE))
        : recent(own);
  }

  /** The largest text has surrogate pairs at odd or even offsets, so across any buffer's end. */
  private ByteString json() {
    return ByteString.copyFromUtf8(
        switch (random.nextInt(30)) {
          case 0 ->
              '"' + "x".repeat(random.nextInt(3)) + "😀".repeat(Limits.PAYLOAD_BYTES / 4 - 1) + '"';
          case 1 -> "9".repeat(random.nextBoolean() ? Limits.PAYLOAD_BYTES : 1_025);
          case 2, 3, 4 -> "[".repeat(Limits.JSON_DEPTH) + "]".repeat(Limits.JSON_DEPTH);
          case 5, 6, 7 -> " {\"\": 1e999999999999, \"\": \"\\u0000\\ud800\"}\n";
          default -> "null";
        });
  }

  private String name() {
    return any(NAMES);
  }

  private String text() {
    return any(List.of("", "\0\n", "😀".repeat(1 << 10)));
  }

  private int count() {
    return (int) any(1, 1, 2, Limits.TASKS_PER_REQUEST);
  }

  private long priority() {
    return any(-EXACT, -1, 0, EXACT);
  }

  private long delay() {
    return any(0, 0, 1, EXACT);
  }

  private long lease() {
    return any(1, 60_000, EXACT);
  }

  private boolean rarely() {
    return random.nextInt(20) == 0;
  }

  private long any(long... values) {
    return values[random.nextInt(values.length)];
  }

  private <T> T any(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private <T> T recent(List<T> values) {
    return any(values.subList(Math.max(0, values.size() - 4), values.size()));
  }
}
