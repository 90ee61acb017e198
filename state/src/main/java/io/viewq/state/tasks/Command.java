package io.viewq.state.tasks;

import com.google.protobuf.ByteString;
import io.viewq.group.Invariant;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Configured;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.state.tasks.RecalledOffers.Cleared;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies one worker's write after another, with the rules of each verb. Every check comes before
 * the first change.
 */
final class Command {
  /**
   * A completion's {@code next}, before the completion.
   *
   * @param hasPaused whether its search stopped at a shared offer, and so knows nothing beyond that
   * @param lateReopenings the count of {@link Locks#lateReopenings} before the search
   */
  private record Rehearsed(
      QueueClaim asked,
      Cleared cleared,
      Set<Name> freeing,
      boolean hasPaused,
      long lateReopenings) {}

  private final Tables tables;
  private final Lifecycle lifecycle;
  private final ResultWriter result;
  private final Enqueuing enqueuing;

  // These are about the present write.
  private Name zone = Name.EMPTY;
  private Name worker = Name.EMPTY;
  private long nowMillis;

  Command(Tables tables, Lifecycle lifecycle, ResultWriter result) {
    this.tables = tables;
    this.lifecycle = lifecycle;
    this.result = result;
    this.enqueuing = new Enqueuing(tables, lifecycle, result);
  }

  /** Writes the result. Returns false, having changed no task, if the command must be deferred. */
  boolean apply(Name zone, Name worker, LoggedCommand command, long nowMillis) throws Refusal {
    this.zone = zone;
    this.worker = worker;
    this.nowMillis = nowMillis;
    return switch (command) {
      case LoggedEnqueue enqueue -> enqueuing.apply(zone, enqueue, nowMillis);
      case LoggedClaim claim -> claim(claimOf(claim));
      case LoggedCompletion one -> complete(one);
      case LoggedRequeue requeue -> requeue(requeue);
      case LoggedExtension extension -> extend(extension);
      case LoggedCommand.Completions many -> complete(many);
      case LoggedCommand.Other(Write write) ->
          Requests.whereOf(write).isPresent()
              ? new BulkChanges(tables, lifecycle, nowMillis)
                  .begin(zone.text(), worker.text(), write, result)
              : apply(write);
    };
  }

  private boolean apply(Write write) throws Refusal {
    switch (write.getCommandCase()) {
      case CLAIM_TASK -> {
        return claimTask(write.getClaimTask());
      }

      case CANCEL -> cancel(write.getCancel());
      case RELEASE -> release(write.getRelease());
      case UPDATE -> {
        return update(write.getUpdate());
      }
      case CONFIGURE -> {
        Configure configure = write.getConfigure();
        Configured.Builder done =
            configure.hasLock() ? setCapacity(configure) : configure(configure);
        result.other(Reply.newBuilder().setConfigured(done).build());
      }
      case ENQUEUE, CLAIM, COMPLETE, REQUEUE, EXTEND, COMMAND_NOT_SET ->
          throw new Invariant.Violation("a command is in the wrong form");
    }
    return true;
  }

  private QueueClaim claimOf(LoggedClaim claim) {
    return claim.in(zone, tables.queues());
  }

  private boolean claim(QueueClaim claim) {
    Cleared cleared = clearWayFor(claim, List.of());
    result.beginClaimed();
    if (cleared == null || !claim(claim, cleared, search(cleared, Set.of()), Set.of(), result)) {
      return false;
    }
    result.endGrants();
    return true;
  }

  /** Returns false if the search ran out of lanes. */
  private boolean claim(
      QueueClaim asked, Cleared cleared, ClaimSearch search, Set<Name> freed, Grants grants) {
    QueueClaim claim = cleared.claim();
    if (tables.ledger().quarantine.covers(zone.text())) {
      return true;
    }
    ClaimSearch.InRun lone = search.findInRun(claim);
    if (lone != null) {
      take(tables.runs().takeOutUnlisted(lone.queue(), lone.slot()), claim, grants);
      return true;
    }
    List<IndexEntry> offers = search.find(claim);
    if (offers == null) {
      return false;
    }
    ReplyRoom room = new ReplyRoom(claim.max());
    for (int i = 0; i < offers.size() && !room.isFull(); i++) {
      tables.room().make();
      room.add(take(tables.live().get(offers.get(i)), claim, grants));
    }
    if (search.hasPaused()) {
      claimInRounds(asked, room, freed, grants);
    }
    return true;
  }

