package io.viewq.dispatch;

import io.viewq.dispatch.sessions.Opened;
import io.viewq.dispatch.sessions.RunningOperation;
import io.viewq.dispatch.sessions.Session;
import io.viewq.dispatch.sessions.SessionTable;
import io.viewq.dispatch.sessions.Verdict;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.dispatch.store.Store;
import io.viewq.dispatch.tasks.EndingLeases;
import io.viewq.dispatch.tasks.Instruction;
import io.viewq.dispatch.tasks.Instruction.Hold;
import io.viewq.dispatch.tasks.LogVersion;
import io.viewq.dispatch.tasks.Novelty;
import io.viewq.dispatch.tasks.Result;
import io.viewq.dispatch.tasks.StoredResult;
import io.viewq.dispatch.tasks.Stranded;
import io.viewq.dispatch.tasks.TaskBoard;
import io.viewq.dispatch.tasks.WallClock;
import io.viewq.dispatch.tasks.Wording;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.dispatch.zones.Lineage;
import io.viewq.dispatch.zones.ZoneSource;
import io.viewq.group.Checkpoint;
import io.viewq.group.Invariant;
import io.viewq.group.KnownFault;
import io.viewq.group.View;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.GetOperation;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.protocol.wire.Write;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state: tasks behind the deduplication table. It is a function of the delivered
 * sequence alone, so it has no clock, and knows nothing of who is waiting on this replica.
 */
final class StateMachine {
  /** Hears, during a change, of all that could end a claim's wait. */
  interface Listener extends TaskBoard.Listener {
    void decided(String session, long seq);

    /** An operation that took several entries has its result. */
    void ended(String session, long seq, Reply result);

    void superseded(String session);
  }

  /** After a longer outage, holders get {@link #LEASE_GRACE_MILLIS} to extend their leases. */
  static final long SHORT_OUTAGE_MILLIS = 5_000;

  static final long LEASE_GRACE_MILLIS = 30_000;

  /** A replica's estimate of group time is about this good. */
  private static final long CLOCK_ERROR_MILLIS = 100;

  /** An opening that is ordered sooner than this has not been held up. */
  private static final long PROMPT_MILLIS = 250;

  /** Eras rise by one a second. Tokens stay below 2^53, where JSON's numbers are exact. */
  static final long NUMBERS_PER_ERA = 1 << 20;

  private final DispatchConfig config;
  private final Store store;
  private final Listener listener;
  private final OwnedZones zones;

  private final GroupLevel level;
  private final RowWriter resultWriter = new RowWriter();

  private long cacheBytes;
  private SessionTable sessions;
  private TaskBoard board;
  private RevocationTable revocations;
  private Checkpoint checkpoint;
  private Checkpoint writtenBack;

  /** Whether replicas of release 0.3.0 may still act on damage that this one has mended. */
  private volatile boolean mayHaveUnmendedPeers;

  /** The group time from which the group went on after the last restart of all replicas. */
  private OptionalLong restartMillis = OptionalLong.empty();

  StateMachine(DispatchConfig config, Store store, Listener listener) {
    this.config = config;
    this.store = store;
    this.listener = listener;

    this.level = new GroupLevel(config.program());
    this.zones = new OwnedZones(level::isFirst);
    this.cacheBytes = config.cacheBytes();
    load();
  }

  /** Forgets all that is cached, and resumes from the store. */
  void reload() {
    load();
  }

  Checkpoint checkpoint() {
    return checkpoint;
  }

  ResultDigest resultDigest() {
    return new ResultDigest(
        checkpoint.position(), sessions.digest() ^ board.eventDigest() ^ zones.digestIn(era()));
  }

  /** Moves on to a checkpoint. The messages up to it must be applied before the next write-back. */
  void advanceTo(Checkpoint next) {
    Invariant.check(next.position() > checkpoint.position(), "a position was delivered twice");
    Invariant.check(next.elapsedMillis() >= checkpoint.elapsedMillis(), "group time went back");
    checkpoint = next;
    board.noteDowntime(next.elapsedMillis() - next.timeMillis());
    board.noteEra(config.clusterId(), eraAt(next));
    board.beginEntry();
    if (zones.isPurgeDue()) {
      zones.notePurgeBegun();
      board.beginPurge();
    }
  }

  /** Must follow each entry's messages. See {@link OwnedZones#forkIfDue}. */
  boolean forkIfDue(ZoneSource source) {
    zones
        .takeSurrendered()
        .ifPresent(lost -> new SurrenderedZones(board, checkpoint, lost).saveTasksTo(source));
    if (!zones.isForkDue() || !zones.forkIfDue(source, checkpoint, splitPoint())) {
      return false;
    }
    board.noteSplits(zones.splits());
    return true;
  }

