package io.viewq.service;

import io.viewq.group.Clock;
import io.viewq.group.Group;
import io.viewq.group.View;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.rows.DiskRoom;
import io.viewq.state.LoggedWrite;
import io.viewq.state.Ordered;
import io.viewq.state.Outcome;
import io.viewq.state.Refusals;
import io.viewq.state.StateMachine;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits this replica's own requests, keeps them while it cannot serve, and then passes each to the
 * {@link LocalAnswers} or the {@link OrderedCalls}. It sets the order of their work in each pass.
 */
final class Service {
  /** While there is no room to wait, how often to look for claims whose callers have left. */
  private static final long PURGE_INTERVAL_MILLIS = 1_000;

  /** A write that may have waited so long would expire before it could be ordered. */
  private static final long STALE_MILLIS = 3_000;

  /** A claim whose wait ended longer ago stays here, since elsewhere its time would begin again. */
  private static final long PASSING_MILLIS = 300;

  private static final long DIRECTORY_WAIT_MILLIS = 2_000;

  private final Clock clock;
  private final ServingState standing;
  private final StateMachine state;
  private final Waiters waiters;
  private final Admission admission;
  private final SentMessages sentMessages;
  private final FetchingCalls fetching;
  private final BarrierReads reads;
  private final TimerSender timerSender;
  private final DiskGate disk;
  private final RefusedHolders refusedHolders;
  private final LocalAnswers answers;
  private final OrderedCalls ordered;
  private final DirectoryFollower directory;

  /** Calls on their way in, in order of arrival. They stay here while the replica cannot serve. */
  private final Queue<Call> pending = new ArrayDeque<>();

  /** The call that is between two queues, where a throw would leave it unanswered. */
  private @Nullable Call routed;

  private boolean diskLow;
  private boolean logCrowded;
  private long nextPurgeMillis = Long.MIN_VALUE;

  Service(
      StateMachine state,
      Waiters waiters,
      ServingState standing,
      RequestMemory memory,
      Group group,
      Clock clock,
      Runnable wake) {

    this.clock = clock;
    this.standing = standing;
    this.waiters = waiters;
    this.state = state;
    this.disk = new DiskGate(state);
    this.sentMessages = new SentMessages(state, group, disk, clock, this::lose);
    this.directory = new DirectoryFollower(state, standing, sentMessages);
    this.timerSender =
        new TimerSender(
            state, standing, sentMessages, disk, directory, memory.backgroundTime, clock);
    this.fetching = new FetchingCalls(state, wake);
    this.reads = new BarrierReads(group, state.zones(), clock);
    this.refusedHolders = new RefusedHolders(state, sentMessages, reads, disk, this::groupMillis);
    AnswerSizes sizes = new AnswerSizes(state);
    this.answers =
        new LocalAnswers(state, reads, waiters.readers, sizes, fetching, clock, this::groupMillis);
    var shared =
        new OrderedCalls.Shared(
            sentMessages, disk, timerSender, fetching, reads, answers, sizes, refusedHolders);
    this.ordered = new OrderedCalls(state, waiters, standing, memory, shared, clock, wake);
    this.admission = new Admission(memory, ordered::release);
  }

  DirectoryFollower directory() {
    return directory;
  }

  OrderedCalls ordered() {
    return ordered;
  }

  void setDiskLow(boolean diskLow) {
    this.diskLow = diskLow;
    disk.setNeedsLowDisk(diskLow);
  }

  void setDiskRoom(DiskRoom room) {
    disk.setRoom(room);
  }

  void setRequeueLag(Supplier<Lag> lag) {
    timerSender.setRequeueLag(lag);
  }

  /** See {@link TimerSender#clockNewsAt}. */
  Optional<byte[]> clockNewsAt(long timeMillis, long elapsedMillis) {
    return timerSender.clockNewsAt(timeMillis, elapsedMillis);
  }

  /** See {@link DiskGate#needsWriteBack}. */
  boolean needsWriteBackForDisk() {
    return disk.needsWriteBack();
  }