  /** Makes the claim that follows a completion, which has been rehearsed. */
  private void claimNext(Rehearsed next, Grants grants) {
    if (next.hasPaused() || next.lateReopenings() != tables.locks().lateReopenings) {
      claimInRounds(next.asked(), new ReplyRoom(next.asked().max()), next.freeing(), grants);
      return;
    }
    ClaimSearch search = search(next.cleared(), next.freeing()).afterCompletion();
    Invariant.check(
        claim(next.asked(), next.cleared(), search, next.freeing(), grants),
        "a rehearsed claim was deferred");
  }

  private void claimInRounds(QueueClaim claim, ReplyRoom room, Set<Name> freed, Grants grants) {
    if (!tables.ledger().quarantine.covers(zone.text())) {
      new FurtherRounds(tables, lifecycle, zone, freed, nowMillis)
          .fill(claim, room, task -> take(task, claim, grants));
    }
  }

  private ClaimSearch search(Cleared cleared, Set<Name> freed) {
    return new ClaimSearch(tables, cleared.ends(), freed, nowMillis);
  }

  private ByteString take(Task task, QueueClaim claim, Grants grants) {
    boolean hasLease = claim.leaseMillis() != Instructions.QUEUES_LEASE;
    return take(
        task,
        hasLease ? claim.leaseMillis() : tables.queues().of(task).settings.getLeaseMs(),
        grants);
  }

  private boolean claimTask(ClaimTask claim) throws Refusal {
    Task task = unfinished(claim.getTask());
    if (task.state == TaskState.BLOCKED && lifecycle.dependants().haveOutcomesToCome(zone.text())) {
      return false;
    }
    QueueSettings settings = tables.queues().of(task).settings;
    boolean isReady = tables.states().of(task) == TaskState.READY;
    if (!isReady || !fullLocksOf(task).isEmpty() || settings.getPaused()) {
      throw unavailable(task);
    } else if (tables.ledger().quarantine.covers(zone.text())) {
      throw Refusal.quarantined();
    }
    result.beginClaimed();
    take(task, claim.hasLeaseMs() ? claim.getLeaseMs() : settings.getLeaseMs(), result);
    result.endGrants();
    return true;
  }

  /** Returns the task's payload. */
  private ByteString take(Task task, long leaseMillis, Grants grants) {
    lifecycle.claim(task, worker, leaseMillis, nowMillis);
    ByteString payload = tables.live().payload(task);
    grants.add(
        task,
        payload,
        tables.ledger().tokenOf(task),
        Deadlines.remainingMillis(task.dueMillis, nowMillis));
    tables.budget().spendOnBytes(payload.size());
    tables.budget().spendOnPagesOf(task.key);
    return payload;
  }

  private boolean complete(LoggedCompletion complete) throws Refusal {

    LoggedClaim asked = complete.next();
    Rehearsed next = null;
    if (asked != null) {
      Task held = heldWith(complete);
      // Once the task is completed, it is too late to defer.
      next = rehearse(claimOf(asked), List.of(held.key), locksOf(held));
      if (next == null && waitsForNext()) {
        return false;
      }
    }
    Task task = heldWith(complete);

    lifecycle.complete(task, complete.result(), nowMillis);
    lifecycle.dependants().settleAfterCommand(nowMillis); // So `next` can take the following step.
    if (asked == null) {
      result.completed();
    } else {
      result.beginCompletedWithNext();
      if (next != null && (!task.hasSeveralLocks() || reopenLanesFor(next))) {
        claimNext(next, result);
      }
      result.endGrants();
    }
    return true;
  }

  private boolean complete(LoggedCommand.Completions many) throws Refusal {
    Set<Name> locks = new LinkedHashSet<>();
    for (Completion each : many.tasks()) {
      locks.addAll(heldWith(each).allLocks());
      tables.budget().spendOnTask();
    }
    Rehearsed next = null;
    if (many.next() != null) {
      next =
          rehearse(
              claimOf(many.next()),
              many.tasks().stream().map(it -> tables.live().keyOf(zone, it.getTask())).toList(),
              locks);
      if (next == null && waitsForNext()) {
        return false;
      }
    }
    for (Completion each : many.tasks()) {
      lifecycle.complete(heldWith(each), each.hasResult() ? each.getResult() : null, nowMillis);
    }
    lifecycle.dependants().settleAfterCommand(nowMillis);
    Completed.Builder completed = Completed.newBuilder().setCount(many.tasks().size());
    if (many.next() != null) {
      Claims.Builder claims = Claims.newBuilder();
      if (next != null && reopenLanesFor(next)) {
        claimNext(
            next,
            (task, payload, token, leaseMillis) ->
                claims.addTasks(Grants.describe(task, payload, token, leaseMillis)));
      }
      completed.setNext(claims);
    }
    result.other(Reply.newBuilder().setCompleted(completed).build());
    return true;
  }