  private Lineage.Point splitPoint() {
    return new Lineage.Point(
        config.group(), numbersPassedOverAt(checkpoint) + checkpoint.position(), board.eventsEnd());
  }

  Outcome apply(Ordered message, long position) {
    board.notePosition(position);
    // The sequencer's word counts. Another's only serves until then, so that every event has a
    // time.
    if (message instanceof Ordered.Timer || wallOffsetMillis() == WallClock.NO_OFFSET) {
      board.wallClock().set(message.wallOffsetMillis(), checkpoint.timeMillis());
    }
    Reply foreign = zones.refusalFor(zoneOf(message));
    Reply denial = foreign != null ? foreign : denialOf(message);
    if (denial != null) {
      return () -> denial;
    }
    return switch (message) {
      case Ordered.Operation operation -> write(operation, position);
      case Ordered.Zones change -> {
        zones.apply(change, position, era(), splitPoint(), this::zonesWithState);
        board.noteSplits(zones.splits());
        yield Outcome.NONE;
      }
      case Ordered.Revocations change -> revocations.apply(change);
      case Ordered.Level rise -> level.apply(rise, position);
      case Ordered.AboutSession about when hasExpired(about.terms()) -> new Outcome.Expired();
      case Ordered.AboutSession about ->
          about.request().hasResolve() ? resolve(about.request(), position) : open(about, position);
      case Ordered.Timer timer -> {
        long nowMillis = checkpoint.timeMillis();
        board.holdLeasesUntil(timer.graceEndMillis());
        long dueByMillis = Math.min(nowMillis, timer.leasesDueByMillis());
        boolean isUsedUp =
            board.runTimers(
                timer.version(),
                nowMillis,
                dueByMillis,
                timer.requeuesDueByMillis(),
                timer.mostRequeues());
        board.dropFormerZones(timer.firstKeptEvent());
        rememberEnded(position);
        yield isUsedUp ? new Outcome.RequeuesUsedUp() : Outcome.NONE;
      }
      case Ordered.LeaseNotice notice -> {
        board.putOff(
            notice.zone(), List.of(notice.hold()), notice.version(), checkpoint.timeMillis());
        yield Outcome.NONE;
      }
    };
  }

  /** A refusal says that nothing was applied, which is false of a retry whose first copy was. */
  private @Nullable Reply denialOf(Ordered message) {
    if (message instanceof Ordered.Operation write) {
      Reply refusal = revocations.refusalOf(write.bearer(), era());
      return refusal != null && hasBegun(check(write.zone(), write.session(), write.seq()))
          ? Refusals.OUTCOME_UNKNOWN
          : refusal;
    }
    return message instanceof Ordered.AboutSession about
        ? revocations.refusalOf(about.request(), era())
        : null;
  }

  private static String zoneOf(Ordered message) {
    return switch (message) {
      case Ordered.Operation write -> write.zone();
      case Ordered.AboutSession about -> about.request().getZone();
      default -> "";
    };
  }

  /** For any thread. */
  KnownFault knownFault() {
    KnownFault ofZones = zones.knownFault();
    return ofZones != KnownFault.FOUND && mayHaveUnmendedPeers
        ? KnownFault.IN_OLDER_PEERS
        : ofZones;
  }

  /** Must follow each entry's messages. */
  void publishKnownFault() {
    mayHaveUnmendedPeers = level.isFirst() && board.mayBeDamagedElsewhere();
  }

  OwnedZones zones() {
    return zones;
  }

  void beginZones(ZoneSource source) {
    zones.mendFrom(source::wanted);
    zones.begin(source.first(), store, (owned, position) -> source.owned(position, owned));
    board.noteSplits(zones.splits());
    board.noteSite(zones.share().site());
  }

  long eventsEnd() {
    return board.eventsEnd();
  }

  /** Returns the highest position or token so far. */
  long lastNumber() {
    return Math.max(checkpoint.position(), board.lastTicket());
  }

  long firstKeptEvent() {
    return board.firstKeptEvent();
  }

  private Stream<String> zonesWithState(String prefix) {
    return Stream.concat(
        board.zonesWithState(prefix),
        sessions.zonesWithSessions(prefix, checkpoint.elapsedMillis()).stream());
  }

  GroupLevel level() {
    return level;
  }

  RevocationTable revocations() {
    return revocations;
  }

  boolean takesTokens() {
    return revocations.isCompleteIn(era());
  }

  long era() {
    return numbersPassedOverAt(checkpoint) / NUMBERS_PER_ERA;
  }

