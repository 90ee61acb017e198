package io.viewq.group.copy;

import io.viewq.group.Application;
import io.viewq.group.AwakeClock;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.DeliveryGate;
import io.viewq.group.EntryMemory;
import io.viewq.group.ForwardingJournal;
import io.viewq.group.Group;
import io.viewq.group.Invariant;
import io.viewq.group.Journal;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Tuning;
import io.viewq.group.local.MemoryAccounts;
import io.viewq.group.log.Entry;
import io.viewq.group.log.GroupLog;
import io.viewq.group.log.LogOutline;
import io.viewq.group.log.Mark;
import io.viewq.group.member.Deliverer;
import io.viewq.group.message.Message.Attestation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A prefix of a group's history, on a node that has no seat, vote or peers in that group. It has a
 * replica's journal and application, so a replica can be started on what it has stored. Its host
 * brings it stable entries and snapshots, all on one thread.
 */
public final class Copy implements Group {
  /**
   * A lag of this much or more, about 40 years, is not known. So whatever compares lags, in any
   * release, takes such a copy for older than all others.
   */
  public static final long UNKNOWN_LAG_MILLIS = Duration.ofDays(15_000).toMillis();

  /** From this level on, its journal has the machine's uptime. */
  private static final int UPTIME_LEVEL = 4;

  /** How often the time of its last completeness is saved, once it has one. */
  private static final long SAVE_MILLIS = 10_000;

  /** It takes no entries while so many windows of them are undelivered, as they pin the log. */
  private static final int UNDELIVERED_WINDOWS = 4;

  /**
   * All that a copy uses of the world outside.
   *
   * @param thread runs a task on the copy's thread, later
   * @param level gives the cluster's
   */
  public record Surroundings(
      Clock clock,
      Journal journal,
      Executor thread,
      EntryMemory memory,
      Tuning tuning,
      IntSupplier level) {}

  /**
   * Makes a copy of a replica that has stopped. See {@link Fenced}.
   *
   * @param stable the last entry that the replica knew to be stable
   */
  public record FromReplica(long version, long authority, Mark stable) {}

  private final Clock clock;
  private final Executor thread;
  private final Tuning tuning;
  private final Journal journal;
  private final Application application;
  private final MemoryAccounts memory;
  private final GroupLog log;
  private final Deliverer deliverer;
  private final Completeness completeness;
  private final DigestCheck digests = new DigestCheck();
  private final IntSupplier level;
  private final long begunAtMillis;

  /** The machine's uptime when the monotonic clock was at {@link #startMillis}. */
  private final Optional<Clock.Uptime> startUptime;

  private final long startMillis;

  private OptionalLong savedCompleteAtMillis;
  private long savedAtMillis;
  private Optional<FromReplica> fromReplica;
  private Optional<Fenced> fenced;
  private boolean isFaulty;
  private boolean isInstalling;
  private boolean isClosed;

  /**
   * Recovers from the journal, which must be a copy's or empty, unless it is {@code fromReplica}.
   *
   * @param saved where the application's state stands
   * @param completeAtMillis what {@link #completeAtMillis} begins with, if the journal is empty
   */
  public Copy(
      Surroundings world,
      Application application,
      Checkpoint saved,
      OptionalLong completeAtMillis,
      Optional<FromReplica> fromReplica,
      long firstPosition) {
    this.fromReplica = fromReplica;
    this.clock = world.clock();
    this.thread = world.thread();
    this.tuning = world.tuning();
    this.level = world.level();
    this.journal = new DeliveringJournal(world.journal());
    this.application = application;
    Invariant.check(
        journal.recoveredState().isEmpty() || isKeptIn(journal) || fromReplica.isPresent(),
        "a copy would take over a replica's journal");
    memory = MemoryAccounts.open(world.memory(), () -> thread.execute(this::deliver));
    log = new GroupLog(journal, tuning, memory.tail(), saved);
    log.stabilize(
        fromReplica
            .map(it -> log.outline().holds(it.stable()) ? it.stable().index() : 0)
            .orElse(log.last()));
    deliverer =
        new Deliverer(
            log,
            memory.deliveries(),
            tuning,
            new AwakeClock(clock),
            application,
            _ -> false,
            saved,
            firstPosition);

    Optional<CopyRecord> found = CopyRecord.of(journal);
    // A pause between these readings makes the copy look older, when it is read and when it is
    // saved.
    long beforeMillis = clock.monotonicMillis();
    startUptime = clock.uptime();
    startMillis = clock.monotonicMillis();
    begunAtMillis =
        found
            .map(it -> beforeMillis - it.ageOf(it.begunAtMillis(), startUptime))
            .orElse(startMillis);
    savedCompleteAtMillis =
        found
            .map(
                it ->
                    it.completeAtMillis().stream()
                        .map(millis -> beforeMillis - it.ageOf(millis, startUptime))
                        .findAny())
            .orElse(completeAtMillis);
    completeness = new Completeness(savedCompleteAtMillis);
    isFaulty = found.filter(CopyRecord::isFaulty).isPresent();
    fenced = found.flatMap(CopyRecord::fenced);
    save();
    thread.execute(this::deliver);
  }

