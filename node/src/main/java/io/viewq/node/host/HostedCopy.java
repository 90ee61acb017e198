package io.viewq.node.host;

import io.viewq.cluster.topology.Custody.Charge;
import io.viewq.cluster.topology.GroupSplit;
import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Delivery;
import io.viewq.group.DeliveryGate.Obstacle;
import io.viewq.group.Group;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.copy.Copy;
import io.viewq.group.copy.CopySource;
import io.viewq.loop.Strand;
import io.viewq.loop.Workers;
import io.viewq.loop.Workers.Haste;
import io.viewq.node.standby.KeptCopy;
import io.viewq.rows.Store;
import io.viewq.service.ApplyFailure;
import io.viewq.service.Dispatcher;
import io.viewq.state.DispatchConfig;
import io.viewq.state.levels.LevelSource;
import io.viewq.storage.disk.CopyRoom;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of another site's group: a {@link Copy} on the ordering thread, and a dispatcher
 * that applies its entries and never serves. Its turns are never urgent, so the node's own groups
 * go first. Unless it says otherwise, a method is for the ordering thread.
 */
public final class HostedCopy implements KeptCopy {
  private static final Logger LOG = LoggerFactory.getLogger(HostedCopy.class);

  private static final int RETRY_MILLIS = 60_000;

  private final int group;
  private final HostContext node;
  private final Strand strand;
  private final Dispatcher dispatcher;
  private final CopyZones zones;
  private final Store store;
  private final Copy copy;
  private final ForkGate forkGate;
  private final AtomicBoolean isTickDue = new AtomicBoolean();

  private volatile int level;
  private volatile @Nullable ApplyFailure failure;
  private Optional<String> nodeObstacle = Optional.empty();
  private boolean hasWaitedAtSplit;
  private OptionalLong completeWhenAppliedMillis = OptionalLong.empty();
  private @Nullable CompletableFuture<Void> settingAside;
  private long setAsideAtMillis;

  /** A transfer that begins again need not set the same state aside again. */
  private CompletableFuture<Void> lastSetAside = CompletableFuture.completedFuture(null);

  private @Nullable Checkpoint lastSetAsideAt;
  private Optional<Charge> charge = Optional.empty();

  HostedCopy(
      DispatchConfig config,
      CopyZones zones,
      ForkGate.Plan forkPlan,
      OptionalLong completeAtMillis,
      Optional<Copy.FromReplica> fromReplica,
      HostContext node,
      Workers workers) {
    this.group = config.group();
    this.node = node;
    this.zones = zones;
    this.store = node.storage().store(group);
    this.strand = new Strand(workers, this::endTurn);
    // With a memory of its own, it takes no part in pacing the node's bulk loads.
    this.dispatcher =
        new Dispatcher(config, store, new ToCopy(), node.clock(), task -> execute(_ -> task.run()));
    dispatcher.setLevelSource(new Level());
    dispatcher.setZoneSource(zones);
    dispatcher.onFailure(this::stop);
    this.copy =
        new Copy(
            new Copy.Surroundings(
                node.clock(),
                node.log().journal(group),
                node.threads().ordering(),
                node.tuning().entries(),
                node.tuning().replicas(),
                () -> node.directory().map().level()),
            node.tap().applicationOfCopy(group, new ToOwnDispatcher(), store.checkpoint()),
            store.checkpoint(),
            completeAtMillis,
            fromReplica,
            zones.firstPosition());
    this.forkGate = new ForkGate(group, node.storage().forks(), zones::owned, forkPlan);
    copy.setDeliveryGate(node.tap().before(forkGate));
  }

  ForkGate forkGate() {
    return forkGate;
  }

  @Override
  public int group() {
    return group;
  }

  @Override
  public Copy copy() {
    return copy;
  }

  /** Returns the group's level, as far as it has applied. For any thread. */
  public int level() {
    return level;
  }

  /** See {@link io.viewq.api.backend.Backend#splitsOf}. For any thread. */
  @Override
  public int splits() {
    return zones.owned().splits().size();
  }

  boolean hasPassed(GroupSplit split) {
    return zones.owned().has(split.version());
  }

  boolean hasFailed() {
    return failure != null;
  }

  @Override
  public Optional<CopySource> asSource() {
    return hasFailed() ? Optional.empty() : copy.asSource();
  }

  @Override
  public Optional<String> obstacle() {
    return Optional.ofNullable(failure)
        .map(it -> "it failed to apply position %d (%s)".formatted(it.position(), it.cause()))
        .or(() -> nodeObstacle)
        .or(
            () ->
                copy.obstacle()
                    .filter(Obstacle::isLasting)
                    .map(it -> "it waits for " + it.waitingFor()));
  }

  @Override
  public boolean shouldWait() {
    return copy.obstacle().isPresent() || store.isBehind();
  }

  /** Whether it has yet to apply entries that the {@link ForkGate} has kept waiting. */
  boolean hasEntriesBehindASplit() {
    return (hasWaitedAtSplit || copy.obstacle().isPresent()) && !isAtItsEnd();
  }

  /** Returns when it was complete before any split that waits in its log. */
  OptionalLong completeBeforeSplitMillis() {
    return hasEntriesBehindASplit() ? completeWhenAppliedMillis : copy.completeAtMillis();
  }