  void apply(View view) {
    // The groups of an added site begin above the numbers of its zones' former owners.
    long inherited = checkpoint.index() == 1 ? checkpoint.position() - 1 : 0;
    board.skipTokensTo(Math.max(inherited, numbersPassedOverAt(checkpoint)));
    // Two clusters may be restored from one backup in the same second. Half of the era stays free.
    board.dateRestoredTokens(Math.floorMod(config.clusterId(), NUMBERS_PER_ERA / 2));
    if (view.outageMillis() > SHORT_OUTAGE_MILLIS) {
      board.holdLeasesUntil(checkpoint.timeMillis() + LEASE_GRACE_MILLIS);
    }
    if (view.outageMillis() == Long.MAX_VALUE && firstRunningTimerMillis() < Long.MAX_VALUE) {
      restartMillis = OptionalLong.of(checkpoint.timeMillis());
    }
  }

  /** Answers a read, with leases counted from that group time. */
  Reply read(Request request, long nowMillis) {
    Reply foreign = zones.refusalFor(request.getZone());
    Reply denial = foreign != null ? foreign : revocations.refusalOf(request, era());
    if (denial != null) {
      return denial;
    } else if (request.hasGetOperation()) {
      return lookUp(request, elapsedAt(nowMillis));
    } else if (RevocationTable.asksForList(request)) {
      return revocations.listFor(request.getSearch());
    }
    Reply.Builder reply =
        board.read(request, request.hasGetWorker() ? checkpoint.timeMillis() : nowMillis);
    if (reply.hasWorker()) {
      String worker = request.getGetWorker().getWorker();
      long generation = sessions.generationOf(request.getZone(), worker, elapsedAt(nowMillis));
      reply.setWorker(countedDown(reply.getWorker(), nowMillis).setGeneration(generation));
    }
    ErrorCode code = reply.getFailure().getCode();
    boolean isResult =
        code != ErrorCode.INVALID_REQUEST
            && code != ErrorCode.TOO_LARGE
            && code != ErrorCode.EVENTS_EXPIRED;
    return Wording.explained(reply.setPosition(isResult ? checkpoint.position() : 0).build());
  }

  /**
   * Returns a result as a retry gets it, with the tasks that it no longer holds by now. An
   * extension tells a device that it may move, so it also loses its task to the worker's next
   * session, which may be a spare's.
   *
   * @param write needs only its command
   */
  Reply replay(String zone, String session, Write write, Reply result) {
    List<Hold> holds = holdsShownBy(write, result);
    List<String> revoked =
        write.hasExtend() && sessions.isSuperseded(zone, session, checkpoint.elapsedMillis())
            ? holds.stream().map(Hold::task).toList()
            : revokedOf(zone, holds);
    return result.toBuilder().setReplayed(true).clearRevoked().addAllRevoked(revoked).build();
  }

  /** Returns the holds that a device would rely on after this result. */
  static List<Hold> holdsShownBy(Write write, Reply result) {
    return write.hasExtend() && result.hasChanged()
        ? List.of(new Hold(write.getExtend().getTask(), write.getExtend().getToken()))
        : holdsClaimedIn(result);
  }

  static List<ClaimedTask> claimedIn(Reply result) {
    return (result.hasCompleted() ? result.getCompleted().getNext() : result.getClaims())
        .getTasksList();
  }

  /** Whether a claim would be applied, and find no task, if it were ordered at that group time. */
  boolean wouldFindNothing(Request request, long nowMillis) {
    String zone = request.getZone();
    Write claim = request.getWrite();
    return claim.getClaim().getQueuesList().stream().allMatch(queue -> claimable(zone, queue) == 0)
        && !isForeign(request.getActingAs(), zone, claim.getSession())
        && sessions.check(zone, claim.getSession(), claim.getSeq(), elapsedAt(nowMillis))
            instanceof Verdict.Undecided(Session session)
        && isInOrder(session, claim.getAfter(), claim.getAfterApplied());
  }

  /** Returns the elapsed time that goes with a group time at or after the checkpoint. */
  long elapsedAt(long groupMillis) {
    return checkpoint.elapsedMillis() + (groupMillis - checkpoint.timeMillis());
  }

  /** Whether a write's ID has a result to replay, or is sure to get one. */
  boolean isDone(String zone, Write write) {
    return hasBegun(check(zone, write.getSession(), write.getSeq()));
  }

