package io.viewq.dispatch;

import io.viewq.dispatch.LogMessage.Kind;
import io.viewq.dispatch.access.RevocationSource;
import io.viewq.dispatch.holders.Intake;
import io.viewq.dispatch.sessions.Verdict;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.dispatch.zones.ZoneSource;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Group;
import io.viewq.group.View;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.GetQueue;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes this replica's own requests from admission to their answers. A call is in one place at a
 * time: pending, queued, fetching, in flight, deferred, held behind a deferred one, parked,
 * expiring, or behind a barrier. What this class sees of the state only steers calls; an operation
 * is decided nowhere but at its delivery.
 */
final class Service {
  /** While there is no room to wait, how often to look for claims whose callers have left. */
  private static final long PURGE_INTERVAL_MILLIS = 1_000;

  /** A queued call with less time left is refused: sent, it might end with an unknown outcome. */
  private static final long FLIGHT_ALLOWANCE_MILLIS = 1_000;

  /** Once so much has been looked up for one entry, the rest is answered in turns, like reads. */
  private static final long LOOKUP_BYTES_PER_ENTRY = 1 << 20;

  /** A write that may have waited so long would expire before it could be ordered. */
  private static final long STALE_MILLIS = 3_000;

  /** Where entries take this long to be delivered, a write's copy may well time out. */
  private static final long SLOW_ORDER_MILLIS = 2_000;

  private static final long DIRECTORY_WAIT_MILLIS = 2_000;

  private final Clock clock;
  private final Standing standing;
  private final StateMachine state;
  private final Waiters waiters;
  private final Admission admission;
  private final AnswerSizes answerSizes;
  private final LargeCalls largeCalls;
  private final Allotment allotment;
  private final Flights flights;
  private final FetchingCalls fetching;
  private final Consumer<Call> sendFetched = this::sendFetched;
  private final Reads reads;
  private final Feeds feeds;
  private final Timekeeper timekeeper;

  private final DiskGate disk;
  private final RefusedHolders refusedHolders;
  private final Runnable wake;

  /** Calls on their way in, in order of arrival. They stay here while the replica cannot serve. */
  private final Queue<Call> pending = new ArrayDeque<>();

  /** Calls whose fate a snapshot has hidden, while their copies may yet be ordered. */
  private final Queue<Call> expiring = new ArrayDeque<>();

  private final FairQueue queue = new FairQueue();
  private final DeferredCalls deferred;
  private final MoveNotices moves;
  private final Pipelines pipelines = new Pipelines();
  private final Consumer<Call> sendAgain = this::sendAgain;
  private final Consumer<Call> lose = this::lose;
  private final Consumer<Call> waitOn = this::waitOn;

  private final ZoneLoads loads = new ZoneLoads();
  private @Nullable RevocationCopier copier;
  private @Nullable ZoneFollower zoneFollower;
  private volatile @Nullable Unconfirmed unconfirmed;
  private boolean diskLow;
  private boolean logCrowded;
  private boolean isOrderSlow;
  private boolean hasMessageChangedTasks;
  private long eventsEnd;
  private long lookupBytes;
  private long entryBeganMillis;
  private long resumedMillis = Long.MIN_VALUE;
  private long nextPurgeMillis = Long.MIN_VALUE;

  Service(
      StateMachine state,
      Waiters waiters,
      Standing standing,
      RequestMemory memory,
      Group group,
      Clock clock,
      Runnable wake) {
    this.admission = new Admission(memory);
    this.answerSizes = new AnswerSizes(state);
    this.largeCalls = new LargeCalls(state.zones(), answerSizes, memory, wake);
    this.allotment = new Allotment(memory.busyReplicas);

    this.disk = new DiskGate(state);
    this.clock = clock;
    this.wake = wake;
    this.standing = standing;
    this.waiters = waiters;
    this.state = state;
    this.flights = new Flights(state, group, disk, clock, this::lose);
    this.timekeeper = new Timekeeper(state, standing, flights, disk, clock);
    this.deferred = new DeferredCalls(call -> state.mayAwaitJob(call.request()));
    this.moves = new MoveNotices(state);
    this.fetching = new FetchingCalls(state, wake);
    this.reads = new Reads(group, state.zones(), clock);
    this.refusedHolders = new RefusedHolders(state, flights, reads, disk, this::groupMillis);
    this.feeds =
        new Feeds(
            reads,
            waiters.readers,
            clock,
            (call, page) -> answerIfRoom(call, () -> state.read(page, groupMillis())));
  }

