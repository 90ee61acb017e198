package io.viewq.service;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Delivery;
import io.viewq.group.Group;
import io.viewq.group.Invariant;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.Reply;
import io.viewq.rows.DiskRoom;
import io.viewq.rows.Store;
import io.viewq.state.CapacityList;
import io.viewq.state.DispatchConfig;
import io.viewq.state.GapPage;
import io.viewq.state.LogMessage;
import io.viewq.state.LogReader;
import io.viewq.state.Ordered;
import io.viewq.state.Outcome;
import io.viewq.state.QueuePage;
import io.viewq.state.ResultDigest;
import io.viewq.state.StateMachine;
import io.viewq.state.UnfinishedPage;
import io.viewq.state.access.RevocationSource;
import io.viewq.state.former.OldFormats;
import io.viewq.state.levels.LevelSource;
import io.viewq.state.tasks.Stranded;
import io.viewq.state.validation.ValidRequest;
import io.viewq.state.zones.ZoneSource;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one group's task service. It owns no thread, socket, file or clock: a host feeds
 * it events, all on one thread, and calls {@link #drain} after each run of them.
 *
 * <p>It joins two halves. The {@link StateMachine} is the same on every replica. The {@link
 * Service} looks after the requests that came to this one.
 */
public final class Dispatcher implements Application {
  /** How often the host calls {@link #tick}. */
  public static final int TICK_MILLIS = 50;

  /** Such an entry is worth a thread's waking, so the host must not put it off. */
  private static final int LARGE_ENTRY_BYTES = 4 << 10;

  /** Hears where an operation of several entries took effect. Its reply has only where it ended. */
  public interface FirstEntries {
    void began(String session, long seq, long position);
  }

  private final Store store;
  private final Group group;
  private final Executor thread;
  private final Waiters waiters;
  private final ApplyGuard guard = new ApplyGuard();
  private final ServingState standing;
  private final StateMachine state;
  private final Service service;
  private final SlicedWriteBack writeBack;
  private final FetchingDeliveries deliveries;
  private final DigestPublisher digestPublisher;
  private final BulkPace bulkPace;
  private final BackgroundTime backgroundTime;
  private final Clock clock;

  // Made once: under the node's compiler flags, making a lambda is a call into the JVM.
  private final Runnable applyFetched;
  private final Runnable applyWaiting;
  private final Runnable drainService;
  private final Runnable tickService;
  private final Runnable tickState = this::tickState;

  private @Nullable ZoneSource zoneSource;
  private long reportedPosition;
  private volatile boolean isQuarantined;
  private FirstEntries firstEntries = (_, _, _) -> {};

  /** Completes on the dispatcher's thread, once the latest restore has been committed. */
  private CompletableFuture<Void> restored = CompletableFuture.completedFuture(null);

  /** Makes a dispatcher that is alone on its node, and so needs no bounds but its own. */
  public Dispatcher(DispatchConfig config, Store store, Group group, Clock clock, Executor thread) {
    this(
        config,
        store,
        group,
        clock,
        thread,
        new RequestMemory(Long.MAX_VALUE / 2, 0, Long.MAX_VALUE / 2));
  }

  /**
   * Resumes from the store's checkpoint.
   *
   * @param thread runs a task on the dispatcher's thread, later, and then {@link #drain}
   * @param memory the same for all the dispatchers of a node
   */
  public Dispatcher(
      DispatchConfig config,
      Store store,
      Group group,
      Clock clock,
      Executor thread,
      RequestMemory memory) {
    this.store = store;
    this.group = group;
    this.thread = thread;
    this.clock = clock;
    this.bulkPace = memory.bulkPace();
    this.backgroundTime = memory.backgroundTime;
    this.waiters = new Waiters(memory.waitsElsewhere);
    this.standing = new ServingState(clock);
    this.state = new StateMachine(config, store, waiters);
    this.service = new Service(state, waiters, standing, memory, group, clock, this::drainAgain);

    this.writeBack = new SlicedWriteBack(state);
    this.deliveries = new FetchingDeliveries(state, this::drainAgain, this::apply);
    this.digestPublisher = new DigestPublisher(state, group, clock);
    this.applyFetched = deliveries::applyFetched;
    this.applyWaiting = deliveries::applyAll;
    this.drainService = service::drain;
    this.tickService = service::tick;
    this.reportedPosition = state.checkpoint().position();
    guard.notePosition(reportedPosition);
  }

  /**
   * Takes any request for one of this group's zones. Unless the caller leaves, it gets one reply
   * within its {@code wait_ms} and 4 seconds.
   */
  public void submit(ValidRequest request, Caller caller) {
    Call call = Call.of(request, caller);
    call.offer(clock.monotonicMillis());
    submit(call, call.offeredMillis());
  }

  /** The same for a call that another thread has {@linkplain Call#offer offered}. */
  public void submit(Call call, long nowMillis) {
    try {
      service.submit(call, nowMillis);
    } catch (RuntimeException | Error thrown) {
      guard.fail(thrown);
    }
  }

  /** Runs the timers. */
  public void tick() {
    applyAll();
    guard.runEvenIfFailed(tickService);
    guard.run(tickState);
  }

  private void tickState() {
    digestPublisher.tick();
    long beganMillis = clock.monotonicMillis();
    if (state.isCounting()
        && !standing.isRestoring()
        && !standing.hasDeparted()
        && backgroundTime.isLeft(beganMillis)) {
      state.countSome();
      backgroundTime.spend(beganMillis, clock.monotonicMillis());
    }
  }

  /** Acts on the events since the last call, in batches. */
  public void drain() {
    guard.run(applyFetched);
    Checkpoint checkpoint = state.checkpoint();
    if (checkpoint.position() != reportedPosition && !guard.hasFailed()) {
      reportedPosition = checkpoint.position();
      group.applied(checkpoint);
    }
    if (isQuarantined != (state.board().quarantine().era() != 0)) {
      isQuarantined = !isQuarantined;
    }
    guard.runEvenIfFailed(drainService);
    if (writeBack.isUnderWay()) {
      if (standing.isRestoring() || standing.hasDeparted()) {
        writeBack.end();
      } else {
        guard.run(writeBack::step);
      }
    }
    if (service.hasReadsToAnswer() || writeBack.isUnderWay()) {
      drainAgain();
    }
  }

  /** Whether a delivery from another sender may end a wait here, and so should not be put off. */
  public boolean hasWaitingClaims() {
    return waiters.hasAny();
  }

  /** Whether a late {@link #tick} could delay an answer, or the end of a lease or a delay. */
  public boolean hasTimers() {
    return standing.isSequencer() || service.hasCalls();
  }

  /** Whether a job is under way, so that the smallest delivery may take milliseconds to apply. */
  public boolean hasJobs() {
    return !standing.isRestoring() && !standing.hasDeparted() && state.hasJobs();
  }

  /** Whether a delivery should not be put off, because the replica's lag is judged by it. */
  public static boolean isLarge(Delivery delivery) {
    return delivery.sizeBytes() >= LARGE_ENTRY_BYTES;
  }

  /** Gives away the claims that are waiting, unanswered, for a replica that is about to leave. */
  public void passWaitsTo(BiConsumer<ValidRequest, Caller> other) {
    applyAll();
    service.passWaitsTo(other);
  }

  /**
   * Gives all unfinished tasks to the zone source, as if it gave up every zone. It changes nothing.
   */
  public void saveAllTasks() {
    applyAll();
    state.saveAllTasksTo(requireNonNull(zoneSource));
  }

  /** See {@link GapPage#read}. */
  public GapPage gap(long afterPosition, long from) {
    applyAll();
    return GapPage.read(state, afterPosition, from);
  }

  public CapacityList capacities() {
    applyAll();
    return CapacityList.read(state);
  }

  /** See {@link UnfinishedPage#read}. */
  public Optional<UnfinishedPage> unfinished(String from) {
    applyAll();
    return UnfinishedPage.read(state, from);
  }

  /** See {@link QueuePage#read}. */
  public Optional<QueuePage> queues(String from) {
    applyAll();
    return QueuePage.read(state, from, Limits.TASKS_PER_REQUEST);
  }

  /**
   * Says that the replica has left its group for good. Every request is answered at once, from now
   * on too, and the store is no longer used.
   */
  public void depart() {
    applyAll();
    service.depart();
  }

  /**
   * Names who must stop the replica after a failure. By then the dispatcher acts as if it had
   * {@linkplain #depart departed}, and the store stays as the last write-back left it.
   */
  public void onFailure(Consumer<ApplyFailure> host) {
    guard.setHandler(
        failure -> {
          service.depart();
          host.accept(failure);
        });
  }

  /** For the simulator's checkers. */
  public void reportTo(FirstEntries firstEntries) {
    this.firstEntries = firstEntries;
  }

  /**
   * Sets what tells at once that the role of sequencer is lost. The status comes behind all
   * deliveries, and a timer message that is sent meanwhile would take them for an outage.
   */
  public void setRoleCheck(BooleanSupplier isStillSequencer) {
    standing.setRoleCheck(isStillSequencer);
  }

  /** Sets whether enqueues are refused for lack of disk space. */
  public void setDiskLow(boolean diskLow) {
    service.setDiskLow(diskLow);
  }

  /** Sets what tells whether the disks have room for other operations, and for how many at once. */
  public void setDiskRoom(DiskRoom room) {
    service.setDiskRoom(room);
  }

  /** Sets how long ago a lease must have ended for its task to be requeued. */
  public void setRequeueLag(Supplier<Lag> lag) {
    service.setRequeueLag(lag);
  }

  /** Sets whether enqueues are refused to leave room in the log for a replica to catch up. */
  public void setLogCrowded(boolean logCrowded) {
    service.setLogCrowded(logCrowded);
  }

  /** Sets from where the group learns which zones it owns. Call it before the first delivery. */
  public void setZoneSource(ZoneSource source) {
    zoneSource = source;
    state.beginZones(source);
    service.directory().setZoneSource(source);
  }

  /** Whether the reply says that the group does not own the request's zone, and so did nothing. */
  public static boolean isForeignZone(Reply reply) {
    return isSplitOffZone(reply)
        || reply.getFailure().getCause() == FailureCause.ZONE_GIVEN_TO_SITE;
  }

  /** Whether a split is the reason for that, so that an earlier copy may have been applied. */
  public static boolean isSplitOffZone(Reply reply) {
    return reply.getFailure().getCause() == FailureCause.ZONE_SPLIT_OFF;
  }

  /** Sets from where the group learns the cluster's level. Call it before the first delivery. */
  public void setLevelSource(LevelSource source) {
    state.level().setSource(source, state.checkpoint().position());
  }

  /** Sets from where the group copies the revocations. Until it has, it takes no token. */
  public void setRevocationSource(RevocationSource source) {
    service.directory().setRevocationSource(source);
  }

  /** Returns what the group lacked from the directory a moment ago. For any thread. */
  public Optional<Unconfirmed> unconfirmed() {
    return Optional.ofNullable(service.directory().unconfirmed());
  }

  /** Whether any of the group's zones waited for a resume a moment ago. For any thread. */
  public boolean isQuarantined() {
    return isQuarantined;
  }

  /** Replaces {@link DispatchConfig#cacheBytes}. Unwritten rows beyond it go to the store. */
  public void setCacheBytes(long cacheBytes) {
    guard.run(() -> state.setCacheBytes(cacheBytes));
    if (state.needsWriteBack()) {
      writeBack();
    }
  }

  /**
   * Writes all cached changes to the store. Once the host has made the store durable, it passes the
   * checkpoint to {@link Group#saved}. While a restore is being committed, this writes nothing and
   * returns the checkpoint that the store had before.
   */
  public Checkpoint writeBack() {
    applyAll();
    if (!standing.isRestoring()) {
      guard.run(writeBack::finish);
    }
    return state.writtenBack();
  }

  /** The same in slices, between which the group serves. It ends on the dispatcher's thread. */
  public void writeBackInSlices(Consumer<Checkpoint> done) {
    writeBack.begin(done);
  }

  /** Returns the group's overdue and dead tasks, as far as this replica has applied. */
  public Stranded stranded() {
    return guard.hasFailed() ? Stranded.NONE : state.stranded();
  }

  /** Returns for how long the oldest requeue has been kept back for holders that may be waiting. */
  public long requeueDelayMillis() {
    return standing.isRestoring() || standing.hasDeparted()
        ? 0
        : Math.max(0, state.checkpoint().timeMillis() - state.firstPostponedMillis());
  }

  /** Returns a hash of the results computed so far, for comparing with other replicas. */
  public ResultDigest resultDigest() {
    return state.resultDigest();
  }

  @Override
  public byte[] backdate(ByteBuffer message, long lostMillis) {
    return LogMessage.backdate(message, lostMillis);
  }

  @Override
  public Optional<byte[]> firstMessage(long timeMillis, long elapsedMillis) {
    return service.clockNewsAt(timeMillis, elapsedMillis);
  }

  @Override
  public boolean canTake(ByteBuffer message) {
    return LogReader.isInKnownFormat(message);
  }

  @Override
  public boolean mayCompress(ByteBuffer message) {
    return LogReader.isOfLevel3(message);
  }

  @Override
  public boolean isOutdated(ByteBuffer message) {
    return OldFormats.isOutdated(message);
  }

  @Override
  public void deliver(Delivery delivery) {
    guard.notePosition(delivery.after().position());
    try {
      if (!guard.hasFailed()) {
        deliveries.add(delivery);
      }
    } catch (RuntimeException | Error thrown) {
      guard.fail(thrown);
    }
  }

  private void apply(Delivery delivery, LogReader reader) {
    advanceTo(delivery.after());
    if (isLarge(delivery) && standing.isServing()) {
      long lagMillis = standing.groupMillis() - delivery.after().timeMillis();
      bulkPace.noteLag(lagMillis, store, clock.monotonicMillis());
    }
    long unwrittenBefore = state.unwrittenTaskBytes();
    List<ByteBuffer> messages = delivery.messages();

    boolean hasDeferred = false;
    boolean hasTimer = false;
    for (int i = 0; i < messages.size(); i++) {
      guard.notePosition(delivery.positionOf(i));
      Ordered message = reader.read(messages.get(i));
      if (message == null) {
        continue; // Every replica skips it, and its position.
      }
      Outcome outcome = state.apply(message, delivery.positionOf(i));
      if (outcome instanceof Outcome.Running(var session, long seq, var isFirst) && isFirst) {
        firstEntries.began(session, seq, delivery.positionOf(i));
      }
      hasDeferred |= outcome instanceof Outcome.Deferred;
      hasTimer |= message instanceof Ordered.Timer;
      service.observe(message, outcome, messages.get(i).remaining());
      if (delivery.local()) {
        service.ordered().delivered(message.tag(), outcome);
      } else {
        service.ordered().deliveredFromOther(message, outcome);
      }
    }
    if (zoneSource != null && state.forkIfDue(zoneSource)) {
      writeBack.finish();
      service.zonesChanged();
    } else if (state.needsWriteBack() || service.needsWriteBackForDisk()) {
      writeBack.finish();
    } else if (state.needsWriteBackSoon()) {
      writeBack.begin();
      // Eight eighths must be encoded while the last one fills. A job's entries would outrun the
      // slices, and the group would then stand still for all that is left.
      state.draft(8 * Math.max(0, state.unwrittenTaskBytes() - unwrittenBefore));
    }
    service.ordered().endEntry(hasDeferred, hasTimer);
  }

  @Override
  public void viewChanged(View view, Checkpoint after) {
    applyAll();
    guard.run(
        () -> {
          advanceTo(after);
          state.apply(view);
          service.viewChanged(view);
        });
  }

  @Override
  public void barrierPassed(long barrier) {
    deliveries.runBehind(() -> service.barrierPassed(barrier));
  }

  @Override
  public void statusChanged(Status status) {
    applyAll();
    standing.setStatus(status);
  }

  @Override
  public CompletableFuture<Snapshot> snapshot() {
    return freeze(store::snapshot);
  }

  /** Freezes the state for a {@link BackupRestore}. */
  public CompletableFuture<Snapshot> backup() {
    return freeze(store::backup);
  }

  private CompletableFuture<Snapshot> freeze(Supplier<Snapshot> frozen) {
    if (!standing.hasDeparted()) {
      // A future would hide a failure of this. After a restore, nothing is unwritten.
      writeBack();
    }
    if (standing.hasDeparted()) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              guard.hasFailed() ? "The replica has stopped." : "The group has moved away."));
    }
    return restored.thenApply(_ -> frozen.get());
  }

  @Override
  public CompletableFuture<Restore> restore(Checkpoint checkpoint) {
    applyAll();
    return restored.thenApply(_ -> new Reloading(store.restore(checkpoint)));
  }

  private void applyAll() {
    guard.run(applyWaiting);
  }

  /** For any thread. */
  private void drainAgain() {
    thread.execute(() -> {}); // The host drains after each task.
  }

  private void advanceTo(Checkpoint next) {
    Invariant.check(!standing.isRestoring(), "a delivery arrived while a restore was committed");
    guard.notePosition(next.position());
    digestPublisher.beforeAdvancingTo(next);
    service.ordered().beforeAdvancingTo(next);
    state.advanceTo(next);
  }

  /**
   * Keeps the dispatcher off the store for as long as the commit runs, and then reloads the state.
   * If the commit fails, nobody knows what the store holds, so the dispatcher stays off it.
   */
  private final class Reloading implements Restore {
    private final Restore incoming;

    Reloading(Restore incoming) {
      this.incoming = incoming;
    }

    @Override
    public CompletableFuture<Void> write(byte[] chunk) {
      return incoming.write(chunk);
    }

    @Override
    public CompletableFuture<Void> commit() {
      return CompletableFuture.completedFuture(incoming).thenComposeAsync(this::begin, thread);
    }

    @Override
    public void abandon() {
      incoming.abandon();
    }

    private CompletableFuture<Void> begin(Restore restore) {
      applyAll();
      standing.setRestoring(true);
      restored = restore.commit().thenRunAsync(this::end, thread);

      return restored;
    }

    private void end() {
      state.reload();
      service.snapshotInstalled();
      standing.setRestoring(false);
    }
  }
}
