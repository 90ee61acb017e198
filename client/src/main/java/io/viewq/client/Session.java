package io.viewq.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.viewq.client.engine.Engine;
import io.viewq.client.engine.Exchange;
import io.viewq.client.io.Frame;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.Recalled;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * One worker's operations in one zone. Each is applied exactly once, and all but waiting claims are
 * applied in the order in which they were started. Any thread may use a session, and it needs no
 * closing.
 *
 * <p>Each verb has a short form for the usual case, and one that takes its whole message. Payloads
 * and results are JSON text. A claim that is answered by a replay leaves out the tasks that the
 * worker no longer holds. An answer that was long on its way is asked for again, to the same end.
 */
public final class Session {
  private final Engine engine;
  private final Zone zone;
  private final SessionOpened opened;
  private final AtomicLong lastSeq;

  Session(Engine engine, Zone zone, SessionOpened opened, AtomicLong lastSeq) {
    this.engine = engine;
    this.zone = zone;
    this.opened = opened;
    this.lastSeq = lastSeq;
  }

  public String id() {
    return opened.getSession();
  }

  public Zone zone() {
    return zone;
  }

  public String worker() {
    return opened.getWorker();
  }

  /** Returns what the worker held when the session was opened, so that it can pick that up. */
  public List<ClaimedTask> held() {
    return opened.getHeldList();
  }

  /** Whether {@link #held} has only the oldest claims: it ends at 100,000 tasks or 16 MiB. */
  public boolean isHeldTruncated() {
    return opened.getHeldTruncated();
  }

  /**
   * Adds one task, whose ID the cluster chooses.
   *
   * @throws ViewqException {@code INVALID_REQUEST} if the payload has half of a surrogate pair
   */
  public Operation<EnqueuedTask> enqueue(String queue, String payload) {
    if (!UTF_8.newEncoder().canEncode(payload)) {
      throw ViewqException.of(Exchange.brokenText());
    }
    NewTask.Builder task = NewTask.newBuilder().setPayload(ByteString.copyFromUtf8(payload));
    return operation(
        Write.newBuilder().setEnqueue(Enqueue.newBuilder().setQueue(queue).addTasks(task)),
        reply -> reply.getEnqueued().getTasks(0));
  }

  /** Adds tasks in one step. */
  public Operation<List<EnqueuedTask>> enqueue(String queue, List<NewTask> tasks) {
    return enqueue(Enqueue.newBuilder().setQueue(queue).addAllTasks(tasks).build());
  }

  /**
   * Adds tasks in one step, with options. A task whose ID is taken is not added: its answer has the
   * state of the task with that ID, and says whether the two conflict. If they do, or that task is
   * cancelled, yours will not be carried out.
   */
  public Operation<List<EnqueuedTask>> enqueue(Enqueue enqueue) {
    return operation(
        Write.newBuilder().setEnqueue(enqueue), reply -> reply.getEnqueued().getTasksList());
  }

  /** Claims one task from the first of the queues that has any, without waiting. */
  public Operation<List<ClaimedTask>> claim(String... queues) {
    return claim(Duration.ZERO, queues);
  }

  /** Claims one task, waiting for it up to {@code wait}, which is a minute at most. */
  public Operation<List<ClaimedTask>> claim(Duration wait, String... queues) {
    return claim(wait, oneFrom(queues));
  }

  /** Claims tasks, waiting for the first up to {@code wait}. */
  public Operation<List<ClaimedTask>> claim(Duration wait, Claim claim) {
    return operation(
        Write.newBuilder().setClaim(claim).setWaitMs(Math.toIntExact(wait.toMillis())),
        Session::stillHeld);
  }

  /** Claims one scanned task. */
  public Operation<List<ClaimedTask>> claimTask(String task) {
    return claimTask(ClaimTask.newBuilder().setTask(task).build());
  }

  public Operation<List<ClaimedTask>> claimTask(ClaimTask claim) {
    return operation(Write.newBuilder().setClaimTask(claim), Session::stillHeld);
  }

  /** Completes a task and, if queues are named, claims the next from them in the same step. */
  public Operation<List<ClaimedTask>> complete(ClaimedTask task, String... nextFrom) {
    Complete.Builder complete =
        Complete.newBuilder().setTask(task.getId()).setToken(task.getToken());
    if (nextFrom.length > 0) {
      complete.setNext(oneFrom(nextFrom));
    }
    return complete(complete.build());
  }

  /** Completes a task; the result is what its {@code next} claimed. */
  public Operation<List<ClaimedTask>> complete(Complete complete) {
    return operation(Write.newBuilder().setComplete(complete), Session::stillHeld);
  }

  /** Gives a task back, to be ready again after the queue's backoff. */
  public Operation<Changed> requeue(ClaimedTask task) {
    return requeue(Requeue.newBuilder().setTask(task.getId()).setToken(task.getToken()).build());
  }

  /**
   * Completes up to 1,000 tasks, all or none, and then claims like {@link #complete(ClaimedTask,
   * String...)}.
   */
  public Operation<List<ClaimedTask>> completeAll(List<ClaimedTask> tasks, String... nextFrom) {
    Complete.Builder complete = Complete.newBuilder();
    tasks.forEach(
        task ->
            complete.addTasks(
                Completion.newBuilder().setTask(task.getId()).setToken(task.getToken())));
    return complete((nextFrom.length > 0 ? complete.setNext(oneFrom(nextFrom)) : complete).build());
  }

  /** Gives a task back, to be ready again after the delay. */
  public Operation<Changed> requeue(ClaimedTask task, Duration delay) {
    return requeue(
        Requeue.newBuilder()
            .setTask(task.getId())
            .setToken(task.getToken())
            .setDelayMs(delay.toMillis())
            .build());
  }

