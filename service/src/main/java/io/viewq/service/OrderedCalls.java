package io.viewq.service;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.LogMessage.Kind;
import io.viewq.state.LoggedWrite;
import io.viewq.state.Ordered;
import io.viewq.state.Outcome;
import io.viewq.state.Refusals;
import io.viewq.state.RequestTiming;
import io.viewq.state.StateMachine;
import io.viewq.state.StateReplies;
import io.viewq.state.sessions.OperationVerdict;
import io.viewq.state.tasks.LoggedClaim;
import io.viewq.state.tasks.StoredResult;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gets this replica's writes, resolves and openings ordered, and answers them. A call is in one
 * place at a time: queued, fetching, in flight, deferred, held behind a deferred one, parked,
 * expiring, or behind a barrier. What this class sees of the state only steers calls; an operation
 * is decided nowhere but at its delivery.
 */
final class OrderedCalls {
  /** What the {@link Service} also uses for reads, timers and the directory's news. */
  record Shared(
      SentMessages sentMessages,
      DiskGate disk,
      TimerSender timerSender,
      FetchingCalls fetching,
      BarrierReads reads,
      LocalAnswers answers,
      AnswerSizes answerSizes,
      RefusedHolders refusedHolders) {}

  /** A queued call with less time left is refused: sent, it might end with an unknown outcome. */
  private static final long LEAST_ALLOWANCE_MILLIS = 1_000;

  /** Once so much has been looked up for one entry, the rest is answered in turns, like reads. */
  private static final long LOOKUP_BYTES_PER_ENTRY = 1 << 20;

  /** Where entries take this long to be delivered, a write's copy may well time out. */
  private static final long SLOW_ORDER_MILLIS = 2_000;

  private final Clock clock;
  private final ServingState standing;
  private final StateMachine state;
  private final Waiters waiters;
  private final AnswerSizes answerSizes;
  private final LargeCalls largeCalls;
  private final InFlightShare inFlightShare;
  private final SentMessages sentMessages;
  private final FetchingCalls fetching;
  private final Consumer<Call> sendFetched = this::sendFetched;
  private final BarrierReads reads;
  private final LocalAnswers answers;
  private final TimerSender timerSender;

  private final DiskGate disk;
  private final RefusedHolders refusedHolders;
  private final Runnable wake;

  /** Calls whose fate a snapshot has hidden, while their copies may yet be ordered. */
  private final Queue<Call> expiring = new ArrayDeque<>();

  private final FairQueue queue = new FairQueue();
  private final DeferredCalls deferred;
  private final Pipelines pipelines;
  private final Consumer<Call> sendAgain = this::sendAgain;
  private final Consumer<Call> lose = this::lose;
  private final ToLongBiFunction<String, String> claimable;
  private final Consumer<Call> enqueue = this::enqueue;

  private boolean isOrderSlow;
  private boolean hasMessageChangedTasks;
  private long eventsEnd;
  private long lookupBytes;
  private long entryBeganMillis;

  /** As of the start of the present pass or entry, or of the end of its last slow step. */
  private long nowMillis;

  private long resumedMillis = Long.MIN_VALUE;

  OrderedCalls(
      StateMachine state,
      Waiters waiters,
      ServingState standing,
      RequestMemory memory,
      Shared shared,
      Clock clock,
      Runnable wake) {
    this.clock = clock;
    this.wake = wake;
    this.standing = standing;
    this.waiters = waiters;
    this.state = state;
    this.claimable = state::claimableAfterRecalls;

    this.sentMessages = shared.sentMessages();
    this.pipelines = new Pipelines(sentMessages::openToCopies);
    this.disk = shared.disk();
    this.timerSender = shared.timerSender();
    this.fetching = shared.fetching();
    this.reads = shared.reads();
    this.answers = shared.answers();
    this.answerSizes = shared.answerSizes();
    this.refusedHolders = shared.refusedHolders();

    this.largeCalls = new LargeCalls(state.zones(), answerSizes, memory, this::mayLeave, wake);
    this.inFlightShare = new InFlightShare(memory.busyReplicas);
    this.deferred = new DeferredCalls(call -> state.forecasts().mayAwaitJob(call.request()));
  }

