package io.viewq.node.host;

import io.viewq.cluster.topology.Custody;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Checkpoint;
import io.viewq.group.Split;
import io.viewq.group.Status;
import io.viewq.group.copy.Copy;
import io.viewq.group.replica.Replica;
import io.viewq.loop.Workers;
import io.viewq.node.host.ForkGate.Due;
import io.viewq.node.host.ForkGate.Until;
import io.viewq.node.standby.StandbyContext;
import io.viewq.node.standby.StandbyWork;
import io.viewq.rows.Changes;
import io.viewq.service.Dispatcher;
import io.viewq.state.DispatchConfig;
import io.viewq.state.zones.ZoneSplit;
import io.viewq.storage.disk.CopyRoom.Purpose;
import io.viewq.storage.store.Forks;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies that this node keeps for other sites' standbys, which come and go as the map says.
 * They share the log, the store and the apply threads with its replicas, and nothing else: no
 * request, heartbeat or view knows of them. Unless it says otherwise, a method is for the ordering
 * thread.
 */
public final class RunningCopies {
  private static final Logger LOG = LoggerFactory.getLogger(RunningCopies.class);

  private static final int PERIOD_MILLIS = 200;

  private final HostContext node;
  private final RunningReplicas running;
  private final OrderingThread ordering;
  private final Workers workers;
  private final StandbyWork work;
  private final NavigableMap<Integer, HostedCopy> copies = new ConcurrentSkipListMap<>();

  /** The children that are to be forked here, each with when its parent was complete before. */
  private final Map<Integer, OptionalLong> forkable = new ConcurrentHashMap<>();

  /** The parent of each child whose fork is being written. */
  private final Map<Integer, Integer> forking = new ConcurrentHashMap<>();

  private IntConsumer onHandedOver = _ -> {};
  private BooleanSupplier mayHandOver = () -> false;
  private volatile Topology map;
  private Custody custody;
  private boolean isTicking;

  RunningCopies(
      HostContext node, OrderingThread ordering, RunningReplicas running, Workers workers) {
    this.node = node;
    this.running = running;
    this.ordering = ordering;
    this.workers = workers;
    this.map = node.directory().map();
    this.custody = new Custody(map, node.self());
    this.work =
        new StandbyWork(
            new StandbyContext(
                node.self(),
                node.directory(),
                node.clock(),
                node.random(),
                ordering.loop(),
                node.standby(),
                node.storage(),
                this::replicaAsDonor,
                node.tuning().memory().standbyBytes()));
  }

  /** Starts the copies that the disk holds. Call it before any replica is started. */
  void recover() {
    for (int group : node.log().groups()) {
      if (Copy.isKeptIn(node.log().journal(group)) && running.reserve(group)) {
        start(group, OptionalLong.empty());
      }
    }
  }

  /** Returns the node's part in standbys, for what any thread may ask of it. */
  public StandbyWork work() {
    return work;
  }

  /** For any thread. */
  public OldReplicas oldReplicas() {
    return new OldReplicas(node, running);
  }

  /** For any thread. */
  public @Nullable HostedCopy copy(int group) {
    return copies.get(group);
  }

  /** Names who starts a replica on the state of a copy, and says whether it may just now. */
  void handOverTo(IntConsumer starter, BooleanSupplier isAllowed) {
    onHandedOver = starter;
    mayHandOver = isAllowed;
  }

  /** Takes a map that is on this node's disk. */
  void follow(Topology saved) {
    map = saved;
    custody = new Custody(map, node.self());
    copies.values().forEach(this::noteCharge);
    prepareForks();
    work.follow(map, copies.values());
    keepTicking();
  }

  /** Keeps the files of a replica that has stopped, and whose group is still reserved. */
  void keep(int group, Copy.FromReplica replica) {
    start(group, OptionalLong.empty(), Optional.of(replica));
    work.follow(map, copies.values());
    keepTicking();
  }

