package io.viewq.bench.wide;

import static io.viewq.bench.wide.Plot.DEVICE;
import static io.viewq.bench.wide.Plot.QUEUE;
import static io.viewq.protocol.wire.TaskState.CANCELLED;
import static io.viewq.protocol.wire.TaskState.CLAIMED;
import static io.viewq.protocol.wire.TaskState.READY;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.GetLock;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.ListQueues;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;

/**
 * One device's way through every verb and read. It checks each answer, and leaves no task behind.
 */
final class Tour {
  /** Shapes put what a claim must pass over before this, and what it must leave after it. */
  static final long PRIORITY = 1;

  private static final Duration TIME_TO_START_WAITING = Duration.ofMillis(10);

  private final Plot plot;
  private final Shape shape;
  private final Door door;
  private final Timings timings;
  private String session = "";
  private long seq;

  Tour(Plot plot, Shape shape, Door door, Timings timings) {
    this.plot = plot;
    this.shape = shape;
    this.door = door;
    this.timings = timings;
  }

  void run() throws IOException, InterruptedException {
    open();
    NewTask task = Plot.task(shape.payloadBytes()).setPriority(PRIORITY).build();
    List<String> ids = enqueue(task);
    read(ids.getFirst(), task.getPayload());
    List<ClaimedTask> claimed = claim(ids, task.getPayload());
    plot.each(claimed.size() - 1, i -> plot.keeper().complete(claimed.get(i + 1)));
    passAround(claimed.getFirst());
    completeLocked();
    write(
        "configure",
        Write.newBuilder().setConfigure(Configure.newBuilder().setQueue(QUEUE).setMaxAttempts(30)),
        reply -> reply.getConfigured().getSettings().getMaxAttempts() == 30);
    awaitTask(task);
  }

  private void open() throws IOException, InterruptedException {
    OpenSession.Builder open =
        OpenSession.newBuilder().setWorker(DEVICE).setKey(UUID.randomUUID().toString());
    Request.Builder request = request().setOpenSession(open);
    session =
        door.offers(request.build())
            ? call(
                    "open session",
                    request,
                    reply ->
                        reply.hasSessionOpened()
                            && reply.getSessionOpened().getHeldCount() == shape.held())
                .getSessionOpened()
                .getSession()
            : plot.zone().openSession(DEVICE).run().id();
    call(
        "resolve",
        request().setResolve(Resolve.newBuilder().setSession(session).setSeq(++seq)),
        reply -> reply.hasResolved() && !reply.getResolved().hasOriginal());
  }

  private List<String> enqueue(NewTask task) throws IOException, InterruptedException {
    Enqueue.Builder enqueue =
        Enqueue.newBuilder().setQueue(QUEUE).addAllTasks(Collections.nCopies(shape.batch(), task));
    return createdIds(
        write(
            "enqueue",
            Write.newBuilder().setEnqueue(enqueue),
            reply -> createdIds(reply).size() == shape.batch()));
  }

  private static List<String> createdIds(Reply reply) {
    return reply.getEnqueued().getTasksList().stream()
        .filter(EnqueuedTask::getCreated)
        .map(EnqueuedTask::getId)
        .toList();
  }

  private void read(String id, ByteString payload) throws IOException, InterruptedException {
    call(
        "read task",
        request().setGetTask(GetTask.newBuilder().setTask(id)),
        reply ->
            reply.getTask().getState() == READY && reply.getTask().getPayload().equals(payload));
    call(
        "read queue",
        request().setGetQueue(GetQueue.newBuilder().setQueue(QUEUE)),
        reply ->
            reply.getQueue().getReady() >= shape.batch() && reply.getQueue().getOverdue() == 0);
    call(
        "list queues",
        request().setListQueues(ListQueues.getDefaultInstance()),
        reply ->
            (shape == Shape.QUEUES && reply.getFailure().getCode() == ErrorCode.TOO_LARGE)
                || reply.getQueues().getQueuesList().stream()
                    .anyMatch(queue -> queue.getQueue().equals(QUEUE)));
    call(
        "list tasks",
        request()
            .setListTasks(ListTasks.newBuilder().setQueue(QUEUE).setState(READY).setLimit(100)),
        reply ->
            reply.getTasks().getTasksCount() > 0
                && reply.getTasks().getTasksList().stream()
                    .allMatch(task -> task.getState() == READY));
  }