  void add(Call call) {
    if ((queue.isEmpty() ? maySend() : mayPass(call))
        && (disk.hasRoomInFlight() || disk.isSlight(call.request()))) {
      send(call);
    } else {
      queue.add(call, nowMillis);
    }
  }

  /** Returns the lane of the request's session, if that has calls queued. */
  @Nullable SessionQueue laneOf(Call call) {
    SessionQueue lane = largeCalls.laneOf(call);
    return lane != null ? lane : queue.laneOf(call);
  }

  /** See {@link FairQueue#hasOthersLike}. */
  boolean hasOthersLike(Call call) {
    return queue.hasOthersLike(call) || largeCalls.hasOthersLike(call);
  }

  /**
   * Returns the time that a call must have left to be sent, which is more while flights are long.
   */
  long flightAllowanceMillis() {
    return Math.clamp(sentMessages.delayMillis(), LEAST_ALLOWANCE_MILLIS, FlightLimit.LATE_MILLIS);
  }

  /** Whether any calls can go on only at a tick, even if none is due. */
  boolean hasStalled() {
    return pipelines.hasStalled() || !expiring.isEmpty();
  }

  void beforeAdvancingTo(Checkpoint next) {
    lookupBytes = 0;
    entryBeganMillis = clock.monotonicMillis();
    nowMillis = entryBeganMillis;
    timerSender.beforeAdvancingTo(next, nowMillis);
    long lagMillis = standing.groupMillisAt(entryBeganMillis) - next.timeMillis();
    isOrderSlow = lagMillis > SLOW_ORDER_MILLIS;
  }

  /** Takes whether any of the entry's operations was deferred, and whether it ran timers. */
  void endEntry(boolean hasDeferred, boolean hasTimer) {
    if (hasTimer) {
      timerSender.noteEntry(entryBeganMillis, clock.monotonicMillis());
      deferred.noteTimer();
    }
    if (hasDeferred) {
      deferred.noteEntry(entryBeganMillis, clock.monotonicMillis());
    }
  }

  /** Takes note of any sender's message, which has just been applied. */
  void observe(Ordered message, Outcome outcome, int messageBytes) {
    answerSizes.delivered(message, messageBytes);
    hasMessageChangedTasks = state.eventsEnd() != eventsEnd;
    eventsEnd = state.eventsEnd();
  }

  /** Takes note of another replica's message, which has just been applied. */
  void deliveredFromOther(Ordered message, Outcome outcome) {
    if (message instanceof LoggedWrite probe
        && probe.isProbe()
        && probe.command() instanceof LoggedClaim claim) {
      waiters.noteOthersProbe(
          probe, claim, /* foundNothing= */ Outcome.NONE.equals(outcome), nowMillis);
    }
  }

  /** Answers those who wait for one of this process's messages, which has just been applied. */
  void delivered(long tag, Outcome outcome) {
    if (outcome instanceof Outcome.RequeuesUsedUp) {
      timerSender.noteRequeuesUsedUp();
    }
    Call sender = sentMessages.land(tag, nowMillis);
    if (sender == null) {
      return;
    }
    List<Call> duplicates = SentMessages.takeDuplicates(sender);
    land(sender);
    for (int i = 0; i < duplicates.size(); i++) {
      land(duplicates.get(i));
    }
    byte[] result = outcome.stored();
    if (result != null) {
      answerSizes.answered(sender.request(), result);
      sender.finishStored(result);
      if (!duplicates.isEmpty()) {
        answerDuplicates(duplicates, StoredResult.decode(result));
      }
    } else if (putsOff(sender, outcome, /* isSender= */ true)) {
      duplicates.forEach(call -> putsOff(call, outcome, /* isSender= */ false));
    } else {
      answer(sender, duplicates, outcome);
    }
  }

  private void land(Call call) {
    call.markDelivered();
    largeCalls.delivered(call, nowMillis);
    pipelines.land(call);
  }