  void setRevocationSource(RevocationSource source) {
    copier = new RevocationCopier(state, flights, source);
    publishUnconfirmed();
  }

  void setZoneSource(ZoneSource source) {
    zoneFollower = new ZoneFollower(state, flights, source);
  }

  @Nullable Unconfirmed unconfirmed() {
    return unconfirmed;
  }

  private void publishUnconfirmed() {
    if (copier != null && !state.takesTokens()) {
      unconfirmed = Unconfirmed.REVOCATIONS;
    } else if (!knowsItsZones()) {
      unconfirmed = Unconfirmed.ZONES;
    } else if (unconfirmed != null) {
      unconfirmed = null;
    }
  }

  private boolean knowsItsZones() {
    return zoneFollower == null || state.zones().isConfirmedIn(state.era());
  }

  void setDiskLow(boolean diskLow) {
    this.diskLow = diskLow;
  }

  void setDiskRoom(DiskRoom room) {
    disk.setRoom(room);
  }

  void setRequeueLag(LongSupplier lagMillis) {
    timekeeper.setRequeueLag(lagMillis);
  }

  /** See {@link DiskGate#needsWriteBack}. */
  boolean needsWriteBackForDisk() {
    return disk.needsWriteBack();
  }

  void setLogCrowded(boolean logCrowded) {
    this.logCrowded = logCrowded;
  }

  void submit(ValidRequest request, Caller caller) {
    Reply foreign = state.zones().refusalFor(request.request().getZone());
    if (standing.isOut()) {
      caller.reply(Refusals.NO_QUORUM);
    } else if (foreign != null) {
      // Its session would be unknown here, and be called expired.
      caller.reply(foreign);
    } else if (caller.waitedMillis() >= STALE_MILLIS && !Call.isRead(request.request())) {
      caller.reply(Refusals.STALE);
    } else if (state.level().isFirst()
        && !state.level().isBehind()
        && Requests.needsSecondLevel(request.request())) {
      caller.reply(Refusals.LEVEL_UNKNOWN);
    } else if (!hasRoomFor(request.request())) {
      caller.reply(Refusals.OVERLOADED);
    } else if (diskLow && addsTasks(request.request())) {
      caller.reply(Refusals.DISK_FULL);
    } else if (logCrowded && addsTasks(request.request())) {
      caller.reply(Refusals.LOG_CROWDED);
    } else {
      pending.add(new Call(request, caller, admission, clock.monotonicMillis()));
    }
  }

  void beforeAdvancingTo(Checkpoint next) {
    timekeeper.beforeAdvancingTo(next);
    lookupBytes = 0;
    entryBeganMillis = clock.monotonicMillis();
    isOrderSlow = standing.groupMillisAt(entryBeganMillis) - next.timeMillis() > SLOW_ORDER_MILLIS;
  }