  /**
   * Stops a replica that has departed. If this node is to keep a copy of its group, that goes on
   * from the state, which has only stable entries. The vote and the rest of the log go with the
   * journal.
   */
  void evict(ReplicaHost replica) {
    int group = replica.group();
    HostedGroup hosted = running.group(group);
    if (!custody.keepsLeaver(group)
        || custody.isMovingHere(group)
        || hosted == null
        || hosted.failure().isPresent()
        || hosted.isSuperseded()
        || replica.peek().delivered().view().filter(it -> !Split.isBackup(it)).isEmpty()) {
      running.evict(replica);
    } else {
      running.evict(replica, Dispatcher::writeBack, () -> dropJournal(group, () -> succeed(group)));
    }
  }

  private void succeed(int group) {
    LOG.info("group {} has left this node, which keeps its data as the standby's copy", group);
    start(group, OptionalLong.empty());
    work.follow(map, copies.values());
    keepTicking();
  }

  /** Whether a copy that is about to become a replica may yet fork that group. */
  boolean mayYetFork(Topology saved, int child) {
    return saved
        .splitOf(child)
        .filter(
            split ->
                saved.group(split.parent()).owesEra()
                    && saved.replicasOf(split.parent()).contains(node.self()))
        .filter(
            split -> running.isReserved(split.parent()) && running.group(split.parent()) == null)
        .isPresent();
  }

  private void keepTicking() {
    if (!isTicking && hasWork()) {
      isTicking = true;
      ordering.loop().repeatWhile(PERIOD_MILLIS, this::tick);
    }
  }

  private boolean hasWork() {
    return !custody.dueCopies().isEmpty() || !copies.isEmpty();
  }

  private boolean tick() {
    Set<Integer> before = Set.copyOf(copies.keySet());
    List.copyOf(copies.values()).forEach(this::endIfUnwanted);
    prepareForks();
    for (int group : custody.dueCopies()) {
      if (!copies.containsKey(group) && !awaitsFork(group) && running.reserve(group)) {
        start(group, OptionalLong.empty());
      }
    }
    if (!before.equals(copies.keySet())) {
      work.follow(map, copies.values());
    }
    Optional<String> obstacle = obstacle();
    copies.values().forEach(copy -> copy.tick(obstacle));
    isTicking = hasWork();
    return isTicking;
  }

  /** The node's own groups would refuse enqueues if the copies left its disk low. */
  private Optional<String> obstacle() {
    if (node.directory().isFenced()) {
      return Optional.of("its node is fenced");
    }
    return Optional.of("its node's disk is nearly full")
        .filter(
            _ ->
                node.storage().isDiskLow()
                    || ordering.isRefusingEntries()
                    || node.storage().space().copyRoom().roomBytes(Purpose.STANDBY) <= 0);
  }

  private void start(int group, OptionalLong completeAtMillis) {
    start(group, completeAtMillis, Optional.empty());
  }

  private void start(
      int group, OptionalLong completeAtMillis, Optional<Copy.FromReplica> fromReplica) {
    node.storage().directory().admissions().exempt(group);
    DispatchConfig config = node.tuning().dispatchers().configOf(group, running.leastCacheBytes());
    HostedCopy copy =
        new HostedCopy(
            config,
            new CopyZones(group, map, this::fork),
            new ForkPlan(),
            completeAtMillis,
            fromReplica,
            node,
            workers);
    copies.put(group, copy);
    running.addState(group, HostedState.of(copy));
    noteCharge(copy);
  }

  private void noteCharge(HostedCopy hosted) {
    custody.chargeOf(hosted.group()).ifPresent(hosted::noteCharge);
  }