  void setLogCrowded(boolean logCrowded) {
    this.logCrowded = logCrowded;
  }

  void submit(Call call, long nowMillis) {
    if (!call.take()) {
      return;
    }
    Reply refusal = refusalOf(call, nowMillis);
    if (refusal == null) {
      admission.admit(call);
      pending.add(call);
    } else {
      call.finish(refusal);
    }
  }

  private @Nullable Reply refusalOf(Call call, long nowMillis) {
    Reply foreign = state.zones().refusalFor(call.zone());
    if (nowMillis - call.offeredMillis() >= STALE_MILLIS) {
      return CallDeadlines.UNSEEN;
    } else if (standing.isOut()) {
      return Refusals.NO_QUORUM;
    } else if (foreign != null) {
      return foreign; // Its session would be unknown here, and be called expired.
    } else if (nowMillis - call.askedMillis() >= STALE_MILLIS && !call.isRead()) {
      return Refusals.STALE;
    } else if (call.request().kind() == Request.KindCase.RESUME
        && !state.level().logVersion().isAtLeast(LogVersion.V8)) {
      return Refusals.NO_QUORUM; // This replica has yet to apply the era's first view.
    } else if (!call.request().level3Field().isEmpty() && !state.level().willSend(LogVersion.V8)) {
      return Refusals.NO_QUORUM; // The node that passed it on has heard of the level sooner.
    } else if (!hasRoomFor(call)) {
      return Refusals.OVERLOADED;
    } else if ((diskLow || logCrowded) && addsTasks(call)) {
      return diskLow ? Refusals.DISK_FULL : Refusals.LOG_CROWDED;
    }
    return null;
  }

  /** Takes note of any sender's message, which has just been applied. */
  void observe(Ordered message, Outcome outcome, int messageBytes) {
    ordered.observe(message, outcome, messageBytes);
    if (message instanceof LoggedWrite write) {
      answers.countWrite(write.zone());
    }
    if (message instanceof Ordered.Zones) {
      zonesChanged();
    } else if (message instanceof Ordered.Resume) {
      waiters.endWaitsIf(call -> call.request().isWrite()); // Each looks at its queues again.
    }
  }

  /** Ends the waits in zones that the group no longer owns, and those across zones. */
  void zonesChanged() {
    Predicate<Call> isForeign = call -> state.zones().excludes(call.zone());
    waiters.endWaitsIf(isForeign.or(call -> call.zone().isEmpty()));
    waiters.results.sendAgainIf(isForeign);
  }

  void barrierPassed(long barrier) {
    reads.barrierPassed(barrier);
  }

  void viewChanged(View view) {
    timerSender.noteOutage(view);
    ordered.viewChanged();
  }

  /** The new state may hold anything, so each parked claim has to look at it afresh. */
  void snapshotInstalled() {
    ordered.snapshotInstalled();
    waiters.endWaitsIf(_ -> true);
  }

  void passWaitsTo(BiConsumer<ValidRequest, Caller> other) {
    long nowMillis = clock.monotonicMillis();
    waiters.endWaitsIf(_ -> true);
    waiters.moveUnparkedTo(pending);
    Predicate<Call> waits =
        call ->
            call.request().isWaitingClaim() && nowMillis < call.waitEndMillis() + PASSING_MILLIS;
    List<Call> calls = pending.stream().filter(waits).toList();
    pending.removeIf(waits);
    calls.forEach(call -> call.passTo(other, nowMillis));
  }

  void depart() {
    standing.depart();
    ordered.depart();
    if (routed != null) {
      routed.giveUp();
    }
    tick();
    admission.publish();
  }