  /** Takes whether any of the entry's operations was deferred, and whether it ran timers. */
  void endEntry(boolean hasDeferred, boolean hasTimer) {
    if (hasTimer) {
      timekeeper.noteEntry(entryBeganMillis, clock.monotonicMillis());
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
    if (message instanceof Ordered.Operation write) {
      loads.count(write.zone(), state.checkpoint().timeMillis());
      if (outcome instanceof Outcome.Expired) {
        moves.noteExpired(write);
      }
    }
    if (message instanceof Ordered.Zones) {
      zonesChanged();
    }
  }

  /** Ends the waits in zones that the group no longer owns, and those across zones. */
  void zonesChanged() {
    Predicate<Call> isForeign = call -> state.zones().excludes(call.zone());
    waiters.endWaitsIf(isForeign.or(call -> call.zone().isEmpty()));
    waiters.results.sendAgainIf(isForeign);
  }

  /** Answers those who wait for one of this process's messages, which has just been applied. */
  void delivered(long tag, Outcome outcome) {
    if (outcome instanceof Outcome.RequeuesUsedUp) {
      timekeeper.noteRequeuesUsedUp();
    }
    long nowMillis = clock.monotonicMillis();
    List<Call> calls = flights.land(tag, nowMillis);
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
      calls.forEach(call -> answerLater(call, lookup.answer()));
      return;
    }
    // A reply can take megabytes to build, and one delivery can call for thousands. So none is
    // built for a caller that has left, whose time is up, or to whom it could not be sent.
    Call first = calls.getFirst();
    if (first.isOverdue(nowMillis) || lacksRoomForAnswer(first)) {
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

  void barrierPassed(long barrier) {
    reads.barrierPassed(barrier);
  }

  /** A view change delays requests, and must not get them refused or held back afterwards. */
  void viewChanged(View view) {
    timekeeper.noteOutage(view.outageMillis());
    resumedMillis = clock.monotonicMillis();
    flights.resume();
  }

  /** The new state may hold anything, so each parked claim has to look at it afresh. */
  void snapshotInstalled() {
    flights.loseAll(this::awaitExpiry);
    moves.noteMissedEntries();
    waiters.results.sendAgainIf(_ -> true);
    waiters.endWaitsIf(_ -> true);
  }

  void passWaitsTo(BiConsumer<ValidRequest, Caller> other) {
    Queue<Call> calls = new ArrayDeque<>();
    waiters.endWaitsIf(_ -> true);
    waiters.moveUnparkedTo(calls);
    Predicate<Call> waits = call -> Call.isWaitingClaim(call.request());
    pending.stream().filter(waits).forEach(calls::add);
    pending.removeIf(waits);
    calls.forEach(call -> call.passTo(other, clock.monotonicMillis()));
  }

  /** Nothing more will be delivered, so what is in flight must give back its share of the node. */
  void depart() {
    standing.depart();
    flights.loseAll(this::lose);
    allotment.setClaimed(false);
    largeCalls.close();
    disk.setReserved(0);
    tick();
  }

  private void expireCalls() {
    long nowMillis = clock.monotonicMillis();
    waiters.expire(nowMillis);
    boolean out = standing.isOut();
    if (out) {
      waiters.endWaitsIf(_ -> true);
    }
    waiters.moveUnparkedTo(pending);

    deferred.releaseIfRested(out ? Long.MAX_VALUE : nowMillis, this::sendAgain);
    // A caller that is told to go on must not have its copy take effect behind its next request.
    giveUp(call -> call.isOverdue(nowMillis) || (out && !call.hasLiveCopy(nowMillis)));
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
    if (!admission.hasRoomToWait() && nowMillis >= nextPurgeMillis) {
      nextPurgeMillis = nowMillis + PURGE_INTERVAL_MILLIS;
      waiters.endWaitsIf(Call::isAbandoned);
    }
  }

  void tick() {
    if (hasCalls()) {
      expireCalls();
    }
    timekeeper.sendIfDueBy(standing.groupMillis());
    if (standing.isServing()
        && standing.isSequencer()
        && (zoneFollower == null || zoneFollower.areReplicasAligned())) {
      state.level().sendIfBehind(flights);
    }
    if (copier != null) {
      copier.giveToNode();
    }
    if (standing.isServing() && standing.isSequencer()) {
      if (zoneFollower != null) {
        zoneFollower.sendIfDue();
      }
      if (copier != null) {
        copier.sendIfDue();
      }
    }
  }

  void drain() {
    if (!standing.isRestoring()) {
      waiters.readers.wake();
      refusedHolders.answerThoseNoticed();
      reads.answerPassed();
    }
    // What is stuck in a group without a quorum must not shut out the groups that can serve.
    disk.setReserved(standing.isServing() ? flights.diskBytes() : 0);
    long nowMillis = clock.monotonicMillis();
    largeCalls.endPauses(nowMillis);
    if (standing.isServing()) {
      publishUnconfirmed();
      fetching.passOnFetched();
      deferred.releaseIfRested(nowMillis, sendAgain);
      // Parked claims go first, as they have waited longer than any that is pending.
      if (waiters.hasPromisingQueues()) {
        waiters.wake(state::claimable, call -> queue.add(call, nowMillis));
      }
      sendQueued(nowMillis);
      waiters.moveUnparkedTo(pending);
      routePending(nowMillis);
      sendQueued(nowMillis);
      sendLarge(nowMillis);
      sendQueued(nowMillis); // Those that were held behind the large ones.
      reads.requestBarrier();
      // One timer message does bounded work, so a backlog takes many, which must not wait for
      // ticks.
      timekeeper.sendIfDueBy(state.checkpoint().timeMillis());
    }
    largeCalls.endIdleTurn(standing.isServing());
    allotment.setClaimed(!flights.isEmpty());
  }

  boolean hasCalls() {
    return !admission.isEmpty() || pipelines.hasStalled();
  }

  /** Whether {@link #drain} has left reads for its next call. */
  boolean hasReadsToAnswer() {
    return !standing.isRestoring() && reads.hasPassed();
  }

  /** A session that has calls queued leaves the last of the memory to those that have none. */
  private boolean hasRoomFor(Request request) {
    Lane lane = largeCalls.laneOf(request);
    lane = lane != null ? lane : queue.laneOf(request);
    return lane == null
        ? admission.hasRoomFor(request)
        : !lane.isFull() && admission.hasRoomToSpareFor(request);
  }

  /** A group needs only a moment to hear from the directory, unless that is down. */
  private void routePending(long nowMillis) {
    if (!pending.isEmpty() && state.level().isBehind()) {
      // Every group is founded at the first level, whose rules a new cluster must never show.
      state.level().sendIfBehind(flights);
      return;
    }
    for (int left = pending.size(); left > 0; left--) {
      Call call = pending.remove();
      Reply doubt = doubtAbout(call.request());
      if (doubt == null) {
        route(call, nowMillis);
      } else if (nowMillis - call.askedMillis() < DIRECTORY_WAIT_MILLIS) {
        pending.add(call);
      } else {
        refuse(call, doubt);
      }
    }
  }

  /** Any zone may have left since the disks that a group was recovered from were written. */
  private @Nullable Reply doubtAbout(Request request) {
    if (request.hasBearer() && !state.takesTokens()) {
      return Refusals.REVOCATIONS_UNKNOWN;
    }
    return knowsItsZones() ? null : Refusals.OWNER_UNKNOWN;
  }

  private void route(Call call, long nowMillis) {
    Request request = call.request();
    if (request.hasReadEvents()) {
      feeds.begin(call);
    } else if (request.hasListQueues()) {
      reads.add(call, () -> listQueues(call));
    } else if (Call.isRead(request)) {
      fetching.add(
          call,
          _ ->
              answerLater(
                  call, () -> loads.addedTo(state.read(request, groupMillis()), groupMillis())));
    } else if ((queue.isEmpty() ? maySend() : mayPass(call))
        && (disk.hasRoomInFlight() || disk.isSlight(request))) {
      send(call, nowMillis);
    } else {
      queue.add(call, nowMillis);
    }
  }

  private @Nullable Reply listQueues(Call call) {
    Reply counted = answerIfRoom(call, () -> state.read(call.request(), groupMillis()));
    return counted.hasQueues()
        ? new QueueWaits(
                call, counted, reads, clock, queue -> oldestReadyMillis(call.zone(), queue))
            .get()
        : counted;
  }

  private long oldestReadyMillis(String zone, String queue) {
    Request read =
        Request.newBuilder()
            .setZone(zone)
            .setGetQueue(GetQueue.newBuilder().setQueue(queue))
            .build();
    return state.read(read, groupMillis()).getQueue().getOldestReadyMs();
  }

  /** Builds the answer behind a barrier, if by then there is room to send it. */
  private void answerLater(Call call, Supplier<Reply> answer) {
    reads.add(call, () -> answerIfRoom(call, answer));
  }

  private Reply answerIfRoom(Call call, Supplier<Reply> answer) {
    if (lacksRoomForAnswer(call)) {
      return Call.isRead(call.request()) ? Refusals.OVERLOADED : Refusals.OUTCOME_UNKNOWN;
    }
    Reply reply = answer.get();
    answerSizes.answered(call.request(), reply);
    return reply;
  }

  /**
   * A write's result exists in any case, whereas other answers are built for their callers alone.
   */
  private boolean lacksRoomForAnswer(Call call) {
    return !call.request().hasWrite() && !call.hasRoomFor(answerSizes.expectedFor(call.request()));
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
    return flights.hasRoom(queue.sessions() + allotment.work());
  }

  /** Spares a claim of one task the wait for a claim of hundreds to land. */
  private boolean mayPass(Call call) {
    return flights.letsPass(call) && queue.laneOf(call.request()) == null;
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
    } else if (isSlowToOrder(call) && state.isDecided(call.valid(), groupMillis())) {
      // A copy that was ordered would time out just as the first did, without end.
      largeCalls.end(call);
      waiters.leave(call);
      answerLater(call, () -> state.decisionOn(call.valid(), groupMillis()));
    } else if (call.isLargeWrite() && state.lacksSession(call.request(), groupMillis())) {
      largeCalls.end(call);
      pipelines.defer(call);
      reads.add(call, () -> refuseOrSendAgain(call));
    } else if (moves.mustWait(call.request(), state.elapsedAt(groupMillis()))) {
      largeCalls.end(call);
      pipelines.defer(call);
      pending.add(call);
    } else if (lacksRoomForAnswer(call) || (call.isLargeWrite() && flights.hasLeftWithout(call))) {
      shed(call);
    } else if (!disk.admit(call.request())) {
      refuseForDisk(call);
    } else if (Call.isWaitingClaim(call.request())) {
      routeWaitingClaim(call);
    } else {
      multicast(Kind.REQUEST, call);
    }
    disk.setReserved(flights.diskBytes());
    pipelines.releaseAfter(call, this::enqueue);
  }

  private void refuseForDisk(Call call) {
    if (Intake.isHolders(call.request()) && !call.wasMulticast()) {
      largeCalls.end(call);
      refusedHolders.refuse(call.withdraw());
    } else {
      refuse(call, call.write().hasEnqueue() ? Refusals.DISK_FULL : Refusals.DISK_RESERVE_USED);
    }
  }

  /** Behind a barrier, a session that is still unknown is not merely new. */
  private @Nullable Reply refuseOrSendAgain(Call call) {
    if (state.lacksSession(call.request(), groupMillis())) {
      return Refusals.of(Verdict.Barred.SESSION_EXPIRED);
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
    long offsetMillis = state.elapsedAt(groupMillisAt(nowMillis)) - nowMillis;
    long askedMillis = Math.max(0, call.askedMillis() + offsetMillis);
    long expiresMillis =
        Math.clamp(
            call.expiryMillis(nowMillis) + offsetMillis, 0, moves.latestMillisFor(call.request()));
    flights.send(
        kind,
        call,
        new Terms(
            askedMillis, expiresMillis, pipelines.send(call), timekeeper.wallOffsetIfNeeded()),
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
    } else if (state.wouldFindNothing(call.request(), groupMillis())) {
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
    if (StateMachine.holdsShownBy(write, reply).isEmpty()) {
      call.finish(isResult ? state.replay(call.zone(), write.getSession(), write, reply) : reply);
    } else {
      reads.add(call, () -> state.replay(call.zone(), write.getSession(), write, reply));
    }
  }

  private void lose(Call call) {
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

  private void refuse(Call call, Reply refusal) {
    largeCalls.end(call);
    waiters.leave(call);
    call.refuse(refusal);
  }

  private void giveUp(Predicate<Call> hopeless) {
    Call.giveUpIn(pending, call -> call, hopeless);
    reads.giveUp(hopeless);
    refusedHolders.giveUp(hopeless);
    waiters.results.giveUp(hopeless);
    flights.forEachCall(
        call -> {
          if (hopeless.test(call)) {
            largeCalls.end(call);
            call.answerUndecided();
          }
        });
  }

  /** A full disk must not keep the result of a finished enqueue from its retry. */
  private boolean addsTasks(Request request) {
    return request.getWrite().hasEnqueue()
        && (standing.isRestoring() || !state.storesNothing(request));
  }

  private long groupMillis() {
    return groupMillisAt(clock.monotonicMillis());
  }

  private long groupMillisAt(long nowMillis) {
    return Math.max(state.checkpoint().timeMillis(), standing.groupMillisAt(nowMillis));
  }
}