  /**
   * Whether a completion is deferred if its {@code next} must be. From level 4 that comes back
   * empty instead, since the completion may free the very lock that holds it up.
   */
  private boolean waitsForNext() {
    return !tables.budget().version().isAtLeast(LogVersion.V9);
  }

  private boolean reopenLanesFor(Rehearsed next) {
    return tables.locks().reopenLanesOf(zone, next.freeing(), next.cleared().claim().queues());
  }

  /** Returns a completion's {@code next} as it can surely be made after that, or else null. */
  private @Nullable Rehearsed rehearse(QueueClaim next, List<Key> completing, Set<Name> freeing) {
    Rehearsed rehearsed = tryToRehearse(next, completing, freeing);
    if (rehearsed != null || !waitsForNext()) {
      lifecycle.dependants().leaveNotedToJobs();
    }
    return rehearsed;
  }

  private @Nullable Rehearsed tryToRehearse(
      QueueClaim next, List<Key> completing, Set<Name> freeing) {
    long lateReopenings = tables.locks().lateReopenings;
    Cleared cleared = clearWayFor(next, completing);
    if (cleared == null) {
      return null;
    }
    ClaimSearch search = search(cleared, Set.of());
    if (!search.canEnd(cleared.claim())) {
      return null;
    }
    for (Name lock : freeing) {
      tables.room().make();
      if (!tables.locks().named(zone, lock).prepareToCompare()) {
        return null;
      }
    }
    return new Rehearsed(next, cleared, freeing, search.hasPaused(), lateReopenings);
  }

  /** Its order is the same on every replica. */
  private static Set<Name> locksOf(Task task) {
    if (task.hasSeveralLocks()) {
      return new LinkedHashSet<>(task.allLocks());
    }
    return task.lock == null ? Set.of() : Set.of(task.lock);
  }

  /** Returns null if this entry has no room for that. */
  private @Nullable Cleared clearWayFor(QueueClaim claim, List<Key> completing) {
    return new RecalledOffers(tables, lifecycle, zone, Set.of(), nowMillis)
        .clearWayFor(claim, completing);
  }

  private boolean requeue(LoggedRequeue requeue) throws Refusal {
    Task task = heldWith(requeue);
    lifecycle.requeue(task, requeue.comebackOf(task), nowMillis);
    result.changed(tables.states().of(task));
    return true;
  }

  private boolean extend(LoggedExtension extension) throws Refusal {
    Task task = heldWith(extension);
    lifecycle.extend(
        task, extension.leaseMillisOr(tables.queues().of(task).settings.getLeaseMs()), nowMillis);
    result.changed(tables.states().of(task), task.cancelRequested);
    return true;
  }

  private void cancel(Cancel cancel) throws Refusal {
    Task task = unfinished(cancel.getTask());
    lifecycle.cancel(task, nowMillis);
    result.changed(tables.states().of(task), true);
  }

  private void release(Release release) throws Refusal {

    Task task = unfinished(release.getTask());
    Expected expected = release.getExpect();
    boolean isReleasable =
        switch (tables.states().of(task)) {
          case OVERDUE, DEAD -> true;
          // Its holder may be driving to the pallet, so the supervisor must have seen this claim.
          case CLAIMED ->
              expected.hasState()
                  || expected.hasHolder()
                  || expected.hasAttempt()
                  || expected.hasEpisode();
          default -> false;
        };
    if (!isReleasable || !meets(task, expected)) {
      throw unavailable(task);
    }
    lifecycle.release(
        task, release.hasReason() ? release.getReason() : null, /* mayJoinRun= */ true, nowMillis);
    result.changed(tables.states().of(task));
  }

  private boolean meets(Task task, Expected expected) {
    return (!expected.hasState() || expected.getState() == tables.states().of(task))
        && (!expected.hasHolder() || expected.getHolder().equals(Name.textOf(task.holder)))
        && (!expected.hasAttempt() || expected.getAttempt() == task.attempt)
        && (!expected.hasCancelRequested() || expected.getCancelRequested() == task.cancelRequested)
        && (!expected.hasEpisode() || expected.getEpisode() == task.episode());
  }

