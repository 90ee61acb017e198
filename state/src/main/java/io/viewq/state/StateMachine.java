package io.viewq.state;

import io.viewq.group.Checkpoint;
import io.viewq.group.Invariant;
import io.viewq.group.View;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.Store;
import io.viewq.state.former.OldFormats;
import io.viewq.state.levels.LevelException;
import io.viewq.state.sessions.OperationVerdict;
import io.viewq.state.sessions.Session;
import io.viewq.state.sessions.SessionTable;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.Stranded;
import io.viewq.state.tasks.TaskBoard;
import io.viewq.state.tasks.UnusedIdsHint;
import io.viewq.state.tasks.WallClock;
import io.viewq.state.validation.ValidRequest;
import io.viewq.state.zones.SplitCounters;
import io.viewq.state.zones.ZoneSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state: tasks behind the deduplication table. It is a function of the delivered
 * sequence alone, so it has no clock, and knows nothing of who is waiting on this replica.
 */
public final class StateMachine {
  /** Hears, during a change, of all that could end a claim's wait. */
  public interface Listener extends TaskBoard.Listener {
    void decided(Session session, long seq);

    /** An operation that took several entries has its result. */
    void ended(String session, long seq, Reply result);

    void superseded(String session);
  }

  /** After a longer outage, holders get {@link #LEASE_GRACE_MILLIS} to extend their leases. */
  public static final long SHORT_OUTAGE_MILLIS = 5_000;

  public static final long LEASE_GRACE_MILLIS = 30_000;

  /** Eras rise by one a second. Tokens stay below 2^53, where JSON's numbers are exact. */
  static final long NUMBERS_PER_ERA = 1 << 20;

  private static final long LEAST_DATED_NUMBER = NUMBERS_PER_ERA << 30;

  private final DispatchConfig config;
  private final Store store;
  private final Listener listener;
  private final OwnedZones zones;

  private final GroupLevel level;
  private final StateReplies replies;
  private final SessionRules rules;
  private final Forecasts forecasts;
  private final EraRules eras = new EraRules(this);
  private final Lookahead lookahead = new Lookahead(this);

  private long cacheBytes;
  private SessionTable sessions;
  private TaskBoard board;
  private RevocationTable revocations;
  private Checkpoint checkpoint;
  private Checkpoint writtenBack;
  private long historyName;

  public StateMachine(DispatchConfig config, Store store, Listener listener) {
    this.config = config;
    this.store = store;
    this.listener = listener;

    this.level = new GroupLevel(config.program());
    this.zones = new OwnedZones();
    this.replies = new StateReplies(this);
    this.rules = new SessionRules(this, replies, listener);
    this.forecasts = new Forecasts(this, rules, replies);
    this.cacheBytes = config.cacheBytes();
    load();
  }

  /** Forgets all that is cached, and resumes from the store. */
  public void reload() {
    load();
  }

  public Checkpoint checkpoint() {
    return checkpoint;
  }

  public ResultDigest resultDigest() {
    // Release 0.4.0 leaves the zones out until a new group has logged its level.
    long ofZones = level.isLogged() ? zones.digestIn(era()) : 0;
    return new ResultDigest(
        checkpoint.position(), sessions.digest() ^ board.eventDigest() ^ ofZones);
  }

  /** Moves on to a checkpoint. The messages up to it must be applied before the next write-back. */
  public void advanceTo(Checkpoint next) {
    Invariant.check(next.position() > checkpoint.position(), "a position was delivered twice");
    Invariant.check(next.elapsedMillis() >= checkpoint.elapsedMillis(), "group time went back");
    checkpoint = next;
    board.noteDowntime(next.elapsedMillis() - next.timeMillis());
    markEvents();
    board.beginEntry();
    if (zones.isPurgeDue()) {
      zones.notePurgeBegun();
      board.beginPurge();
    }
  }

  /** A new group's first writes may follow its level in the same entry. */
  private Outcome raiseLevel(Ordered.Level rise, long position) {
    Outcome outcome = level.apply(rise, position);
    markEvents();
    return outcome;
  }