  private void expireCalls() {
    long nowMillis = clock.monotonicMillis();
    waiters.expire(nowMillis);
    boolean out = standing.isOut();
    if (out) {
      waiters.endWaitsIf(_ -> true);
    }
    waiters.moveUnparkedTo(pending);

    ordered.releaseDeferred(out ? Long.MAX_VALUE : nowMillis);
    if (out
        || ordered.hasStalled()
        || admission.mayHaveAnyDueBy(nowMillis + ordered.flightAllowanceMillis())) {
      // A caller that is told to go on must not have its copy take effect behind its next request.
      giveUp(call -> call.isOverdue(nowMillis) || (out && !call.hasLiveCopy(nowMillis)));
      ordered.expireUnsent(nowMillis, out);
    }
    if (!admission.hasRoomToWait() && nowMillis >= nextPurgeMillis) {
      nextPurgeMillis = nowMillis + PURGE_INTERVAL_MILLIS;
      waiters.endWaitsIf(Call::isAbandoned);
    }
  }

  void tick() {
    if (hasCalls()) {
      expireCalls();
    }
    timerSender.sendIfDueBy(standing.groupMillis());
    directory.tick();
    waiters.others().expire(clock.monotonicMillis());
  }

  void drain() {
    if (!standing.isRestoring()) {
      waiters.readers.wake();
      refusedHolders.answerThoseNoticed();
      reads.answerPassed();
    }
    long nowMillis = clock.monotonicMillis();
    ordered.beginPass(nowMillis);
    if (standing.isServing()) {
      directory.publishUnconfirmed();
      timerSender.publishDating();
      fetching.passOnFetched();
      ordered.sendWaiting();
      waiters.moveUnparkedTo(pending);
      routePending(nowMillis);
      ordered.sendAdded();
      reads.requestBarrier();
      // One timer message does bounded work, so a backlog takes many, which must not wait for
      // ticks.
      timerSender.sendIfDueBy(state.checkpoint().timeMillis());
    }
    ordered.endPass();
    admission.publish();
  }

  boolean hasCalls() {
    return !admission.isEmpty() || ordered.hasStalled();
  }

  /** Whether {@link #drain} has left reads for its next call. */
  boolean hasReadsToAnswer() {
    return !standing.isRestoring() && reads.hasPassed();
  }

  /** A sender that has calls queued leaves the last of the memory to those that have none. */
  private boolean hasRoomFor(Call call) {
    SessionQueue lane = ordered.laneOf(call);
    if (lane != null) {
      return !lane.isFull() && admission.hasRoomToSpareFor(call);
    }
    return ordered.hasOthersLike(call)
        ? admission.hasRoomToSpareFor(call)
        : admission.hasRoomFor(call);
  }

  /** A group needs only a moment to hear from the directory, unless that is down. */
  private void routePending(long nowMillis) {
    if (!pending.isEmpty() && state.level().isBehind()) {
      // No request may get the rules of a lower level than the cluster's, as it would in a new
      // group.
      state.level().sendIfBehind(sentMessages::sendLevel);
      return;
    }
    for (int left = pending.size(); left > 0; left--) {
      Call call = pending.remove();
      Reply doubt = directory.doubtAbout(call.request());
      if (doubt == null) {
        route(call);
      } else if (nowMillis - call.askedMillis() < DIRECTORY_WAIT_MILLIS) {
        pending.add(call);
      } else {
        call.refuse(doubt);
      }
    }
  }

  private void route(Call call) {
    routed = call;
    if (call.isRead()) {
      answers.beginRead(call);
    } else {
      ordered.add(call);
    }
    routed = null;
  }

  private void lose(Call call) {
    ordered.lose(call);
  }

  private void giveUp(Predicate<Call> hopeless) {
    Call.giveUpIn(pending, call -> call, hopeless);
    reads.giveUp(hopeless);
    refusedHolders.giveUp(hopeless);
    ordered.giveUp(hopeless);
  }

  /** A full disk must not keep the result of a finished enqueue from its retry. */
  private boolean addsTasks(Call call) {
    return call.isEnqueue()
        && (standing.isRestoring() || !state.forecasts().storesNothing(call.request()));
  }

  private long groupMillis() {
    return timerSender.groupMillisAt(clock.monotonicMillis());
  }
}
