package io.viewq.state.tasks;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Invariant;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.rows.Changes;
import io.viewq.rows.Key;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.rows.SharedNames;
import io.viewq.rows.Store;
import io.viewq.rows.UndoLog;
import io.viewq.state.events.LaterEvents;
import io.viewq.state.zones.SplitHistory;
import io.viewq.state.zones.SurrenderedCapacity;
import io.viewq.state.zones.ZoneSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tasks, queues, locks and holders of one group's zones. What it answers depends only on the
 * calls of {@link #beginEntry}, {@link #apply}, {@link #putOff}, {@link #runTimers}, {@link
 * #noteDowntime} and {@link #holdLeasesUntil}, never on what is cached or when it was written back.
 * Its keys in the store start with a byte below 0x80.
 *
 * <p>Each call that may add to the cache trims it first, while no row is in use. The board may also
 * write to the store by itself, under the store's checkpoint: see {@link HeapRoom}.
 */
public final class TaskBoard {
  /** Hears, during a change, of what readers and claims may be waiting for. */
  public interface Listener {
    /**
     * The board is in the middle of the change, so only {@link TaskBoard#claimable} may be called.
     */
    void mayHaveWork(String zone, String queue);

    /** It may not call the board at all. */
    default void hasNewEvent(String zone) {}
  }

  /**
   * The result of an operation that was {@linkplain ResultWriter#runningNumber running} under that
   * number.
   */
  public record Ended(long number, Reply result) {}

  /** Settling a claim takes about as long as drafting rows of this size. */
  private static final long DRAFTED_BYTES_PER_CLAIM = 2 << 10;

  private final RowCache cache;
  private final UndoLog undo;
  private final Tables tables;
  private final TaskIndexing indexing;

  private final Lifecycle lifecycle;
  private final ResultWriter result = new ResultWriter();
  private final Command commands;
  private final BoardReads reads;
  private final Timers timers;
  private final WaitingHolders waitingHolders;

  /**
   * Resumes from the store, with the heap for its cache roughly bounded by {@code cacheBytes}.
   *
   * @param overrunBytes how much more it may take until the next write-back
   * @param hashSalt any number that clients cannot know. Replicas need not share it.
   */
  public TaskBoard(
      Store store,
      long keepFinishedMillis,
      long keepEventsMillis,
      EntryLimits limits,
      long cacheBytes,
      long overrunBytes,
      long hashSalt,
      Listener listener) {
    undo = UndoLog.recover(store, Keys.UNDO_LOG);
    Ledger ledger = new Ledger(store, keepFinishedMillis);
    cache = new RowCache(store, cacheBytes);
    tables =
        Tables.in(cache, overrunBytes, undo, ledger, keepEventsMillis, limits, hashSalt, listener);
    indexing = new TaskIndexing(tables);

    lifecycle = new Lifecycle(tables, indexing);
    commands = new Command(tables, lifecycle, result);
    reads = new BoardReads(tables);
    timers = new Timers(tables, lifecycle);
    waitingHolders = new WaitingHolders(tables, lifecycle);
  }

  /** Returns the shared names of zones. */
  public SharedNames names() {
    return tables.queues().names;
  }

  /** Begins a log entry, whose commands and timers share the {@link EntryLimits}. */
  public void beginEntry() {
    tables.budget().beginEntry();
  }

  /**
   * Applies a valid command and goes on with the {@link #result} that has been begun. A claim that
   * finds nothing changes no task, and leaves {@link #claimable} at 0 for its queues unless a
   * recall is running.
   *
   * @param worker may be empty for an enqueue
   * @return false if the command has more to do than this entry has room for. No task has changed
   *     then, but that a lease may last longer and a recall may have gone on, and a later copy of
   *     the command has no more to do.
   */
  public boolean apply(
      Name zone, Name worker, LoggedCommand command, LogVersion version, long nowMillis) {
    beginOperation(zone, version, worker.length() == 0 ? null : worker);
    try {
      boolean isApplied =
          tables.budget().hasRoom() && commands.apply(zone, worker, command, nowMillis);
      lifecycle.dependants().settleAfterCommand(nowMillis);
      if (!isApplied) {
        keepLeaseOfDeferred(zone.text(), command.holds(), nowMillis);
      }
      return isApplied;
    } catch (Refusal refusal) {
      lifecycle.dependants().settleAfterCommand(nowMillis); // It may have met a recalled task.
      result.other(refusal.reply().build());
      return true;
    }
  }

  /** Returns the writer of all results. */
  public ResultWriter result() {
    return result;
  }

  /** Must hear of each new session, but not of a repeated opening. */
  public void noteOpening(String zone, String worker, LogVersion version) {
    beginOperation(names().of(zone), version, Name.of(worker));
    Resumption.begin(tables, zone, worker);
  }

  /** Keeps the lease of a holder whose command must wait its turn, as if it had been deferred. */
  public void putOff(String zone, List<Hold> holds, LogVersion version, long nowMillis) {
    beginOperation(names().of(zone), version, null);
    keepLeaseOfDeferred(zone, holds, nowMillis);
  }

  public EndingLeases endingLeasesOf(String zone, List<String> workers, long nowMillis) {
    cache.trim();
    return waitingHolders.endingLeasesOf(zone, workers, nowMillis);
  }

  private void keepLeaseOfDeferred(String zone, List<Hold> holds, long nowMillis) {
    for (Hold hold : holds) {
      waitingHolders.keepLease(zone, hold, nowMillis);
      tables.room().make();
    }
  }

  /**
   * Looks up the ids and locks of an enqueue that this replica is about to send, to spare the
   * others that.
   */
  public UnusedIdsHint checkNovelty(String zone, List<UnusedIdsHint.Names> tasks, long nowMillis) {
    cache.trim();
    return UnusedIdsHint.of(tables, zone, tasks, nowMillis);
  }

  /** Reads the rows that finding the task by its id would, and changes nothing. */
  public void lookFor(String zone, String id, long nowMillis) {
    cache.trim();
    Key key = Keys.task(zone, id);
    if (!tables.live().isCached(key)
        && tables.runs().peek(key, 0) == null
        && tables.live().peek(key) == null) {
      var _ = tables.finished().lookUp(key, 0, nowMillis);
    }
  }

  /** Returns what {@link #touchTasks} needs of the held task. */
  public int hashOf(Name zone, LoggedHold hold) {
    return hold.hashIn(zone, tables.live());
  }

  /** See {@link io.viewq.rows.Rows#touch}. */
  public long touchTasks(int[] hashes, int count) {
    return tables.live().touch(hashes, count);
  }

  /** Answers a valid read, without {@code position}. */
  public Reply.Builder read(Request request, long nowMillis) {
    cache.trim();
    try {
      return reads.answer(request, nowMillis);
    } catch (Refusal refusal) {
      return refusal.reply();
    }
  }

  /** Returns what the worker holds. */
  public WorkerInfo worker(String zone, String worker, long nowMillis) {
    cache.trim();
    return reads.worker(zone, worker, nowMillis);
  }

  /** Whether the token is the task's current one. */
  public boolean isHeldWith(String zone, String task, long token) {
    return holderWith(zone, task, token) != null;
  }

  /** Returns the worker that holds the task, or null unless it is held with this token. */
  public @Nullable String holderWith(String zone, String task, long token) {
    return Name.textOf(holderWith(tables.live().keyOf(names().of(zone), task), token));
  }

  public @Nullable Name holderWith(Name zone, LoggedHold hold) {
    return holderWith(hold.keyIn(zone, tables.live()), hold.token);
  }

  private @Nullable Name holderWith(Key task, long token) {
    cache.trim();
    Task found = tables.live().findHeld(task, token);
    return found == null ? null : found.holder;
  }

  /**
   * Returns an unfinished task's queue, after the moves that running updates owe it. A command that
   * names it makes those.
   */
  public @Nullable String comingQueueOf(String zone, String task) {
    cache.trim();
    Task found = tables.peek(Keys.task(zone, task));
    return found == null ? null : tables.states().comingFate(found).queue();
  }

  /**
   * Returns what no listing shows of an unfinished task: its reply's queue, and a delay to come.
   */
  public NewTask unlistedTermsOf(String zone, String task) {
    cache.trim();
    Task found = requireNonNull(tables.peek(Keys.task(zone, task)));
    NewTask.Builder terms =
        NewTask.newBuilder()
            .setDelayMs(found.prerequisites == null ? 0 : found.prerequisites.delayMillis());
    return (found.replyTo == null ? terms : terms.setReplyTo(found.replyTo)).build();
  }

  /** Gives the name of each of the zone's queues to a visitor, which may read the board. */
  public void forEachQueue(String zone, Consumer<String> visitor) {
    Key index = Keys.queuesOf(Name.of(zone));
    for (IndexEntry entry = tables.indexes().first(index);
        entry != null;
        entry = tables.indexes().ceiling(index, entry.rank().next())) {
      visitor.accept(entry.target().secondText());
      cache.trim();
    }
  }

  /** Gives a visitor each capacity in those zones that is not the default. */
  public void forEachCapacity(Set<String> zones, Consumer<SurrenderedCapacity> visitor) {
    for (IndexEntry entry = tables.indexes().first(Keys.capacities());
        entry != null;
        entry = tables.indexes().ceiling(Keys.capacities(), entry.rank().next())) {
      Locks.Lock lock = tables.locks().at(entry.target());
      if (zones.contains(lock.zone.text())) {
        visitor.accept(
            new SurrenderedCapacity(
                lock.zone.text(), entry.target().secondText(), lock.capacity()));
      }
      cache.trim();
    }
  }

  /** Returns about how many tasks claims on the queue could take now; 0 only if there is none. */
  public long claimable(String zone, String queue) {
    TaskQueue found = tables.queues().peek(zone, queue);
    return found == null || quarantine().covers(zone) ? 0 : tables.offers().claimable(found);
  }

  /** The same, less the tasks that are on offer only until a running recall reaches them. */
  public long claimableAfterRecalls(String zone, String queue) {
    long offers = claimable(zone, queue);
    return offers > 0 && tables.bulk().hasRecallIn(zone)
        ? Math.min(
            offers,
            tables.tallies().of(tables.queues().peek(Keys.queue(zone, queue))).of(TaskState.READY))
        : offers;
  }

  /**
   * Returns at least all zones with that prefix that have queues, capacities or events, some of
   * them twice.
   */
  public Stream<String> zonesWithState(String prefix) {
    return Stream.concat(
        tables.queues().zones(prefix),
        Stream.concat(zonesIn(Keys.capacities(), prefix), zonesIn(Keys.formerZones(), prefix)));
  }

  /** Takes an index in {@link ZoneOrder}. */
  private Stream<String> zonesIn(Key index, String prefix) {
    Rank last = ZoneOrder.lastWith(prefix);
    return Stream.<@Nullable IndexEntry>iterate(
            tables.indexes().ceiling(index, ZoneOrder.firstWith(prefix)),
            queue -> queue != null && !last.isBefore(queue.rank()),
            queue -> {
              cache.trim();
              return tables.indexes().ceiling(index, requireNonNull(queue).rank().next());
            })
        .map(queue -> requireNonNull(queue).target().fields().text());
  }

  /** Must hear of the group's splits at its start, and of each further one. */
  public void noteSplits(SplitHistory splits) {
    ZoneSet known = tables.ledger().splits.zones();
    tables.ledger().splits = splits;
    if (splits.zones().involvesSites() && !splits.zones().equals(known)) {
      tables.queues().totals.recountStranded();
    }
    if (splits.zones().splits().size() != known.splits().size()) {
      tables.queues().totals.recountSplitOff(tables.live().finishingSpace()::leaveOut);
    }
    countSome();
    tables.formerZones().noteSites(splits.zones());
  }

  /** Whether {@link #countSome} has work left, as it may after a change of the group's zones. */
  public boolean isCounting() {
    return tables.queues().totals.isCounting();
  }

  /** Goes on with the {@link ZoneTotals}. A replica may call it between any two entries. */
  public void countSome() {
    tables.queues().totals.countSome(tables);
  }

  /** Begins to delete the tasks of the zones that have been split off. */
  public void beginPurge() {
    Purge.begin(tables);
  }

  /** Returns the number that the next event will get. */
  public long eventsEnd() {
    return tables.events().log().end();
  }

  public LaterEvents laterEvents() {
    return new LaterEvents(tables.events().log(), tables.finished()::largeResult);
  }

  /** No token so far is higher. */
  public long lastTicket() {
    return tables.ledger().lastTicket();
  }

  public Stranded stranded() {
    return tables.ledger().stranded;
  }

  /** Returns a time before which {@link #runTimers} has no work, or {@link Long#MAX_VALUE}. */
  public long nextTimerMillis() {
    cache.trim();
    return timers.nextMillis();
  }

  /** The same for the next turn of a {@link Purge}, which {@link #nextTimerMillis} leaves out. */
  public long nextPurgeMillis() {
    Purge purge = tables.ledger().purge;
    return purge == null ? Long.MAX_VALUE : purge.dueMillis();
  }

  /** Whether {@link #runTimers} has any {@link Job}, or work for a wide enqueue, to carry on. */
  public boolean hasJobs() {
    return !tables.jobs().isEmpty()
        || tables.surveys().nextMillis() == 0
        || !tables.pendingLinks().isEmpty();
  }

  /**
   * Whether an enqueue in the zone may be waiting for {@link StepSurveys} or {@link PendingLinks}.
   */
  public boolean isSurveying(String zone) {
    return tables.surveys().isRunningIn(zone) || tables.pendingLinks().hasAnyIn(zone);
  }

  /** Counts the running updates that may change some of the same tasks as that selection. */
  public long updatesOverlapping(String zone, Where where) {
    return tables.bulk().in(zone).stream().filter(it -> it.mayUpdateSomeOf(where)).count();
  }

  /** See {@link Dependants#haveOutcomesToCome}. */
  public boolean hasOutcomesToCome(String zone) {
    return lifecycle.dependants().haveOutcomesToCome(zone);
  }

  /** Returns a time before which no lease or delay ends, or {@link Long#MAX_VALUE} if none runs. */
  public long firstRunningTimerMillis() {
    cache.trim();
    return timers.firstRunningMillis();
  }

  /**
   * Returns when the first requeue was due that {@link #runTimers} has postponed, or {@link
   * Long#MAX_VALUE}. {@link #nextTimerMillis} leaves those out.
   */
  public long firstPostponedMillis() {
    cache.trim();
    return timers.firstPostponedMillis();
  }

  /**
   * Does a bounded part of the work of timers, jobs and reopening locks, and drops what is old.
   *
   * @param leasesDueByMillis stands in for the present, at most, for leases
   * @param requeuesDue it postpones the requeue of a task whose lease is due later
   * @return whether it has requeued, or its jobs have changed, {@code mostRequeues} tasks, and so
   *     may have left some due
   */
  public boolean runTimers(
      LogVersion version,
      long nowMillis,
      long leasesDueByMillis,
      RequeuesDue requeuesDue,
      int mostRequeues,
      boolean mayPurge) {
    beginOperation(Name.EMPTY, version, null); // Timers belong to no zone.
    return timers.run(nowMillis, leasesDueByMillis, requeuesDue, mostRequeues, mayPurge);
  }

  /** Returns the number from which on this replica keeps events. */
  public long firstKeptEvent() {
    return tables.events().log().first();
  }

  /** Follows {@link #runTimers}, with the sender's {@link #firstKeptEvent}. */
  public void dropFormerZones(long firstKeptEvent) {
    tables.formerZones().dropSome(firstKeptEvent);
  }

  /** Must follow each {@link #runTimers}, which ends one operation at most. */
  public @Nullable Ended takeEnded() {
    Ended ended = tables.bulk().ended;
    tables.bulk().ended = null;
    return ended;
  }

  /** Takes the time that group time has missed in all. Must come before each entry. */
  public void noteDowntime(long millis) {
    if (millis != tables.ledger().downtimeMillis) {
      wallClock().noteBreak();
    }
    tables.finished().noteDowntime(millis);
  }

  /**
   * Takes the cluster and the group's era, for the cursors of events. Must come before each entry.
   */
  public void noteEra(long clusterId, long era) {
    tables.events().log().noteEra(clusterId, era);
  }

  /** Takes the position of the next message, for its events. */
  public void notePosition(long position) {
    tables.events().notePosition(position);
  }

  public WallClock wallClock() {
    return tables.ledger().wallClock;
  }

  /** See {@link io.viewq.state.events.EventLog#digest}. */
  public long eventDigest() {
    return tables.events().log().digest();
  }

  /** Lets no lease end before that group time. */
  public void holdLeasesUntil(long millis) {
    timers.holdLeasesUntil(millis);
  }

  /** Lets no queue's {@code requeue_grace_ms} end a lease before that group time either. */
  public void holdGracesUntil(long millis) {
    tables.ledger().gracesHeldUntilMillis = millis;
  }

  /** Makes every later token, and every id that is made up, come from above that number. */
  public void skipTokensTo(long number) {
    tables.ledger().skipTicketsTo(number);
    tables.recentKeys().forgetAll(); // What a sender saw may have been lost in a recovery.
  }

  /**
   * Must follow each {@link #skipTokensTo} of a view. The first puts any {@link RestoredTokens}
   * above those skipped, and that many further.
   */
  public void dateRestoredTokens(long offset) {
    tables.ledger().liftRestoredTokens(offset);
  }

  public Quarantine quarantine() {
    return tables.ledger().quarantine;
  }

  /** Quarantines all zones, and voids all tokens. Must follow the era's {@link #skipTokensTo}. */
  public void beginQuarantine(long era, long keptPosition) {
    tables.room().make();
    boolean isRenewing = quarantine().isRenewingTokens();
    quarantine().begin(era, keptPosition);
    if (!isRenewing) {
      tables.jobs().add(TokenRenewal.ofAll(tables.ledger()));
    }
  }

  /** Lets the zones with that prefix out of the quarantine, whose tokens must all be renewed. */
  public void resume(ZonePrefix zonePrefix) {
    Invariant.check(!quarantine().isRenewingTokens(), "a zone was resumed with old tokens");
    tables.room().make();
    quarantine().resume(zonePrefix);
    if (tables.leases().suspendedFrom(Rank.LOWEST) != null) {
      tables.jobs().add(new LeaseRestart(Rank.LOWEST));
    }
  }

  /** Whether the worker holds any task in that zone. */
  public boolean isHolder(String zone, String worker) {
    cache.trim();
    tables.room().settleClaimsOf(Name.of(worker));
    return !tables.indexes().isEmpty(Keys.heldBy(Name.of(zone), Name.of(worker)));
  }

  /** Changes the bound on the heap for its cache. */
  public void resize(long cacheBytes) {
    cache.resize(cacheBytes);
  }

  /** Whether unwritten changes have outgrown the cache, so that it is time to write back. */
  public boolean needsWriteBack() {
    return cache.needsWriteBack() || !undo.isEmpty();
  }

  /** See {@link RowCache#needsWriteBackSoon}. */
  public boolean needsWriteBackSoon() {
    return cache.needsWriteBackSoon();
  }

  /** See {@link RowCache#beginCarrying}. */
  public void beginCarrying() {
    cache.beginCarrying();
  }

  public void stopCarrying() {
    cache.stopCarrying();
  }

  /** See {@link RowCache#draft}. */
  public long draft(long budgetBytes) {
    cache.stopCarryingIfFull();
    long leftBytes = budgetBytes;
    if (!cache.isCarrying()) {
      int claims =
          (int) Math.min(tables.held().fresh.size(), budgetBytes / DRAFTED_BYTES_PER_CLAIM);
      tables.room().settleSomeClaims(claims);
      leftBytes -= claims * DRAFTED_BYTES_PER_CLAIM;
    }
    return cache.draft(leftBytes);
  }

  /** Returns the size of the changes that the store does not have yet. */
  public long unwrittenBytes() {
    return cache.unwrittenBytes();
  }

  /** Returns how many tasks are unfinished. */
  public long taskCount() {
    return tables.live().count() + tables.runs().taskCount();
  }

  /** Should come before {@link #writeBack}, which would do the same without a bound on the heap. */
  public void settleClaims() {
    if (!cache.isCarrying()) {
      tables.room().settleClaims();
    }
  }

  /** Hands over all unwritten changes. The store has them before the next call. */
  public void writeBack(Changes changes) {
    if (!cache.isCarrying()) {
      tables.held().fresh.settleSome(Integer.MAX_VALUE, () -> {});
    }
    tables.runs().flush(cache.isCarrying());
    tables.finished().flush();
    cache.writeBack(changes);
    tables.runs().writeBack(changes);
    tables.finished().writeBack(changes);
    tables.events().log().writeBack(changes);
    tables.bulk().writeBack(changes);
    tables.live().finishingSpace().writeBack(changes);
    tables.ledger().writeBack(changes);
    undo.commit(changes);
  }

  /** For tests of its structure. */
  Tables tables() {
    return tables;
  }

  private void beginOperation(Name zone, LogVersion version, @Nullable Name worker) {
    tables.events().actAs(worker);
    tables.room().make();
    tables.budget().beginOperation(zone, version);
    tables.ledger().noteOperation();
    IdleQueueSearch.beginIfDue(tables);
  }
}