  /** Whether the journal was a copy's when the node started. */
  public static boolean isKeptIn(Journal journal) {
    return CopyRecord.of(journal).isPresent();
  }

  /** Returns its last entry, or {@link Mark#ORIGIN} if it has nothing. */
  public Mark end() {
    return log.outline().end();
  }

  public boolean isEmpty() {
    return log.last() == 0;
  }

  public Checkpoint delivered() {
    return deliverer.delivered();
  }

  /** Whether the application has applied every entry. */
  public boolean hasAppliedAll() {
    return deliverer.appliedIndex() == log.last();
  }

  /** Returns the monotonic time at which its disk last had all that the group called stable. */
  public OptionalLong completeAtMillis() {
    return completeness.completeAtMillis();
  }

  /**
   * Returns how long ago that was. If it has never been, that is since the copy was begun. After a
   * reboot it is {@linkplain #UNKNOWN_LAG_MILLIS unknown}, until a source that knows has been
   * reached.
   */
  public long lagMillis() {
    return Math.max(0, clock.monotonicMillis() - completeAtMillis().orElse(begunAtMillis));
  }

  /** Whether its digests have differed from a replica's, so that only a snapshot can mend it. */
  public boolean isFaulty() {
    return isFaulty;
  }

  /** Whether it was a replica. */
  public boolean isFenced() {
    return fromReplica.isPresent() || fenced.isPresent();
  }

  /** Is present from a moment after it {@link #isFenced}, once that is in its journal. */
  public Optional<Fenced> fenced() {
    return fenced;
  }

  /** Whether the disk and the application have dealt with enough of what it was given. */
  public boolean hasRoomForEntries() {
    return log.synced() == log.last()
        && log.bytesAfter(deliverer.delivered().index())
            <= (long) UNDELIVERED_WINDOWS * tuning.windowBytes();
  }

  /** Returns what another copy may take, unless that is nothing. */
  public Optional<CopySource> asSource() {
    if (!takesEntries()) {
      return Optional.empty();
    }
    Optional<CopySource.Goal> goal =
        completeAtMillis().isEmpty()
            ? Optional.empty()
            : Optional.of(new CopySource.Goal(log.last(), lagMillis()));
    return Optional.of(new CopySource(new StableLog(log, journal), goal, digests.latest()));
  }

  private boolean takesEntries() {
    return !isEmpty() && !isFaulty && !isInstalling && !isClosed && !isFenced();
  }

  /**
   * Takes stable entries that follow {@code previous}.
   *
   * @return false, with nothing changed, unless that is its {@link #end}
   */
  public boolean append(Mark previous, List<Entry> entries) {
    if (!previous.equals(end()) || !takesEntries()) {
      return false;
    }
    entries.forEach(log::append);
    log.stabilize(log.last());
    deliver();
    return true;
  }

  /**
   * Takes the goal of a source whose history this copy is a part of, or is about to be.
   *
   * @param toldAtMillis no later than when the source said it
   */
  public void expect(CopySource.Goal goal, long toldAtMillis) {
    completeness.expect(goal.index(), toldAtMillis - goal.ageMillis());
    noteSynced();
  }

  /** Takes the digests of a replica of the group. */
  public void compareWith(Attestation theirs) {
    noteFault(digests.theirsDiffers(theirs));
  }

  /** Whether that snapshot is no older than this copy, and so may replace it. */
  public boolean isSupersededBy(Checkpoint snapshot) {
    return isFaulty ? !end().isAfter(Mark.of(snapshot)) : Mark.of(snapshot).isAfter(end());
  }

  /**
   * Whether it may hold operations that the snapshot lacks, which could be nowhere else: a recovery
   * may have gone on without them.
   */
  public boolean mayHoldMoreThan(Checkpoint snapshot) {
    return !isEmpty()
        && (isFaulty
            || (Mark.of(snapshot).epoch().era() != end().epoch().era()
                && !LogOutline.of(snapshot).holds(log.outline().lastOperation())));
  }

  /** Freezes the state as far as it has been delivered. */
  public CompletableFuture<Snapshot> snapshot() {
    return application.snapshot();
  }

  /** Prepares to receive a snapshot, for {@link #install}. */
  public CompletableFuture<Restore> restore(Checkpoint checkpoint) {
    return application.restore(checkpoint);
  }

  /**
   * Replaces the state and the log, once it {@link #hasAppliedAll}.
   *
   * @param installed runs on the copy's thread, unless the copy has been closed
   */
  public void install(Restore restore, Checkpoint checkpoint, Runnable installed) {
    Invariant.check(deliverer.pause() && !isInstalling, "a copy is too busy for a snapshot");
    isInstalling = true;
    var _ =
        restore
            .commit()
            .whenComplete(
                (_, failure) -> thread.execute(() -> goOnFrom(checkpoint, failure, installed)));
  }