  private boolean update(Update update) throws Refusal {
    Task task = unfinished(update.getTask());
    AddedSteps added = null;
    if (update.getAddAfterCount() > 0) {
      added = AddedSteps.check(task, update.getAddAfterList(), tables, nowMillis);
      if (added == null) {
        return false;
      }
      task = unfinished(update.getTask());
    } else if (!task.isWaiting() && task.state != TaskState.BLOCKED) {
      throw unavailable(task);
    }
    lifecycle.update(
        task,
        update.hasQueue() ? update.getQueue() : task.queue.text(),
        update.hasPriority() ? update.getPriority() : task.priority,
        nowMillis);
    result.changed(
        tables.states().of(added == null ? task : added.apply(tables, lifecycle, nowMillis)));
    return true;
  }

  private Configured.Builder configure(Configure configure) {
    TaskQueue queue = tables.queues().findOrCreate(zone, configure.getQueue());
    tables.leases().reconfigure(queue, () -> queue.configure(configure));
    tables.queues().changed(queue);
    tables.forgetting().noteIfIdle(queue, nowMillis);
    tables.locks().noteConfigured(queue);
    tables.offers().announce(queue);
    return Configured.newBuilder().setQueue(queue.name.text()).setSettings(queue.settings);
  }

  private Configured.Builder setCapacity(Configure configure) {
    Locks.Lock lock = tables.locks().named(zone, Name.of(configure.getLock()));
    TaskIndexing.keepOutOfRuns(tables, lock);
    lock.setCapacity(configure.getCapacity());
    return Configured.newBuilder()
        .setLock(configure.getLock())
        .setCapacity(configure.getCapacity());
  }

  private Task heldWith(LoggedHold hold) throws Refusal {
    return heldWith(hold.keyIn(zone, tables.live()), hold.token);
  }

  private Task heldWith(Key key, long token) throws Refusal {
    Task task = tables.live().findHeld(key, token);
    if (task != null) {
      if (lifecycle.catchUp(task, nowMillis) && task.isHeld()) {
        return task;
      }
    } else if (tables.live().find(key) == null && !tables.runs().has(key)) {
      finished(key.secondText()); // A task that is not remembered either is refused as unknown.
    }
    throw Refusal.staleToken();
  }

  private Task heldWith(Completion one) throws Refusal {
    tables.room().make();
    try {
      return heldWith(tables.live().keyOf(zone, one.getTask()), one.getToken());
    } catch (Refusal refusal) {
      throw refusal.about(one.getTask());
    }
  }

  /** Returns the task, or refuses a finished one. */
  private Task unfinished(String id) throws Refusal {
    Task task = tables.find(zone, id);
    if (task == null || !lifecycle.catchUp(task, nowMillis)) {
      TaskInfo info = finished(id);
      throw Refusal.unavailable(
          info.getState(),
          info.hasLock() ? holderOf(tables.locks().named(zone, Name.of(info.getLock()))) : null,
          List.of());
    }
    return task;
  }

  private TaskInfo finished(String id) throws Refusal {
    return tables.finished().require(zone.text(), id, nowMillis, /* needsResult= */ false);
  }

  private Refusal unavailable(Task task) {
    TaskState state = tables.states().of(task);
    if (task.isHeld()) {
      return Refusal.unavailable(state, Name.textOf(task.holder), List.of());
    }
    List<Locks.Lock> full = fullLocksOf(task);
    return Refusal.unavailable(
        state,
        full.stream().map(this::holderOf).filter(Objects::nonNull).findFirst().orElse(null),
        tables.budget().version().isAtLeast(LogVersion.V8)
            ? full.stream().map(lock -> lock.name.text()).toList()
            : List.of());
  }

  private List<Locks.Lock> fullLocksOf(Task task) {
    return tables.locks().allOf(task).stream().filter(Locks.Lock::isFull).toList();
  }

  /** Returns the worker that has held it for the longest. */
  private @Nullable String holderOf(Locks.Lock lock) {
    List<Key> tasks = lock.heldTasks(1);
    return tasks.isEmpty()
        ? null
        : Name.textOf(Linked.row(tables.live().peek(tasks.getFirst()), tasks.getFirst()).holder);
  }
}