  /**
   * Whether the request is a write or a {@code resolve} whose ID is settled for good, so that
   * ordering it stores nothing. A session that is unknown here may only be too new.
   */
  boolean storesNothing(Request request) {
    Write write = request.getWrite();
    Resolve resolve = request.getResolve();
    Verdict verdict =
        request.hasResolve()
            ? check(request.getZone(), resolve.getSession(), resolve.getSeq())
            : check(request.getZone(), write.getSession(), write.getSeq());
    return !(verdict instanceof Verdict.Undecided) && verdict != Verdict.Barred.SESSION_EXPIRED;
  }

  /** Returns the sender's leases that end soon, unless the request cannot be a holder's. */
  EndingLeases endingLeasesOfSender(Request request, long nowMillis) {
    String zone = request.getZone();
    Write write = request.getWrite();
    String session = request.hasResolve() ? request.getResolve().getSession() : write.getSession();
    String worker = sessions.workerOf(zone, session, checkpoint.elapsedMillis());
    if (worker == null || isForeign(request.getActingAs(), zone, session)) {
      return EndingLeases.NONE;
    }
    // A task may be finished through another session than its holder's.
    Stream<String> holders =
        request.hasResolve()
            ? Stream.of(worker)
            : Hold.allOf(write).stream()
                .filter(it -> !Ownership.usesForeignClaim(request.getActingAs(), zone, it, board))
                .flatMap(it -> Stream.ofNullable(board.holderWith(zone, it.task(), it.token())));
    List<String> workers = holders.distinct().limit(2).toList();
    if (workers.isEmpty()) {
      return EndingLeases.NONE;
    }
    return workers.size() == 1
        ? board.endingLeasesOf(zone, workers.getFirst(), nowMillis)
        : new EndingLeases(List.of(), /* mayHaveOthers= */ true, /* isHolder= */ true);
  }

  private static boolean hasBegun(Verdict verdict) {
    return verdict instanceof Verdict.Done || verdict instanceof RunningOperation;
  }

  /**
   * Whether a write, a resolve or an opening has been decided by that group time, so that ordering
   * it would do nothing. It leaves out a write that {@link #lacksSession}.
   */
  boolean isDecided(ValidRequest valid, long nowMillis) {
    Request request = valid.request();
    if (request.hasOpenSession()) {
      return replayOfOpening(request, nowMillis) != null;
    }
    Verdict verdict = verdictOn(request, nowMillis);
    return !(verdict instanceof Verdict.Undecided || verdict instanceof RunningOperation)
        && verdict != Verdict.Barred.SESSION_EXPIRED
        && !isForeign(request.getActingAs(), request.getZone(), sessionOf(request));
  }

  /** Whether a write's session has expired, or else is too new for this replica. */
  boolean lacksSession(Request request, long nowMillis) {
    return verdictOn(request, nowMillis) == Verdict.Barred.SESSION_EXPIRED;
  }

  /** Answers a request that {@link #isDecided}, as its ordering would. */
  Reply decisionOn(ValidRequest valid, long nowMillis) {
    Request request = valid.request();
    if (revocations.refusalOf(request, era()) != null || zones.excludes(request.getZone())) {
      return Refusals.OUTCOME_UNKNOWN;
    }
    if (request.hasOpenSession()) {
      Opened opened = replayOfOpening(request, nowMillis);
      return opened == null
          ? Refusals.OUTCOME_UNKNOWN
          : describe(request.getZone(), opened, checkpoint.position());
    }
    return switch (verdictOn(request, nowMillis)) {
      case Verdict.Done done when request.hasResolve() ->
          resolvedAsDone(
              request.getZone(), StoredResult.decode(done.result().get()), checkpoint.position());
      case Verdict.Barred barred
          when request.hasResolve()
              && (barred == Verdict.Barred.ABORTED || barred == Verdict.Barred.SUPERSEDED) ->
          resolved(Resolved.newBuilder(), checkpoint.position());
      case Verdict.Done done when done.fingerprint() != fingerprintOf(valid) -> Refusals.MISMATCH;
      case Verdict.Done done ->
          replay(
              request.getZone(),
              request.getWrite().getSession(),
              request.getWrite(),
              StoredResult.decode(done.result().get()));
      case Verdict.Barred barred -> Refusals.of(barred);
      case Verdict.Undecided _, RunningOperation _ -> Refusals.OUTCOME_UNKNOWN;
    };
  }

  private Verdict verdictOn(Request request, long nowMillis) {
    long seq = request.hasResolve() ? request.getResolve().getSeq() : request.getWrite().getSeq();
    return sessions.check(request.getZone(), sessionOf(request), seq, elapsedAt(nowMillis));
  }

  private static String sessionOf(Request request) {
    return request.hasResolve()
        ? request.getResolve().getSession()
        : request.getWrite().getSession();
  }