  private void goOnFrom(Checkpoint checkpoint, @Nullable Throwable failure, Runnable installed) {
    if (failure != null) {
      throw new IllegalStateException("a snapshot could not be installed", failure);
    }
    isInstalling = false;
    if (isClosed) {
      return;
    }
    log.restartAt(checkpoint);
    deliverer.restartAt(checkpoint);
    deliverer.resume();
    completeness.forgetGoals();
    digests.clear();
    isFaulty = false;
    save();
    installed.run();
    deliver();
  }

  /** Whether the application's state is being replaced, so that its store must be left alone. */
  public boolean isInstalling() {
    return isInstalling;
  }

  /** Narrows how much the application is given before it has applied it; 0 stops deliveries. */
  public void limitDeliveries(long bytes) {
    deliverer.limitTo(bytes);
    deliver();
  }

  /** Sets what may keep an entry from the application. Call it before the thread's next task. */
  public void setDeliveryGate(DeliveryGate gate) {
    deliverer.setGate(gate);
  }

  /** Returns what its next entry waits for. */
  public Optional<DeliveryGate.Obstacle> obstacle() {
    return deliverer.obstacle();
  }

  /** Call it a few times a second. */
  public void tick() {
    if (obstacle().isPresent()) {
      deliver();
    }
    if (!isClosed
        && (savedCompleteAtMillis.isEmpty()
            || clock.monotonicMillis() - savedAtMillis >= SAVE_MILLIS)
        && !completeAtMillis().equals(savedCompleteAtMillis)) {
      save();
      journal.sync(() -> {});
    }
  }

  /** Stops for good, after which it writes nothing to its journal. */
  public void close() {
    isClosed = true;
    memory.close();
  }

  @Override
  public void multicast(byte[] message) {
    throw new Invariant.Violation("a copy cannot multicast");
  }

  @Override
  public void barrier(long barrier) {
    throw new Invariant.Violation("a copy cannot serve a read");
  }

  @Override
  public void applied(Checkpoint checkpoint) {
    deliverer.applied(checkpoint);
    deliver();
  }

  @Override
  public void saved(Checkpoint checkpoint) {
    deliverer.saved(checkpoint);
    deliver();
  }

  @Override
  public void attest(Checkpoint checkpoint, long resultDigest) {
    noteFault(
        digests.ownDiffers(
            new Attestation(Mark.of(checkpoint), checkpoint.digest(), resultDigest)));
  }

  private void noteFault(boolean differs) {
    if (differs && !isFaulty && !isClosed) {
      isFaulty = true;
      save();
    }
  }

  private void deliver() {
    if (!isClosed) {
      log.sync();
      deliverer.deliver();
      fromReplica
          .filter(_ -> deliverer.delivered().index() == log.stable())
          .ifPresent(this::takeUnstableEntries);
      memory.endTurns();
      log.evict(deliverer.delivered().index());
      noteSynced();
      // No other copy may hold the node's log back, since that would slow the node's own groups.
      journal.release(deliverer.savedIndex(), /* wantedIndex= */ log.last());
    }
  }

  /** No replica may start on a state that has those, so the journal must first be a copy's. */
  private void takeUnstableEntries(FromReplica replica) {
    fromReplica = Optional.empty();
    fenced =
        Optional.of(new Fenced(replica.version(), replica.authority(), delivered().position()));
    save();
    journal.sync(() -> log.stabilize(log.last()));
  }

  private void noteSynced() {
    if (!isEmpty()) {
      completeness.reached(log.synced());
    }
  }

  private void save() {
    if (fromReplica.isPresent()) {
      return;
    }
    long wallLeadMillis = clock.wallMillis() - clock.monotonicMillis();
    savedCompleteAtMillis = completeAtMillis();
    savedAtMillis = clock.monotonicMillis();
    journal.saveState(
        new CopyRecord(
                begunAtMillis + wallLeadMillis,
                shift(savedCompleteAtMillis, wallLeadMillis),
                isFaulty,
                fenced,
                startUptime
                    .filter(_ -> level.getAsInt() >= UPTIME_LEVEL)
                    .map(
                        it ->
                            new CopyRecord.Anchor(
                                it.boot(), startMillis + wallLeadMillis - it.millis())))
            .encode());
  }

  private static OptionalLong shift(OptionalLong millis, long byMillis) {
    return millis.stream().map(it -> it + byMillis).findAny();
  }

  /** Goes on delivering after each of its callbacks. */
  private final class DeliveringJournal extends ForwardingJournal {
    DeliveringJournal(Journal journal) {
      super(journal);
    }

    @Override
    public void sync(Runnable synced) {
      super.sync(
          () -> {
            synced.run();
            deliver();
          });
    }

    @Override
    public void read(long fromIndex, long toIndex, int maxBytes, Consumer<List<byte[]>> entries) {
      super.read(fromIndex, toIndex, maxBytes, entries.andThen(_ -> deliver()));
    }
  }
}