  private void markEvents() {
    long name = level.logVersion().isAtLeast(LogVersion.V9) ? historyName : 0;
    board.noteEra(config.clusterId() + name, eraAt(checkpoint));
  }

  /** Lists the unfinished tasks of the zones that it owns. */
  public void saveAllTasksTo(ZoneSource source) {
    OwnedZones.Loss all = new OwnedZones.Loss(Set.of(""), zones.share()::owns);
    new SurrenderedZones(this, all).saveTasksTo(source);
  }

  /** Must follow each entry's messages. See {@link OwnedZones#forkIfDue}. */
  public boolean forkIfDue(ZoneSource source) {
    Optional<OwnedZones.Loss> lost = zones.takeSurrendered();
    if (lost.isPresent()) {
      new SurrenderedZones(this, lost.get()).saveTasksTo(source);
    }
    if (!zones.isForkDue() || !zones.forkIfDue(source, checkpoint, splitPoint())) {
      return false;
    }
    board.noteSplits(zones.splits());
    return true;
  }

  private SplitCounters.Point splitPoint() {
    return new SplitCounters.Point(
        config.group(), numbersPassedOverAt(checkpoint) + checkpoint.position(), board.eventsEnd());
  }

  public Outcome apply(Ordered message, long position) {
    board.notePosition(position);
    // The sequencer's word counts. Another's only serves until then, so that every event has a
    // time.
    if (message instanceof Ordered.Timer || wallOffsetMillis() == WallClock.NO_OFFSET) {
      board.wallClock().set(message.wallOffsetMillis(), checkpoint.timeMillis());
    }
    return message instanceof LoggedWrite write
        ? rules.apply(write, position)
        : applyOtherThanWrite(message, position);
  }

  private Outcome applyOtherThanWrite(Ordered message, long position) {
    Reply foreign = zones.refusalFor(zoneOf(message));
    Reply denial = foreign != null ? foreign : denialOf(message);
    if (denial != null) {
      return () -> denial;
    }
    return switch (message) {
      case LoggedWrite _ -> throw new Invariant.Violation("a write was taken for another message");
      case Ordered.Zones change -> {
        zones.apply(change, position, era(), splitPoint(), this::zonesWithState);
        board.noteSplits(zones.splits());
        yield Outcome.NONE;
      }
      case Ordered.Revocations change -> revocations.apply(change);
      case Ordered.Resume resume ->
          eras.apply(resume.request().getResume(), resume.version(), position);
      case Ordered.Level rise -> raiseLevel(rise, position);
      case Ordered.AboutSession about -> rules.apply(about, position);
      case Ordered.Timer timer -> {
        long nowMillis = checkpoint.timeMillis();
        board.holdLeasesUntil(timer.graceEndMillis());
        long dueByMillis = Math.min(nowMillis, timer.leasesDueByMillis());
        boolean isUsedUp =
            board.runTimers(
                timer.version(),
                nowMillis,
                dueByMillis,
                timer.requeuesDue(),
                timer.mostRequeues(),
                timer.mayPurge());
        board.dropFormerZones(timer.firstKeptEvent());
        rules.rememberEnded(position);
        yield isUsedUp ? new Outcome.RequeuesUsedUp() : Outcome.NONE;
      }
      case Ordered.LeaseNotice notice -> {
        board.putOff(
            notice.zone(), List.of(notice.hold()), notice.version(), checkpoint.timeMillis());
        yield Outcome.NONE;
      }
    };
  }

  private @Nullable Reply denialOf(Ordered message) {
    if (message instanceof Ordered.Resume resume) {
      return revocations.refusalOf(resume.request(), era());
    }
    return message instanceof Ordered.AboutSession about
        ? revocations.refusalOf(about.request(), era())
        : null;
  }

  private static String zoneOf(Ordered message) {
    return switch (message) {
      case Ordered.LeaseNotice notice -> notice.zone();
      case Ordered.AboutSession about -> about.request().getZone();
      default -> "";
    };
  }

  public OwnedZones zones() {
    return zones;
  }