  private @Nullable Opened replayOfOpening(Request request, long nowMillis) {
    return sessions.replayOf(request.getZone(), request.getOpenSession(), elapsedAt(nowMillis));
  }

  /**
   * Returns the fingerprint to log, which is the former one for a retry from before the upgrade.
   */
  long fingerprintOf(ValidRequest valid) {
    Request request = valid.request();
    Write write = request.getWrite();
    return request.hasWrite()
            && check(request.getZone(), write.getSession(), write.getSeq())
                instanceof Verdict.Done done
            && done.fingerprint() != valid.fingerprint()
            && done.fingerprint() == valid.formerFingerprint()
        ? done.fingerprint()
        : valid.fingerprint();
  }

  /** See {@link Store#rehearse}. */
  @Nullable CompletableFuture<?> rehearse(Runnable lookUps) {
    return store.rehearse(lookUps);
  }

  void lookFor(String zone, String task) {
    board.lookFor(zone, task, checkpoint.timeMillis());
  }

  /** See {@link Ownership#toLog}. */
  Request toLog(Request request) {
    return Ownership.toLog(request, level.logVersion(), board);
  }

  /** See {@link TaskBoard#checkNovelty}. It knows nothing of any request but an enqueue. */
  Novelty checkNovelty(Request request) {
    Write write = request.getWrite();
    return write.hasEnqueue()
        ? board.checkNovelty(request.getZone(), write.getEnqueue(), checkpoint.timeMillis())
        : Novelty.UNKNOWN;
  }

  /** See {@link WallClock#offsetMillis}. */
  long wallOffsetMillis() {
    return board.wallClock().offsetMillis();
  }

  Stranded stranded() {
    return board.stranded();
  }

  long claimable(String zone, String queue) {
    return board.claimable(zone, queue);
  }

  /**
   * Only a delivery moves the time on, so a group that falls quiet needs one more to drop its
   * results. They would otherwise pin files that are full of other groups' expired results.
   */
  long nextTimerMillis() {
    long keptMillis = sessions.emptyAtMillis() - checkpoint.elapsedMillis();
    long dropMillis = keptMillis > 0 ? checkpoint.timeMillis() + keptMillis : Long.MAX_VALUE;
    return zones.isPurgeDue() ? 0 : Math.min(board.nextTimerMillis(), dropMillis);
  }

  boolean hasJobs() {
    return board.hasJobs();
  }

  /** Whether a job is running for whose sake that write may be deferred. */
  boolean mayAwaitJob(Request request) {
    Write write = request.getWrite();
    return sessions.isRunning(write.getSession(), write.getAfter())
        || board.hasOutcomesToCome(request.getZone());
  }

  /** See {@link TaskBoard#firstRunningTimerMillis}. */
  long firstRunningTimerMillis() {
    return board.firstRunningTimerMillis();
  }

  /** See {@link TaskBoard#firstPostponedMillis}. */
  long firstPostponedMillis() {
    return board.firstPostponedMillis();
  }

  void setCacheBytes(long cacheBytes) {
    this.cacheBytes = cacheBytes;
    sessions.resize(sessionsShare());
    board.resize(cacheBytes - sessionsShare());
  }

  long unwrittenTaskBytes() {
    return board.unwrittenBytes();
  }

  boolean needsWriteBack() {
    return sessions.needsWriteBack() || board.needsWriteBack();
  }

  boolean needsWriteBackSoon() {
    return sessions.needsWriteBackSoon() || board.needsWriteBackSoon();
  }

  /** See {@link io.viewq.dispatch.store.RowCache#beginCarrying}. */
  void beginCarrying() {
    board.beginCarrying();
    sessions.beginCarrying();
  }

  void stopCarrying() {
    board.stopCarrying();
    sessions.stopCarrying();
  }

  /**
   * Encodes rows of about that much heap for the next write-back, and returns whether any may be
   * left.
   */
  boolean draft(long budgetBytes) {
    return sessions.draft(board.draft(budgetBytes)) <= 0;
  }

  /** Brings the store up to the checkpoint. Tasks and results must get there in one step. */
  void writeBack() {
    if (checkpoint.equals(writtenBack) && board.unwrittenBytes() + sessions.unwrittenBytes() == 0) {
      return;
    }
    board.settleClaims();
    sessions.sweep(checkpoint.elapsedMillis());
    store.write(
        checkpoint,
        changes -> {
          board.writeBack(changes);
          level.writeBack(changes);
          revocations.writeBack(changes);
          zones.writeBack(changes);
          sessions.writeBack(changes, checkpoint.elapsedMillis());
        });
    writtenBack = checkpoint;
  }