  public Operation<Changed> requeue(Requeue requeue) {
    return operation(Write.newBuilder().setRequeue(requeue), Reply::getChanged);
  }

  /**
   * Renews a lease for the queue's usual time. The result says if a cancel was requested. It fails
   * as {@code STALE_TOKEN} if the task is lost, also if that happened after a copy had renewed it.
   */
  public Operation<Changed> extend(ClaimedTask task) {
    return extend(Extend.newBuilder().setTask(task.getId()).setToken(task.getToken()).build());
  }

  public Operation<Changed> extend(Extend extend) {
    return operation(Write.newBuilder().setExtend(extend), Reply::getChanged);
  }

  /** Cancels a task that nobody holds, or asks its holder to stop. */
  public Operation<Changed> cancel(String task) {
    return operation(
        Write.newBuilder().setCancel(Cancel.newBuilder().setTask(task)), Reply::getChanged);
  }

  /** Takes an overdue task from its holder, or revives a dead one. It spares a running lease. */
  public Operation<Changed> release(String task) {
    return release(Release.newBuilder().setTask(task).build());
  }

  /** Also takes a task whose lease is running, if the release's {@code expect} describes it. */
  public Operation<Changed> release(Release release) {
    if (release.hasWhere()) {
      throw new IllegalArgumentException("give a release with a `where` to releaseAll()");
    }
    return operation(Write.newBuilder().setRelease(release), Reply::getChanged);
  }

  /** Changes the priority or the queue of a ready, delayed or blocked task. */
  public Operation<Changed> update(Update update) {
    if (update.hasWhere()) {
      throw new IllegalArgumentException("give an update with a `where` to updateAll()");
    }
    return operation(Write.newBuilder().setUpdate(update), Reply::getChanged);
  }

  /** Has a blocked task wait for those too. It fails if that would be a cycle, or is too late. */
  public Operation<Changed> addAfter(String task, String... ids) {
    if (ids.length == 0) {
      throw new IllegalArgumentException("give at least one task to wait for");
    }
    return update(Update.newBuilder().setTask(task).addAllAddAfter(Arrays.asList(ids)).build());
  }

  /**
   * Recalls the tasks with a tag, in a queue, or both: it cancels those that nobody holds, and asks
   * the holders of the others to stop. That holds at once, however many they are.
   */
  public Operation<Recalled> cancelAll(Where where) {
    return operation(
        Write.newBuilder().setCancel(Cancel.newBuilder().setWhere(where)), Reply::getRecalled);
  }

  /** Gives those that wait a priority, and counts them. */
  public Operation<Long> reprioritizeAll(Where where, long priority) {
    return updateAll(Update.newBuilder().setWhere(where).setPriority(priority).build());
  }

  /** Takes an update that has a {@code where}, and counts the tasks that it changed. */
  public Operation<Long> updateAll(Update update) {
    if (!update.hasWhere()) {
      throw new IllegalArgumentException("the update has no `where`; give one task to update()");
    }
    return operation(Write.newBuilder().setUpdate(update), Reply::getUpdated);
  }

  /** Releases those that are {@code DEAD}, or those that are {@code OVERDUE}, and counts them. */
  public Operation<Long> releaseAll(Where where, TaskState state) {
    return releaseAll(Release.newBuilder().setWhere(where).setState(state).build());
  }

  /** Takes a release that has a {@code where}. It spares a task that changes before its turn. */
  public Operation<Long> releaseAll(Release release) {
    if (!release.hasWhere()) {
      throw new IllegalArgumentException("the release has no `where`; give one task to release()");
    }
    return operation(Write.newBuilder().setRelease(release), Reply::getReleased);
  }

  /** Changes the named settings of a queue; the result is all of them. */
  public Operation<QueueSettings> configure(Configure configure) {
    if (configure.hasLock()) {
      throw new IllegalArgumentException("give a lock's capacity to setCapacity()");
    }
    return operation(
        Write.newBuilder().setConfigure(configure), reply -> reply.getConfigured().getSettings());
  }

  /**
   * Sets how many tasks may hold a lock at once. The default is 1, and 0 closes it. Lowering it
   * evicts nobody.
   */
  public Operation<Integer> setCapacity(String lock, int capacity) {
    return operation(
        Write.newBuilder().setConfigure(Configure.newBuilder().setLock(lock).setCapacity(capacity)),
        reply -> reply.getConfigured().getCapacity());
  }

  /** Prepares any command, with the whole reply as its result. The session supplies the ID. */
  public Operation<Reply> write(Write write) {
    return new Operation<>(
        engine, new NumberedOnce(this, write.toBuilder(), Frame::new), reply -> reply);
  }

  private <T> Operation<T> operation(Write.Builder write, Function<Reply, T> result) {
    return new Operation<>(engine, new NumberedOnce(this, write, Frame::ofPlainWrite), result);
  }

  long nextSeq() {
    return lastSeq.incrementAndGet();
  }

  private static Claim oneFrom(String[] queues) {
    return Claim.newBuilder().addAllQueues(Arrays.asList(queues)).build();
  }

  // A device that acted on a revoked task would go for a pallet that is now somebody else's.
  private static List<ClaimedTask> stillHeld(Reply reply) {
    List<ClaimedTask> claimed =
        (reply.hasCompleted() ? reply.getCompleted().getNext() : reply.getClaims()).getTasksList();
    if (reply.getRevokedCount() == 0) {
      return claimed;
    }
    List<ClaimedTask> held = new ArrayList<>(claimed);
    held.removeIf(task -> reply.getRevokedList().contains(task.getId()));
    return Collections.unmodifiableList(held);
  }
}