  public void beginZones(ZoneSource source) {
    historyName = source.historyName();
    zones.begin(source.first(), store, (owned, position) -> source.owned(position, owned));
    board.noteSplits(zones.splits());
  }

  public long eventsEnd() {
    return board.eventsEnd();
  }

  /**
   * Returns the highest position, token or session's number so far. A sum of two dates is left out,
   * since a site's tokens begin here, and the date of its own recovery has to pass them.
   */
  public long lastNumber() {
    long position = checkpoint.position();
    long passedOver = position < LEAST_DATED_NUMBER ? numbersPassedOverAt(checkpoint) : 0;
    return Math.max(passedOver + position, board.lastTicket());
  }

  public long firstKeptEvent() {
    return board.firstKeptEvent();
  }

  private Stream<String> zonesWithState(String prefix) {
    return Stream.concat(
        board.zonesWithState(prefix),
        sessions.zonesWithSessions(prefix, checkpoint.elapsedMillis()));
  }

  EraRules eras() {
    return eras;
  }

  public StateReplies replies() {
    return replies;
  }

  public Lookahead lookahead() {
    return lookahead;
  }

  public Forecasts forecasts() {
    return forecasts;
  }

  /** Must not be kept, since a {@link #reload} replaces it. */
  SessionTable sessions() {
    return sessions;
  }

  /** Must not be kept, since a {@link #reload} replaces it. */
  public TaskBoard board() {
    return board;
  }

  public GroupLevel level() {
    return level;
  }

  public RevocationTable revocations() {
    return revocations;
  }

  public boolean takesTokens() {
    return revocations.isCompleteIn(era());
  }

  public long era() {
    return numbersPassedOverAt(checkpoint) / NUMBERS_PER_ERA;
  }

  public void apply(View view) {
    // The groups of an added site begin above the numbers of its zones' former owners.
    long inherited = checkpoint.index() == 1 ? checkpoint.position() - 1 : 0;
    board.skipTokensTo(Math.max(inherited, numbersPassedOverAt(checkpoint)));
    // Two clusters may be restored from one backup in the same second. Half of the era stays free.
    long tokenOffset = Math.floorMod(config.clusterId(), NUMBERS_PER_ERA / 2);
    board.dateRestoredTokens(tokenOffset);
    if (view.cause() == View.Cause.NEW_ERA) {
      eras.begin(tokenOffset);
    }
    if (view.outageMillis() > SHORT_OUTAGE_MILLIS) {
      board.holdLeasesUntil(checkpoint.timeMillis() + LEASE_GRACE_MILLIS);
    }
    if (view.outageMillis() == Long.MAX_VALUE && firstRunningTimerMillis() < Long.MAX_VALUE) {
      replies.noteRestart();
    }
  }

  /** Returns the elapsed time that goes with a group time at or after the checkpoint. */
  public long elapsedAt(long groupMillis) {
    return checkpoint.elapsedMillis() + (groupMillis - checkpoint.timeMillis());
  }

  /** See {@link Store#rehearse}. */
  public @Nullable CompletableFuture<?> rehearse(Runnable lookUps) {
    return store.rehearse(lookUps);
  }

  public void lookFor(String zone, String task) {
    board.lookFor(zone, task, checkpoint.timeMillis());
  }

  /** See {@link TaskBoard#checkNovelty}. It knows nothing of any request but an enqueue. */
  public UnusedIdsHint checkNovelty(ValidRequest request) {
    return request.command() == Write.CommandCase.ENQUEUE
        ? board.checkNovelty(request.zone(), request.newTasks(), checkpoint.timeMillis())
        : UnusedIdsHint.UNKNOWN;
  }

  /** See {@link WallClock#offsetMillis}. */
  public long wallOffsetMillis() {
    return board.wallClock().offsetMillis();
  }

  public Stranded stranded() {
    return board.stranded();
  }

  public long claimable(String zone, String queue) {
    return board.claimable(zone, queue);
  }

  /** See {@link TaskBoard#claimableAfterRecalls}. */
  public long claimableAfterRecalls(String zone, String queue) {
    return board.claimableAfterRecalls(zone, queue);
  }