  Checkpoint writtenBack() {
    return writtenBack;
  }

  private void load() {
    level.load(store);
    String cluster = Long.toUnsignedString(config.clusterId(), 36);
    LongFunction<String> namePrefix =
        number -> cluster + "-" + zones.lineage().groupOfSession(number, config.group()) + "-";
    sessions = new SessionTable(store, namePrefix, config.retryWindowMillis(), sessionsShare());
    board =
        new TaskBoard(
            store,
            config.keepFinishedMillis(),
            config.keepEventsMillis(),
            config.entryLimits(),
            cacheBytes - sessionsShare(),
            config.overrunBytes(),
            config.hashSalt(),
            listener);
    publishKnownFault();
    revocations = new RevocationTable(store);
    zones.load(store);
    board.noteSplits(zones.splits());
    board.noteSite(zones.share().site());
    checkpoint = store.checkpoint();
    writtenBack = checkpoint;
  }

  private long sessionsShare() {
    return cacheBytes / 3;
  }

  private Outcome write(Ordered.Operation operation, long position) {
    String zone = operation.zone();
    if (isForeign(operation.actingAs(), zone, operation.session())) {
      return () -> Refusals.FOREIGN_SESSION;
    }
    return switch (check(zone, operation.session(), operation.seq())) {
      case Verdict.Undecided _ when hasExpired(operation.terms()) -> new Outcome.Expired();
      case Verdict.Undecided(Session session) -> execute(session, operation, position);
      case RunningOperation running when running.fingerprint() != operation.fingerprint() ->
          () -> Refusals.MISMATCH;
      case RunningOperation _ ->
          new Outcome.Running(operation.session(), operation.seq(), /* isFirst= */ false);
      case Verdict.Done done when done.fingerprint() != operation.fingerprint() ->
          () -> Refusals.MISMATCH;
      case Verdict.Done _ -> {
        Write write =
            operation.instruction() instanceof Instruction.Other(Write other)
                ? other
                : Write.getDefaultInstance();
        yield withResultOf(
            zone,
            operation.session(),
            operation.seq(),
            it -> replay(zone, operation.session(), write, it));
      }
      case Verdict.Barred barred -> () -> Refusals.of(barred);
    };
  }

  private Outcome execute(Session session, Ordered.Operation operation, long position) {
    List<Hold> holds = operation.instruction().holds();
    for (int i = 0; i < holds.size(); i++) {
      if (Ownership.usesForeignClaim(operation.actingAs(), operation.zone(), holds.get(i), board)) {
        return () -> Refusals.FOREIGN_CLAIM;
      }
    }
    if (Ownership.usesForeignQueue(operation, level.logVersion(), board)) {
      return () -> Refusals.FOREIGN_QUEUE;
    }
    boolean isInOrder = isInOrder(session, operation.after(), operation.afterApplied());
    boolean followsRunning = sessions.isRunning(operation.session(), operation.after());
    if (followsRunning || !isInOrder || !isInOrder(session, operation.terms().follows())) {
      board.putOff(operation.zone(), holds, operation.version(), checkpoint.timeMillis());
      return isInOrder || followsRunning ? new Outcome.Deferred() : () -> Refusals.OUT_OF_ORDER;
    }
    Result result =
        board.apply(
            operation.zone(),
            session.worker(),
            operation.instruction(),
            operation.version(),
            checkpoint.timeMillis());
    if (result == null) {
      return new Outcome.Deferred();
    } else if (result instanceof Result.Running(long number)) {
      sessions.begin(
          session,
          new RunningOperation(
              number,
              operation.zone(),
              operation.session(),
              operation.seq(),
              operation.fingerprint()),
          checkpoint.elapsedMillis());
      return new Outcome.Running(operation.session(), operation.seq(), /* isFirst= */ true);
    } else if (operation.isProbe() && result.isEmptyClaim()) {
      return Outcome.NONE;
    }
    sessions.remember(
        session,
        operation.seq(),
        operation.fingerprint(),
        StoredResult.encode(result, position, resultWriter),
        checkpoint.elapsedMillis());
    listener.decided(operation.session(), operation.seq());
    spillResults();
    return new Outcome.Applied(result, position);
  }

  /** An operation that takes several entries has the position and the retry window of its last. */
  private void rememberEnded(long position) {
    TaskBoard.Ended ended = board.takeEnded();
    if (ended == null) {
      return;
    }
    RunningOperation operation =
        sessions.end(
            ended.number(),
            StoredResult.encode(ended.result(), position, resultWriter),
            checkpoint.elapsedMillis());
    if (operation != null) {
      listener.ended(
          operation.session(), operation.seq(), StoredResult.asReply(ended.result(), position));
    }
  }