  /** Returns whether the outcome leaves the call to be answered later, and has seen to that. */
  private boolean putsOff(Call call, Outcome outcome, boolean isSender) {
    if (outcome instanceof Outcome.Deferred) {
      waiters.leave(call); // Other claims may have the task that woke this one.
      pipelines.defer(call);
      deferred.add(call, hasMessageChangedTasks, nowMillis);
    } else if (outcome instanceof Outcome.Running running) {
      waiters.results.add(call, running, /* isRetry= */ !isSender || !running.isFirst());
    } else if (outcome instanceof Outcome.Expired) {
      renew(call);
    } else if (outcome instanceof Outcome.Lookup lookup && lookupBytes >= LOOKUP_BYTES_PER_ENTRY) {
      waiters.leave(call);
      answers.answerLater(call, lookup.answer());
    } else {
      return false;
    }
    return true;
  }

  /**
   * Such a reply can take megabytes to build, and one delivery can call for thousands. So none is
   * built for a caller that has left, whose time is up, or to whom it could not be sent.
   */
  private void answer(Call sender, List<Call> duplicates, Outcome outcome) {
    if (sender.isOverdue(nowMillis) || answers.lacksRoomForAnswer(sender)) {
      sender.answerUndecided();
    }
    Reply reply = duplicates.isEmpty() && sender.isAbandoned() ? null : outcome.reply();
    if (reply == null) {
      waitOn(sender);
      duplicates.forEach(this::waitOn);
      return;
    }
    lookupBytes += outcome instanceof Outcome.Lookup ? reply.getSerializedSize() : 0;
    answerSizes.answered(sender.request(), reply);
    sender.finish(reply);
    answerDuplicates(duplicates, reply);
    nowMillis = clock.monotonicMillis();
  }

  /** Gives back the turns that a call has taken, when it ends. */
  void release(Call call) {
    largeCalls.end(call);
    waiters.leave(call);
  }

  /** A view change delays requests, and must not get them refused or held back afterwards. */
  void viewChanged() {
    resumedMillis = clock.monotonicMillis();
    sentMessages.resume();
    waiters.others().forgetAll(); // Their nodes may be gone.
  }

  void snapshotInstalled() {
    timerSender.snapshotInstalled();
    sentMessages.loseAll(this::awaitExpiry);
    waiters.results.sendAgainIf(_ -> true);
    waiters.others().forgetAll();
  }

  /** Nothing more will be delivered, so what is in flight must give back its share of the node. */
  void depart() {
    sentMessages.loseAll(this::lose);
    inFlightShare.setClaimed(false);
    largeCalls.close();
    waiters.others().close();
    disk.setReserved(0);
  }

  /**
   * Refuses the calls that can no longer be sent in time, or all if the replica is out of service.
   */
  void expireUnsent(long nowMillis, boolean out) {
    Call.giveUpIn(
        expiring,
        call -> call,
        call ->
            call.isOverdue(nowMillis) || !call.hasLiveCopy(nowMillis) || standing.hasDeparted());
    long landingMillis = nowMillis + flightAllowanceMillis();
    Predicate<Call> isTooLate = call -> out || call.isOverdue(landingMillis);
    Consumer<Call> refuse = standing.isServing() ? OrderedCalls::shed : lose;
    queue.removeIf(isTooLate, refuse);
    fetching.removeIf(isTooLate, refuse);
    largeCalls.removeIf(isTooLate, refuse);
    pipelines.sweep(isTooLate, refuse, enqueue);
  }

  void releaseDeferred(long nowMillis) {
    deferred.releaseIfRested(nowMillis, sendAgain);
  }

  void giveUp(Predicate<Call> hopeless) {
    deferred.removeIf(hopeless, lose);
    waiters.results.giveUp(hopeless);
    sentMessages.forEachCall(
        call -> {
          if (hopeless.test(call)) {
            // While it may still be applied, a further large call would only queue behind it.
            if (!standing.isServing() || !call.hasLiveCopy(nowMillis)) {
              largeCalls.end(call);
            }
            call.answerUndecided();
          }
        });
  }

  void beginPass(long nowMillis) {
    this.nowMillis = nowMillis;
    // What is stuck in a group without a quorum must not shut out the groups that can serve.
    disk.setReserved(standing.isServing() ? sentMessages.diskBytes() : 0);
    largeCalls.endPauses(nowMillis);
  }