  private void endIfUnwanted(HostedCopy hosted) {
    int group = hosted.group();
    Copy copy = hosted.copy();
    if (copy.isInstalling() || forking.containsValue(group)) {
      return;
    }
    boolean isOldData = custody.awaitsDiscard(group) && !copy.isEmpty();
    boolean isFed = custody.isFed(group) && !copy.isFenced();
    if (!copy.isFenced() && custody.isOfNewSide(group, copy.end().epoch().era())) {
      deleteIfSafe(hosted); // It would outrank the old data that an undoing goes back to.
    } else if (!custody.isMovingHere(group)) {
      if (isOldData || isFed) {
        hosted.goOn();
      } else {
        deleteIfSafe(hosted);
      }
    } else if (copy.isFenced() || (isOldData && !copy.isFaulty())) {
      // Such a copy may be the last of its history, so the replica must get every entry.
      if (hosted.isAtItsEnd()) {
        stop(hosted, Dispatcher::writeBack, () -> handOver(group));
      }
    } else if (!isFed || hosted.asSource().isEmpty()) {
      deleteIfSafe(hosted);
    } else if (mayHandOver.getAsBoolean() && !hosted.hasEntriesBehindASplit()) {
      stop(hosted, Dispatcher::writeBack, () -> handOver(group));
    }
  }

  /** The only way in which a copy is deleted. It may have to be asked again. */
  private void deleteIfSafe(HostedCopy hosted) {
    int group = hosted.group();
    if (hosted.copy().isEmpty()
        || custody
            .doubtAbout(group, hosted.copy().end().epoch().era(), hosted.charge())
            .map(hosted::isSetAside)
            .orElse(true)) {
      stop(hosted, _ -> {}, () -> delete(group));
    }
  }

  private void stop(HostedCopy hosted, Consumer<Dispatcher> lastWork, Runnable then) {
    copies.remove(hosted.group());
    running.removeState(hosted.group());
    node.tap().copyStopped(hosted.group());
    hosted.copy().close();
    work.follow(map, copies.values());
    hosted.execute(
        dispatcher -> {
          lastWork.accept(dispatcher);
          dispatcher.depart();
          ordering.loop().execute(then);
        });
  }

  /**
   * A group that moves here goes on from its copy, which may be the last one outside the site. A
   * state without a journal is that of a blank replica.
   */
  private void handOver(int group) {
    dropJournal(
        group,
        () -> {
          release(group);
          LOG.info("group {} is moving here, and begins from the standby's copy", group);
          onHandedOver.accept(group);
        });
  }

  private void dropJournal(int group, Runnable next) {
    then(
        node.storage().flushStores(),
        () -> node.log().drop(group, () -> ordering.loop().execute(next)));
  }

  private void delete(int group) {
    then(
        node.storage().drop(group),
        () -> {
          release(group);
          LOG.info("the standby's copy of group {} is deleted", group);
        });
  }

  private void release(int group) {
    node.storage().directory().admissions().endExemption(group);
    running.release(group);
  }

  /**
   * Keeps a copy of the rows for each fork that is still to come here. A fork without one would
   * hold up the store's writes for the node's own groups too.
   */
  private void prepareForks() {
    Forks forks = node.storage().forks();
    for (GroupSplit split : map.splits()) {
      HostedCopy parent = copies.get(split.parent());
      if (forking.containsKey(split.child())) {
        forks.waive(split.parent(), split.child()); // The site has the child in any case.
      } else if (parent != null && isToFork(parent, split)) {
        forkable.computeIfAbsent(split.child(), _ -> parent.completeBeforeSplitMillis());
        var _ = forks.prepare(split.parent(), split.child(), purposeOfFork(split.child()));
      } else if ((forkable.remove(split.child()) != null || parent != null)
          && (parent == null || !parent.forkGate().needs(split.child()))) {
        forks.discard(split.parent(), split.child());
      }
    }
  }

  private boolean isToFork(HostedCopy parent, GroupSplit split) {
    return !split.isCalledOff()
        && !parent.hasPassed(split)
        && !parent.hasFailed()
        && !parent.copy().isEmpty()
        && !parent.copy().isFaulty()
        && !running.isReserved(split.child())
        && (!split.isDecided()
            || (custody.isFed(split.child()) && !custody.isMovingHere(split.child())));
  }