  /**
   * Results are most of what is written, and one delivery of small claims can have gigabytes of
   * them. So they go to the store as they come, under the old checkpoint. That is safe, as nothing
   * stored refers to them yet, and delivering again after a crash writes the same bytes under the
   * same keys.
   */
  private void spillResults() {
    if (sessions.needsSpill()) {
      store.write(writtenBack, sessions::spill);
    }
  }

  private Outcome resolve(Request request, long position) {
    Resolve resolve = request.getResolve();
    if (isForeign(request.getActingAs(), request.getZone(), resolve.getSession())) {
      return () -> Refusals.FOREIGN_SESSION;
    }
    return switch (check(request.getZone(), resolve.getSession(), resolve.getSeq())) {
      case Verdict.Undecided(Session session) -> {
        sessions.abort(session, resolve.getSeq(), checkpoint.elapsedMillis());
        listener.decided(resolve.getSession(), resolve.getSeq());
        yield () -> resolved(Resolved.newBuilder(), position);
      }
      case RunningOperation _ ->
          new Outcome.Running(resolve.getSession(), resolve.getSeq(), /* isFirst= */ false);
      case Verdict.Done _ ->
          withResultOf(
              request.getZone(),
              resolve.getSession(),
              resolve.getSeq(),
              it -> resolvedAsDone(request.getZone(), it, position));
      case Verdict.Barred.ABORTED, Verdict.Barred.SUPERSEDED ->
          () -> resolved(Resolved.newBuilder(), position);
      case Verdict.Barred barred -> () -> Refusals.of(barred);
    };
  }

  /** Answers from a stored result, which may have expired by the time that the reply is built. */
  private Outcome withResultOf(String zone, String session, long seq, UnaryOperator<Reply> answer) {
    return new Outcome.Lookup(
        () ->
            switch (check(zone, session, seq)) {
              case Verdict.Done done -> answer.apply(StoredResult.decode(done.result().get()));
              case Verdict.Barred barred -> Refusals.of(barred);
              // Only a recovery that has lost history forgets a result in this way.
              case Verdict.Undecided _, RunningOperation _ -> Refusals.OUTCOME_UNKNOWN;
            });
  }

  /** Like {@link #resolve}, but it leaves an undecided operation so. */
  private Reply lookUp(Request request, long elapsedMillis) {
    String zone = request.getZone();
    GetOperation operation = request.getGetOperation();
    if (isForeign(request.getActingAs(), zone, operation.getSession())) {
      return Refusals.FOREIGN_SESSION;
    }
    long position = checkpoint.position();
    return switch (sessions.check(
        zone, operation.getSession(), operation.getSeq(), elapsedMillis)) {
      // It has begun to take effect, and has no result yet. A resolve gets the same.
      case RunningOperation _ -> Refusals.OUTCOME_UNKNOWN;
      case Verdict.Undecided _ -> resolved(Resolved.newBuilder().setUndecided(true), position);
      case Verdict.Done done ->
          resolvedAsDone(zone, StoredResult.decode(done.result().get()), position);
      case Verdict.Barred.ABORTED, Verdict.Barred.SUPERSEDED ->
          resolved(Resolved.newBuilder(), position);
      case Verdict.Barred expired -> Refusals.of(expired);
    };
  }

  /** A repeated opening tells what the worker holds now, so it has a position of its own. */
  private Outcome open(Ordered.AboutSession opening, long position) {
    String zone = opening.request().getZone();
    OpenSession request = opening.request().getOpenSession();
    Reply refusal = refusalOf(opening);
    if (refusal != null) {
      return () -> refusal;
    }
    Opened opened =
        sessions.open(
            zone,
            request,
            opening.version(),
            numbersPassedOverAt(checkpoint) + position,
            checkpoint.elapsedMillis());
    if (!opened.replayed()) {
      board.noteOpening(zone, opened.worker(), opening.version());
    }
    if (opened.superseded() != null) {
      listener.superseded(opened.superseded());
    }
    return new Outcome.Lookup(() -> describe(zone, opened, position));
  }

  /** Refuses an opening that its client may have given up before it opened the newest session. */
  private @Nullable Reply refusalOf(Ordered.AboutSession opening) {
    String zone = opening.request().getZone();
    OpenSession request = opening.request().getOpenSession();
    long nowMillis = checkpoint.elapsedMillis();
    if (request.hasReplaces()) {
      return sessions.replacesAnother(zone, request, nowMillis)
          ? Refusals.generationMismatch(sessions.generationOf(zone, request.getWorker(), nowMillis))
          : null;
    }
    return opening.version().isAtLeast(LogVersion.V5)
            && sessions.isOvertaken(zone, request, rivalsFromMillis(opening.terms()), nowMillis)
        ? Refusals.OVERTAKEN
        : null;
  }