  /** Sends those that have waited, ahead of any that are added in this pass. */
  void sendWaiting() {
    releaseDeferred(nowMillis);
    // Parked claims go first, as they have waited longer than any that is pending.
    if (waiters.hasPromisingQueues()) {
      waiters.wake(claimable, enqueue, nowMillis);
    }
    sendQueued();
  }

  void sendAdded() {
    sendQueued();
    sendLarge();
    sendQueued(); // Those that were held behind the large ones.
  }

  void endPass() {
    largeCalls.endIdleTurn(standing.isServing());
    inFlightShare.setClaimed(!sentMessages.isEmpty());
  }

  private void sendQueued() {
    while (!queue.isEmpty() && maySend() && disk.hasRoomInFlight()) {
      send(queue.remove(nowMillis, resumedMillis));
    }
  }

  /**
   * Stops after a batch. Checking its ids takes milliseconds, and nothing that was multicast leaves
   * the node until the host gets its thread back.
   */
  private void sendLarge() {
    for (Call call; (call = largeCalls.poll(nowMillis, resumedMillis)) != null; ) {
      sendNow(call);
      nowMillis = clock.monotonicMillis();
      if (call.isBatch()) {
        wake.run();
        return;
      }
    }
  }

  /**
   * Each queued session widens the window by one. So devices, which limit themselves, wait about
   * one more round trip at most, even if a delay that they did not cause has closed it.
   */
  private boolean maySend() {
    return sentMessages.hasRoom(queue.sessions() + inFlightShare.work())
        && isWithinLimit(/* ofBulky= */ false);
  }

  private boolean mayLeave(Call large) {
    return !large.isBulky() || isWithinLimit(/* ofBulky= */ true);
  }

  private boolean isWithinLimit(boolean ofBulky) {
    return sentMessages.isWithinLimit(ofBulky, fetching.weight(ofBulky), nowMillis);
  }

  /** Spares a claim of one task the wait for a claim of hundreds to land. */
  private boolean mayPass(Call call) {
    return sentMessages.letsPass(call)
        && queue.laneOf(call) == null
        && isWithinLimit(/* ofBulky= */ false);
  }

  private void send(Call call) {
    if (largeCalls.offer(call, nowMillis)) {
      sendNow(call);
    }
  }

  private void sendNow(Call call) {
    fetching.add(call, sendFetched);
  }

  private void sendFetched(Call call) {
    if (pipelines.hold(call)) {
      largeCalls.end(call);
      return;
    }
    if (!multicastOrDivert(call)) {
      largeCalls.end(call);
    }
    disk.setReserved(sentMessages.diskBytes());
    pipelines.releaseAfter(call, enqueue);
  }

  /** Returns whether the call is now in flight. */
  private boolean multicastOrDivert(Call call) {
    ValidRequest request = call.request();
    Reply foreign = state.zones().refusalFor(call.zone());
    if (foreign != null) {
      // What is left of the zone here must steer no call, least of all into a wait.
      call.finish(foreign);
    } else if (request.kind() == Request.KindCase.OPEN_SESSION && call.isAbandoned()) {
      call.end(); // Nobody would learn of the session, and it might end one in use.
    } else if (isSlowToOrder(call) && state.forecasts().isDecided(request, groupMillis())) {
      // A copy that was ordered would time out just as the first did, without end.
      waiters.leave(call);
      answers.answerLater(call, () -> state.forecasts().decisionOn(request, freshGroupMillis()));
    } else if (call.isLargeWrite() && state.forecasts().lacksSession(request, groupMillis())) {
      pipelines.defer(call);
      reads.add(call, () -> refuseOrSendAgain(call));
    } else if (answers.lacksRoomForAnswer(call)
        || (call.isLargeWrite() && sentMessages.hasLeftWithout(call, nowMillis))) {
      shed(call);
    } else if (!disk.admit(call)) {
      refuseForDisk(call);
    } else if (request.isWaitingClaim()) {
      return routeWaitingClaim(call);
    } else {
      multicast(Kind.REQUEST, call);
      return true;
    }
    return false;
  }

