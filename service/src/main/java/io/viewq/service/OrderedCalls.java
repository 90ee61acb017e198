package io.viewq.service;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.service.holders.HolderCommands;
import io.viewq.state.LogMessage.Kind;
import io.viewq.state.Ordered;
import io.viewq.state.Outcome;
import io.viewq.state.Refusals;
import io.viewq.state.RequestTiming;
import io.viewq.state.StateMachine;
import io.viewq.state.StateReplies;
import io.viewq.state.sessions.OperationVerdict;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
  private static final long FLIGHT_ALLOWANCE_MILLIS = 1_000;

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
  private final Pipelines pipelines = new Pipelines();
  private final Consumer<Call> sendAgain = this::sendAgain;
  private final Consumer<Call> lose = this::lose;
  private final Consumer<Call> waitOn = this::waitOn;

  private boolean isOrderSlow;
  private boolean hasMessageChangedTasks;
  private long eventsEnd;
  private long lookupBytes;
  private long entryBeganMillis;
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

    this.sentMessages = shared.sentMessages();
    this.disk = shared.disk();
    this.timerSender = shared.timerSender();
    this.fetching = shared.fetching();
    this.reads = shared.reads();
    this.answers = shared.answers();
    this.answerSizes = shared.answerSizes();
    this.refusedHolders = shared.refusedHolders();

    this.largeCalls = new LargeCalls(state.zones(), answerSizes, memory, wake);
    this.inFlightShare = new InFlightShare(memory.busyReplicas);
    this.deferred = new DeferredCalls(call -> state.forecasts().mayAwaitJob(call.request()));
  }

  void add(Call call, long nowMillis) {
    if ((queue.isEmpty() ? maySend() : mayPass(call))
        && (disk.hasRoomInFlight() || disk.isSlight(call.request()))) {
      send(call, nowMillis);
    } else {
      queue.add(call, nowMillis);
    }
  }

  /** Returns the lane of the request's session, if that has calls queued. */
  @Nullable SessionQueue laneOf(Request request) {
    SessionQueue lane = largeCalls.laneOf(request);
    return lane != null ? lane : queue.laneOf(request);
  }

  boolean hasStalled() {
    return pipelines.hasStalled();
  }

  void beforeAdvancingTo(Checkpoint next) {
    timerSender.beforeAdvancingTo(next);
    lookupBytes = 0;
    entryBeganMillis = clock.monotonicMillis();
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

  /** Answers those who wait for one of this process's messages, which has just been applied. */
  void delivered(long tag, Outcome outcome) {
    if (outcome instanceof Outcome.RequeuesUsedUp) {
      timerSender.noteRequeuesUsedUp();
    }
    long nowMillis = clock.monotonicMillis();
    List<Call> calls = sentMessages.land(tag, nowMillis);
    if (calls.isEmpty()) {
      return;
    }
    for (Call call : calls) {
      call.markDelivered();
      largeCalls.delivered(call, nowMillis);
      pipelines.land(call);
    }
    if (outcome instanceof Outcome.Deferred) {
      calls.forEach(waiters::leave); // Other claims may have the task that woke one of these.
      calls.forEach(pipelines::defer);
      calls.forEach(call -> deferred.add(call, hasMessageChangedTasks, nowMillis));
      return;
    }
    if (outcome instanceof Outcome.Running running) {
      for (int i = 0; i < calls.size(); i++) {
        waiters.results.add(calls.get(i), running, /* isRetry= */ i > 0 || !running.isFirst());
      }
      return;
    }
    if (outcome instanceof Outcome.Expired) {
      calls.forEach(this::renew);
      return;
    }
    if (outcome instanceof Outcome.Lookup lookup && lookupBytes >= LOOKUP_BYTES_PER_ENTRY) {
      calls.forEach(waiters::leave);
      calls.forEach(call -> answers.answerLater(call, lookup.answer()));
      return;
    }
    // A reply can take megabytes to build, and one delivery can call for thousands. So none is
    // built for a caller that has left, whose time is up, or to whom it could not be sent.
    Call first = calls.getFirst();
    if (first.isOverdue(nowMillis) || answers.lacksRoomForAnswer(first)) {
      first.answerUndecided();
    }
    Reply reply = calls.size() == 1 && first.isAbandoned() ? null : outcome.reply();
    if (reply == null) {
      calls.forEach(waitOn);
      return;
    }
    lookupBytes += outcome instanceof Outcome.Lookup ? reply.getSerializedSize() : 0;
    answerSizes.answered(first.request(), reply);
    calls.forEach(waiters::leave);
    first.finish(reply);
    for (int i = 1; i < calls.size(); i++) {
      answerDuplicate(calls.get(i), reply);
    }
  }

  /** A view change delays requests, and must not get them refused or held back afterwards. */
  void viewChanged() {
    resumedMillis = clock.monotonicMillis();
    sentMessages.resume();
  }

  void snapshotInstalled() {
    sentMessages.loseAll(this::awaitExpiry);
    waiters.results.sendAgainIf(_ -> true);
  }

  /** Nothing more will be delivered, so what is in flight must give back its share of the node. */
  void depart() {
    sentMessages.loseAll(this::lose);
    inFlightShare.setClaimed(false);
    largeCalls.close();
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
    Predicate<Call> isTooLate = call -> out || call.isOverdue(nowMillis + FLIGHT_ALLOWANCE_MILLIS);
    Consumer<Call> refuse = standing.isServing() ? this::shed : lose;
    queue.removeIf(isTooLate, refuse);
    fetching.removeIf(isTooLate, refuse);
    largeCalls.removeIf(isTooLate, refuse);
    pipelines.sweep(isTooLate, refuse, this::enqueue);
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
            largeCalls.end(call);
            call.answerUndecided();
          }
        });
  }

  void beginPass(long nowMillis) {
    // What is stuck in a group without a quorum must not shut out the groups that can serve.
    disk.setReserved(standing.isServing() ? sentMessages.diskBytes() : 0);
    largeCalls.endPauses(nowMillis);
  }

  /** Sends those that have waited, ahead of any that are added in this pass. */
  void sendWaiting(long nowMillis) {
    releaseDeferred(nowMillis);
    // Parked claims go first, as they have waited longer than any that is pending.
    if (waiters.hasPromisingQueues()) {
      waiters.wake(state::claimableAfterRecalls, call -> queue.add(call, nowMillis));
    }
    sendQueued(nowMillis);
  }

  void sendAdded(long nowMillis) {
    sendQueued(nowMillis);
    sendLarge(nowMillis);
    sendQueued(nowMillis); // Those that were held behind the large ones.
  }

  void endPass() {
    largeCalls.endIdleTurn(standing.isServing());
    inFlightShare.setClaimed(!sentMessages.isEmpty());
  }

  private void sendQueued(long nowMillis) {
    while (!queue.isEmpty() && maySend() && disk.hasRoomInFlight()) {
      send(queue.remove(nowMillis, resumedMillis), nowMillis);
    }
  }

  /**
   * Stops after a batch. Checking its ids takes milliseconds, and nothing that was multicast leaves
   * the node until the host gets its thread back.
   */
  private void sendLarge(long nowMillis) {
    for (Call call; (call = largeCalls.poll(nowMillis, resumedMillis)) != null; ) {
      sendNow(call);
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
    return sentMessages.hasRoom(queue.sessions() + inFlightShare.work());
  }

  /** Spares a claim of one task the wait for a claim of hundreds to land. */
  private boolean mayPass(Call call) {
    return sentMessages.letsPass(call) && queue.laneOf(call.request()) == null;
  }

  private void send(Call call, long nowMillis) {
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
    Reply foreign = state.zones().refusalFor(call.zone());
    if (foreign != null) {
      // What is left of the zone here must steer no call, least of all into a wait.
      largeCalls.end(call);
      waiters.leave(call);
      call.finish(foreign);
    } else if (call.request().hasOpenSession() && call.isAbandoned()) {
      endIfAbandoned(call); // Nobody would learn of the session, and it might end one in use.
    } else if (isSlowToOrder(call) && state.forecasts().isDecided(call.valid(), groupMillis())) {
      // A copy that was ordered would time out just as the first did, without end.
      largeCalls.end(call);
      waiters.leave(call);
      answers.answerLater(call, () -> state.forecasts().decisionOn(call.valid(), groupMillis()));
    } else if (call.isLargeWrite()
        && state.forecasts().lacksSession(call.request(), groupMillis())) {
      largeCalls.end(call);
      pipelines.defer(call);
      reads.add(call, () -> refuseOrSendAgain(call));

    } else if (answers.lacksRoomForAnswer(call)
        || (call.isLargeWrite() && sentMessages.hasLeftWithout(call))) {
      shed(call);
    } else if (!disk.admit(call.request())) {
      refuseForDisk(call);
    } else if (Call.isWaitingClaim(call.request())) {
      routeWaitingClaim(call);
    } else {
      multicast(Kind.REQUEST, call);
    }
    disk.setReserved(sentMessages.diskBytes());
    pipelines.releaseAfter(call, this::enqueue);
  }

  private void refuseForDisk(Call call) {
    if (HolderCommands.isHolders(call.request()) && !call.wasMulticast()) {
      largeCalls.end(call);
      refusedHolders.refuse(call.withdraw());
    } else {
      refuse(call, call.write().hasEnqueue() ? Refusals.DISK_FULL : Refusals.DISK_RESERVE_USED);
    }
  }

  /** Behind a barrier, a session that is still unknown is not merely new. */
  private @Nullable Reply refuseOrSendAgain(Call call) {
    if (state.forecasts().lacksSession(call.request(), groupMillis())) {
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
    long nowMillis = clock.monotonicMillis();
    long offsetMillis = state.elapsedAt(timerSender.groupMillisAt(nowMillis)) - nowMillis;
    long askedMillis = Math.max(0, call.askedMillis() + offsetMillis);
    long expiresMillis = Math.max(0, call.expiryMillis(nowMillis) + offsetMillis);
    sentMessages.send(
        kind,
        call,
        new RequestTiming(
            askedMillis, expiresMillis, pipelines.send(call), timerSender.wallOffsetIfNeeded()),
        nowMillis);
  }

  /**
   * A replica that lags may park a claim that it should not, but then the deliveries that it lacks
   * end the wait. A claim that looks finished or invalid gets its answer from the order.
   */
  private void routeWaitingClaim(Call call) {
    if (endIfAbandoned(call)) {
      return;
    }
    if (clock.monotonicMillis() >= call.waitEndMillis()) {
      multicast(Kind.REQUEST, call);
    } else if (state.forecasts().wouldFindNothing(call.request(), groupMillis())) {
      waitOn(call);
    } else {
      multicast(Kind.PROBE, call);
    }
  }

  private void waitOn(Call call) {
    largeCalls.end(call);
    if (!endIfAbandoned(call)) {
      waiters.park(call);
    }
  }

  private void sendAgain(Call call) {
    if (!endIfAbandoned(call)) {
      enqueue(call);
    }
  }

  private void enqueue(Call call) {
    queue.add(call, clock.monotonicMillis());
  }

  /** A call can outlast its copy if it is a claim that waits, or if group time has leapt. */
  private void renew(Call call) {
    long nowMillis = clock.monotonicMillis();
    if (call.expiryMillis(nowMillis) > nowMillis) {
      waiters.leave(call);
      pipelines.defer(call);
      sendAgain(call);
    } else {
      lose(call);
    }
  }

  private boolean endIfAbandoned(Call call) {
    boolean isAbandoned = call.isAbandoned();
    if (isAbandoned) {
      largeCalls.end(call);
      waiters.leave(call);
      call.end();
    }
    return isAbandoned;
  }

  /**
   * A duplicate may have arrived long after the message that it shared was ordered. Without a
   * barrier, a lagging replica would leave out of {@code revoked} tasks that had gone by then.
   */
  private void answerDuplicate(Call call, Reply reply) {
    boolean isResult = reply.getPosition() != 0;
    Write write = call.write();
    if (StateReplies.holdsShownBy(write, reply).isEmpty()) {
      call.finish(
          isResult ? state.replies().replay(call.zone(), write.getSession(), write, reply) : reply);
    } else {
      reads.add(call, () -> state.replies().replay(call.zone(), write.getSession(), write, reply));
    }
  }

  void lose(Call call) {
    letGo(call);
    call.giveUp();
  }

  private void awaitExpiry(Call call) {
    letGo(call);
    expiring.add(call);
  }

  private void letGo(Call call) {
    pipelines.land(call);
    largeCalls.end(call);
    waiters.leave(call);
  }

  /** Ends a call for which a serving replica found no room in time. */
  private void shed(Call call) {
    refuse(call, Refusals.OVERLOADED);
  }

  void refuse(Call call, Reply refusal) {
    largeCalls.end(call);
    waiters.leave(call);
    call.refuse(refusal);
  }

  private long groupMillis() {
    return timerSender.groupMillisAt(clock.monotonicMillis());
  }
}