  private List<ClaimedTask> claim(List<String> ids, ByteString payload)
      throws IOException, InterruptedException {
    Reply claim =
        write(
            "claim",
            Write.newBuilder().setClaim(Plot.claimOf(QUEUE, shape.batch())),
            reply -> grants(reply, ids, payload));
    call(
        "read worker",
        request().setGetWorker(GetWorker.newBuilder().setWorker(DEVICE)),
        reply -> reply.getWorker().getHeldCount() == shape.held() + shape.batch());
    return claim.getClaims().getTasksList();
  }

  private static boolean grants(Reply reply, List<String> ids, ByteString payload) {
    List<ClaimedTask> tasks = reply.getClaims().getTasksList();
    return tasks.stream().map(ClaimedTask::getId).toList().equals(ids)
        && tasks.stream().allMatch(task -> task.getPayload().equals(payload));
  }

  private void passAround(ClaimedTask task) throws IOException, InterruptedException {
    String id = task.getId();
    write(
        "extend",
        Write.newBuilder().setExtend(Extend.newBuilder().setTask(id).setToken(task.getToken())),
        became(CLAIMED));
    write(
        "requeue",
        Write.newBuilder().setRequeue(Requeue.newBuilder().setTask(id).setToken(task.getToken())),
        became(READY));
    write(
        "update",
        Write.newBuilder().setUpdate(Update.newBuilder().setTask(id).setPriority(PRIORITY + 1)),
        became(READY));
    write(
        "claim scanned",
        Write.newBuilder().setClaimTask(ClaimTask.newBuilder().setTask(id)),
        reply -> grants(reply, List.of(id), task.getPayload()));
    write(
        "release",
        Write.newBuilder()
            .setRelease(
                Release.newBuilder()
                    .setTask(id)
                    .setExpect(Expected.newBuilder().setHolder(DEVICE))),
        became(READY));
    write(
        "cancel", Write.newBuilder().setCancel(Cancel.newBuilder().setTask(id)), became(CANCELLED));
  }

  private static Predicate<Reply> became(TaskState state) {
    return reply -> reply.getChanged().getState() == state;
  }

  private void completeLocked() throws IOException, InterruptedException {
    NewTask locked = Plot.task(shape.payloadBytes()).setLock("tote").build();
    String id = plot.keeper().enqueue(QUEUE, List.of(locked)).run().getFirst().getId();
    long token = plot.keeper().claimTask(id).run().getFirst().getToken();
    call(
        "read lock",
        request().setGetLock(GetLock.newBuilder().setLock("tote")),
        reply -> reply.getLock().getTask().getId().equals(id));
    write(
        "complete",
        Write.newBuilder().setComplete(Complete.newBuilder().setTask(id).setToken(token)),
        Reply::hasCompleted);
  }

  /** Times from the sending of a task until a claim that was waiting has it. */
  private void awaitTask(NewTask task) throws InterruptedException {
    Request claim =
        request(Write.newBuilder().setClaim(Plot.claimOf("awaited", 1)).setWaitMs(10_000)).build();
    if (!door.offers(claim)) {
      return;
    }
    FutureTask<Reply> waiting = new FutureTask<>(() -> door.call(claim));
    Thread.startVirtualThread(waiting);
    Thread.sleep(TIME_TO_START_WAITING);
    long startNanos = System.nanoTime();
    CompletableFuture<List<EnqueuedTask>> added =
        plot.keeper().enqueue("awaited", List.of(task)).start();
    try {
      Reply reply = waiting.get();
      timings.add("wake", startNanos);
      WrongAnswer.unless(
          grants(reply, List.of(added.get().getFirst().getId()), task.getPayload()),
          "a new task goes to the claim that waits");
      var _ = plot.keeper().complete(reply.getClaims().getTasks(0)).run();
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
  }

  private Reply write(String verb, Write.Builder write, Predicate<Reply> isRight)
      throws IOException, InterruptedException {
    return call(verb, request(write), isRight);
  }

  private Reply call(String verb, Request.Builder request, Predicate<Reply> isRight)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Reply reply = door.call(request.build());
    timings.add(verb, startNanos);
    if (!isRight.test(reply)) {
      throw new WrongAnswer(verb + " got a wrong answer. " + reply.getFailure().getMessage());
    }
    return reply;
  }

  private Request.Builder request(Write.Builder write) {
    return request().setWrite(write.setSession(session).setSeq(++seq));
  }

  private Request.Builder request() {
    return Request.newBuilder().setZone(plot.zone().name());
  }
}