  /**
   * Returns after when another opening of the worker counts as the newer. Within the clocks' error,
   * a prompt opening is taken to follow the other, and one that was held up to have been given up.
   */
  private long rivalsFromMillis(Terms terms) {
    boolean isPrompt = checkpoint.elapsedMillis() - terms.askedMillis() < PROMPT_MILLIS;
    return terms.askedMillis() + (isPrompt ? CLOCK_ERROR_MILLIS : -CLOCK_ERROR_MILLIS);
  }

  private boolean hasExpired(Terms terms) {
    return checkpoint.elapsedMillis() > terms.expiresMillis();
  }

  /** Takes leases as of the checkpoint, and counts them down to that group time. */
  private WorkerInfo.Builder countedDown(WorkerInfo worker, long nowMillis) {
    WorkerInfo.Builder counted = worker.toBuilder().clearHeld();
    for (ClaimedTask held : worker.getHeldList()) {
      counted.addHeld(held.toBuilder().setLeaseMs(countedDown(held.getLeaseMs(), nowMillis)));
    }
    return counted;
  }

  /**
   * A restart of all replicas loses the time since the last entry, and must not make a lease grow.
   * So a lease is counted down only until another entry is due, and after a restart from there.
   */
  private long countedDown(long leaseMillis, long nowMillis) {
    long passedMillis = nowMillis - checkpoint.timeMillis();
    long leftMillis = leaseMillis - Math.min(passedMillis, Beat.unloggedMillisFor(leaseMillis));
    if (restartMillis.isPresent()) {
      long thenMillis = leaseMillis + (checkpoint.timeMillis() - restartMillis.getAsLong());
      leftMillis = Math.min(leftMillis, thenMillis - Beat.unloggedMillisFor(thenMillis));
    }
    return Math.max(0, leftMillis);
  }

  private Reply describe(String zone, Opened opened, long position) {
    long nowMillis = checkpoint.timeMillis();
    WorkerInfo.Builder worker =
        countedDown(board.worker(zone, opened.worker(), nowMillis), nowMillis);
    return Reply.newBuilder()
        .setPosition(position)
        .setReplayed(opened.replayed())
        .setSessionOpened(
            SessionOpened.newBuilder()
                .setSession(opened.session())
                .setWorker(opened.worker())
                .addAllHeld(worker.getHeldList())
                .setHeldTruncated(worker.getHeldTruncated()))
        .build();
  }

  /**
   * A recovery may have lost sessions and tokens that devices still have. Were their numbers given
   * out again, one device would get another's results, or complete its task.
   */
  static long numbersPassedOverAt(Checkpoint checkpoint) {
    return NUMBERS_PER_ERA * eraAt(checkpoint);
  }

  private static long eraAt(Checkpoint checkpoint) {
    return checkpoint.views().isEmpty() ? 0 : checkpoint.views().getLast().view().epoch().era();
  }

  private Verdict check(String zone, String session, long seq) {
    return sessions.check(zone, session, seq, checkpoint.elapsedMillis());
  }

  private boolean isForeign(String actingAs, String zone, String session) {
    return Ownership.usesForeignSession(
        actingAs, zone, session, sessions, checkpoint.elapsedMillis());
  }

  private boolean isInOrder(Session session, long after, boolean afterApplied) {
    return isInOrder(session, after)
        && !(afterApplied && sessions.isAborted(session, after, checkpoint.elapsedMillis()));
  }

  private boolean isInOrder(Session session, long after) {
    return after == 0 || sessions.isDecided(session, after, checkpoint.elapsedMillis());
  }

  private Reply resolvedAsDone(String zone, Reply original, long position) {
    return resolved(Resolved.newBuilder().setOriginal(original), position).toBuilder()
        .addAllRevoked(revokedOf(zone, holdsClaimedIn(original)))
        .build();
  }

  private List<String> revokedOf(String zone, List<Hold> holds) {
    return holds.stream()
        .filter(hold -> !board.isHeldWith(zone, hold.task(), hold.token()))
        .map(Hold::task)
        .toList();
  }

  private static List<Hold> holdsClaimedIn(Reply result) {
    return claimedIn(result).stream().map(it -> new Hold(it.getId(), it.getToken())).toList();
  }

  private static Reply resolved(Resolved.Builder resolved, long position) {
    return Reply.newBuilder().setPosition(position).setResolved(resolved).build();
  }
}