  /**
   * Only a delivery moves the time on, so a group that falls quiet needs one more to drop its
   * results. They would otherwise pin files that are full of other groups' expired results.
   */
  public long nextTimerMillis() {
    long keptMillis = sessions.emptyAtMillis() - checkpoint.elapsedMillis();
    long dropMillis = keptMillis > 0 ? checkpoint.timeMillis() + keptMillis : Long.MAX_VALUE;
    return zones.isPurgeDue() ? 0 : Math.min(board.nextTimerMillis(), dropMillis);
  }

  /** See {@link TaskBoard#nextPurgeMillis}. */
  public long nextPurgeMillis() {
    return board.nextPurgeMillis();
  }

  /** See {@link TaskBoard#isCounting}. */
  public boolean isCounting() {
    return board.isCounting();
  }

  public void countSome() {
    board.countSome();
  }

  public boolean hasJobs() {
    return board.hasJobs();
  }

  /** See {@link TaskBoard#firstRunningTimerMillis}. */
  public long firstRunningTimerMillis() {
    return board.firstRunningTimerMillis();
  }

  /** See {@link TaskBoard#firstPostponedMillis}. */
  public long firstPostponedMillis() {
    return board.firstPostponedMillis();
  }

  public void setCacheBytes(long cacheBytes) {
    this.cacheBytes = cacheBytes;
    sessions.resize(sessionsShare());
    board.resize(cacheBytes - sessionsShare());
  }

  public long unwrittenTaskBytes() {
    return board.unwrittenBytes();
  }

  public boolean needsWriteBack() {
    return sessions.needsWriteBack() || board.needsWriteBack();
  }

  public boolean needsWriteBackSoon() {
    return sessions.needsWriteBackSoon() || board.needsWriteBackSoon();
  }

  /** See {@link io.viewq.rows.RowCache#beginCarrying}. */
  public void beginCarrying() {
    board.beginCarrying();
    sessions.beginCarrying();
  }

  public void stopCarrying() {
    board.stopCarrying();
    sessions.stopCarrying();
  }

  /**
   * Encodes rows of about that much heap for the next write-back, and returns whether any may be
   * left.
   */
  public boolean draft(long budgetBytes) {
    return sessions.draft(board.draft(budgetBytes)) <= 0;
  }

  /** Brings the store up to the checkpoint. Tasks and results must get there in one step. */
  public void writeBack() {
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

  public Checkpoint writtenBack() {
    return writtenBack;
  }

  private void load() {
    level.load(store);
    if (!OldFormats.isServable(store)) {
      // A recovery may have gone back to such a state. Refusing its snapshot would stop the group.
      throw LevelException.beforeLevel2("group " + config.group() + " has a state");
    }
    String cluster = Long.toUnsignedString(config.clusterId(), 36);
    LongFunction<String> namePrefix =
        number -> cluster + "-" + zones.lineage().groupOfSession(number, config.group()) + "-";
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

    sessions =
        new SessionTable(
            store, namePrefix, board.names(), config.retryWindowMillis(), sessionsShare());
    revocations = new RevocationTable(store);
    zones.load(store);
    board.noteSplits(zones.splits());
    checkpoint = store.checkpoint();
    writtenBack = checkpoint;
  }

  private long sessionsShare() {
    return cacheBytes / 3;
  }

  /**
   * Results are most of what is written, and one delivery of small claims can have gigabytes of
   * them. So they go to the store as they come, under the old checkpoint. That is safe, as nothing
   * stored refers to them yet, and delivering again after a crash writes the same bytes under the
   * same keys.
   */
  void spillResults() {
    if (sessions.needsSpill()) {
      store.write(writtenBack, sessions::spill);
    }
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

  OperationVerdict check(String zone, String session, long seq) {
    return sessions.check(zone, session, seq, checkpoint.elapsedMillis());
  }

  boolean isForeign(String actingAs, String zone, String session) {
    return Ownership.usesForeignSession(
        actingAs, zone, session, sessions, checkpoint.elapsedMillis());
  }
}