  private void refuseForDisk(Call call) {
    if (call.request().isHolders() && !call.wasMulticast()) {
      call.withdraw();
      refusedHolders.refuse(call);
    } else {
      call.refuse(call.isEnqueue() ? Refusals.DISK_FULL : Refusals.DISK_RESERVE_USED);
    }
  }

  /** Behind a barrier, a session that is still unknown is not merely new. */
  private @Nullable Reply refuseOrSendAgain(Call call) {
    if (state.forecasts().lacksSession(call.request(), freshGroupMillis())) {
      return Refusals.of(OperationVerdict.Barred.SESSION_EXPIRED);
    }
    enqueue(call);
    return null;
  }

  /** Whether slow links or slow disks may hold it up for seconds. */
  private boolean isSlowToOrder(Call call) {
    return call.isLargeWrite() || isOrderSlow;
  }

  private void multicast(Kind kind, Call call) {
    call.loggedAskedMillis = elapsedAt(call.askedMillis());
    sentMessages.send(
        kind,
        call,
        new RequestTiming(
            call.loggedAskedMillis,
            elapsedAt(call.expiryMillis(nowMillis)),
            pipelines.send(call),
            timerSender.wallOffsetIfNeeded()),
        nowMillis);
  }

  /**
   * A replica that lags may park a claim that it should not, but then the deliveries that it lacks
   * end the wait. A claim that looks finished or invalid gets its answer from the order.
   */
  private boolean routeWaitingClaim(Call call) {
    boolean mayWait = nowMillis < call.waitEndMillis();
    boolean mayPark = mayWait && (call.wasMulticast() || !waiters.isContested(call));
    if (call.isAbandoned()
        || (mayPark && state.forecasts().wouldFindNothing(call.request(), groupMillis()))) {
      if (!call.wasMulticast()) {
        call.loggedAskedMillis = elapsedAt(call.askedMillis());
      }
      waitOn(call);
      return false;
    }
    multicast(mayWait ? Kind.PROBE : Kind.REQUEST, call);
    return true;
  }

  private void waitOn(Call call) {
    if (call.isAbandoned()) {
      call.end();
    } else {
      waiters.park(call);
    }
  }

  private void sendAgain(Call call) {
    if (call.isAbandoned()) {
      call.end();
    } else {
      enqueue(call);
    }
  }

  private void enqueue(Call call) {
    queue.add(call, clock.monotonicMillis());
  }

  /** A call can outlast its copy if it is a claim that waits, or if group time has leapt. */
  private void renew(Call call) {
    if (call.expiryMillis(nowMillis) > nowMillis) {
      waiters.leave(call);
      pipelines.defer(call);
      sendAgain(call);
    } else {
      lose(call);
    }
  }

  /**
   * A duplicate may have arrived long after the message that it shared was ordered. Without a
   * barrier, a lagging replica would leave out of {@code revoked} tasks that had gone by then.
   */
  private void answerDuplicates(List<Call> duplicates, Reply reply) {
    boolean isResult = reply.getPosition() != 0;
    for (Call call : duplicates) {
      Write write = call.request().request().getWrite();
      if (StateReplies.holdsShownBy(write, reply).isEmpty()) {
        call.finish(
            isResult ? state.replies().replay(call.zone(), call.session(), write, reply) : reply);
      } else {
        waiters.leave(call);
        reads.add(call, () -> state.replies().replay(call.zone(), call.session(), write, reply));
      }
    }
  }

  void lose(Call call) {
    pipelines.land(call);
    call.giveUp();
  }

  private void awaitExpiry(Call call) {
    pipelines.land(call);
    release(call);
    expiring.add(call);
  }

  /** Ends a call for which a serving replica found no room in time. */
  private static void shed(Call call) {
    call.refuse(Refusals.OVERLOADED);
  }

  /** Turns a time of this node's monotonic clock into the group's elapsed time. */
  private long elapsedAt(long millis) {
    return Math.max(0, state.elapsedAt(groupMillis()) + (millis - nowMillis));
  }

  private long groupMillis() {
    return timerSender.groupMillisAt(nowMillis);
  }

  private long freshGroupMillis() {
    return timerSender.groupMillisAt(clock.monotonicMillis());
  }
}