  /** Whether the parent's copy may yet fork it, which spares the uplink a snapshot. */
  private boolean awaitsFork(int group) {
    return map.splitOf(group)
        .filter(
            split ->
                forkable.containsKey(group)
                    || (custody.isFed(split.parent()) && awaitsFork(split.parent())))
        .isPresent();
  }

  /** A promoted site is its host's own, and waits for the fork. */
  private Purpose purposeOfFork(int child) {
    return Fences.needsFork(map, node.self(), child) ? Purpose.SPLIT : Purpose.STANDBY;
  }

  /** What {@link #fork} would do. A parent that went on without it would purge the child's rows. */
  private final class ForkPlan implements ForkGate.Plan {
    @Override
    public boolean lacksMapOf(ZoneSplit split) {
      return split.asksForFork() && map.version() < split.version();
    }

    @Override
    public Optional<Due> dueFor(ZoneSplit split) {
      int child = split.forkInto();
      if (!split.asksForFork()) {
        return Optional.empty();
      } else if (Fences.needsFork(map, node.self(), child)) {
        return running
            .splitter()
            .storeOrSpareFor(child)
            .map(it -> new Due(it, Purpose.SPLIT, Until.LEVEL));
      }
      return Optional.of(new Due(child, Purpose.STANDBY, Until.LEVEL_OR_REFUSED))
          .filter(_ -> forkable.containsKey(child));
    }
  }

  /** For the parent's dispatcher. */
  private void fork(int parent, int child, Checkpoint at, Consumer<Changes> childRows) {
    if (Fences.needsFork(map, node.self(), child)) {
      // No other node may have those rows, so the entry has waited for a copy of them.
      // The parent purges them next, so only the child's own rows can excuse the fork.
      if (!forkForReplica(parent, child, at, childRows) && !hasRows(child)) {
        var _ = forkForReplica(parent, ForgottenForks.spareNumberFor(child), at, childRows);
      }
      return;
    }
    OptionalLong completeAtMillis = forkable.get(child);
    if (completeAtMillis == null
        || !node.storage().forks().prepare(parent, child, Purpose.STANDBY)) {
      return;
    }
    var _ =
        create(
            parent,
            child,
            at,
            childRows,
            () -> {
              start(child, completeAtMillis);
              prepareForks(); // The first entries that it pulls may hold a split of its own.
              work.follow(map, copies.values());
            });
  }

  private boolean forkForReplica(
      int parent, int number, Checkpoint at, Consumer<Changes> childRows) {
    return create(
        parent,
        number,
        at,
        childRows,
        () -> {
          running.release(number);
          onHandedOver.accept(number);
        });
  }

  private boolean hasRows(int group) {
    return node.storage().store(group).checkpoint().index() > 0;
  }

  /** Returns false if that group's store is in use, or has rows. */
  private boolean create(
      int parent, int child, Checkpoint at, Consumer<Changes> childRows, Runnable made) {
    if (!running.reserve(child)) {
      return false;
    }
    if (hasRows(child)) {
      running.release(child);
      return false;
    }
    forking.put(child, parent);
    then(
        node.storage().forks().fork(parent, child, Split.checkpointOfChild(at), childRows),
        () -> {
          forking.remove(child);
          forkable.remove(child);
          LOG.info("the standby has split group {} off its copy of group {}", child, parent);
          made.run();
        });
    return true;
  }

  private Optional<StandbyContext.Donor> replicaAsDonor(int number) {
    HostedGroup group = running.group(number);
    if (group == null || group.isSuperseded() || node.directory().isFenced()) {
      return Optional.empty();
    }
    Replica replica = group.replica().peek();
    boolean isSequencer = replica.status().role() == Status.Role.SEQUENCER;
    return replica
        .asSource()
        .map(
            it ->
                new StandbyContext.Donor(
                    it, isSequencer, () -> HostedState.of(group).ask(Dispatcher::snapshot)));
  }

  private void then(CompletableFuture<Void> stored, Runnable next) {
    var _ =
        stored.whenComplete(
            (_, failure) ->
                ordering
                    .loop()
                    .execute(failure == null ? next : () -> node.failed().accept(failure)));
  }
}