  /**
   * Runs the timers.
   *
   * @param obstacle what keeps all of the node's copies from taking anything
   */
  void tick(Optional<String> obstacle) {
    nodeObstacle = obstacle;
    hasWaitedAtSplit = hasEntriesBehindASplit();
    if (copy.hasAppliedAll()) {
      completeWhenAppliedMillis = copy.completeAtMillis();
    }
    copy.tick();
    if (!isTickDue.getAndSet(true)) {
      execute(
          to -> {
            isTickDue.set(false);
            to.tick();
          });
    }
  }

  @Override
  public CopyRoom room() {
    return node.storage().space().copyRoom();
  }

  @Override
  public CompletableFuture<Void> setAside(String why) {
    if (lastSetAside.isCompletedExceptionally() || !copy.delivered().equals(lastSetAsideAt)) {
      lastSetAsideAt = copy.delivered();
      lastSetAside = setAsideAgain(why);
    }
    return lastSetAside;
  }

  private CompletableFuture<Void> setAsideAgain(String why) {
    CopyRoom.Request room = new CopyRoom.Request(CopyRoom.Purpose.STANDBY, group);
    return copy.snapshot()
        .thenCompose(
            state ->
                node.storage()
                    .setAside(
                        group, room, to -> state.copyTo(to.restore(state.checkpoint())), List.of())
                    .whenComplete((_, _) -> state.close()))
        .thenAccept(
            place ->
                LOG.error(
                    "the standby's copy of group {} is set aside in {}: {}", group, place, why));
  }

  /** Notes the terms on which a map asks for it. Old data is of no use to a standby. */
  void noteCharge(Charge latest) {
    if (latest.untilDiscard() || !copy.isFenced()) {
      charge = Optional.of(latest);
    }
  }

  /** Returns the last terms that are known. Only those of a fenced replica outlast a restart. */
  Charge charge() {
    return charge
        .or(() -> copy.fenced().map(it -> new Charge(it.authority(), /* untilDiscard= */ true)))
        .orElse(Charge.UNKNOWN);
  }

  /** Whether its state has all of its log that it ever will. */
  boolean isAtItsEnd() {
    return copy.hasAppliedAll() || hasFailed();
  }

  /** Notes that it is wanted, and so may come to hold more than has been set aside. */
  void goOn() {
    settingAside = null;
  }

  /** Returns whether {@link #setAside} has succeeded, and otherwise sees to it that it will. */
  boolean isSetAside(String why) {
    if (settingAside == null && !isAtItsEnd()) {
      return false;
    }
    long nowMillis = node.clock().monotonicMillis();
    if (settingAside == null
        || (settingAside.isCompletedExceptionally()
            && nowMillis - setAsideAtMillis > RETRY_MILLIS)) {
      setAsideAtMillis = nowMillis;
      settingAside = setAside(why);
    }
    return settingAside.state() == Future.State.SUCCESS;
  }

  private void stop(ApplyFailure cause) {
    node.tap().failed(group, cause);
    LOG.error(
        "the standby's copy of group {} cannot apply position {}, and keeps its data",
        group,
        cause.position(),
        cause.thrown());
    failure = cause;
    node.threads().ordering().execute(copy::close);
  }

  /** Gives the dispatcher an event, later. For any thread. */
  void execute(Consumer<Dispatcher> event) {
    strand.addEvent(() -> event.accept(dispatcher));
    strand.askForTurn(Haste.LEISURELY);
  }

  <T> CompletableFuture<T> ask(Function<Dispatcher, CompletableFuture<T>> call) {
    return HostedState.of(this).ask(call);
  }

  private void endTurn() {
    dispatcher.drain();
  }

  private final class Level implements LevelSource {
    @Override
    public int wanted() {
      return level;
    }

    @Override
    public void reached(long position, int reached) {
      level = reached;
    }
  }

  /** Carries the dispatcher's calls to the ordering thread. */
  private final class ToCopy implements Group {
    private void post(Consumer<Group> call) {
      node.threads().ordering().execute(() -> call.accept(copy));
    }

    @Override
    public void multicast(byte[] message) {
      post(to -> to.multicast(message));
    }

    @Override
    public void barrier(long barrier) {
      post(to -> to.barrier(barrier));
    }

    @Override
    public void applied(Checkpoint checkpoint) {
      post(to -> to.applied(checkpoint));
    }

    @Override
    public void saved(Checkpoint checkpoint) {
      post(to -> to.saved(checkpoint));
    }

    @Override
    public void attest(Checkpoint checkpoint, long resultDigest) {
      post(to -> to.attest(checkpoint, resultDigest));
    }
  }

  /** Carries the copy's calls to the dispatcher's strand. */
  private final class ToOwnDispatcher implements Application {
    @Override
    public void deliver(Delivery delivery) {
      execute(
          to -> {
            to.deliver(delivery);
            if (to.hasJobs()) {
              strand.putOffOtherEvents(); // A job's entries are tiny, and take long.
            }
          });
    }

    @Override
    public void viewChanged(View view, Checkpoint after) {
      execute(to -> to.viewChanged(view, after));
    }

    @Override
    public void barrierPassed(long barrier) {}

    @Override
    public void statusChanged(Status status) {}

    @Override
    public CompletableFuture<Snapshot> snapshot() {
      return ask(Dispatcher::snapshot);
    }

    @Override
    public CompletableFuture<Restore> restore(Checkpoint checkpoint) {
      return ask(to -> to.restore(checkpoint));
    }
  }
}
