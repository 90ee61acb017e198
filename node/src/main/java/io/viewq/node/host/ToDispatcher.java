package io.viewq.node.host;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Delivery;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.replica.Replica;
import io.viewq.loop.Agenda;
import io.viewq.loop.Strand;
import io.viewq.loop.Workers.Haste;
import io.viewq.service.Dispatcher;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Carries a replica's calls to its dispatcher's strand, in order, and judges how soon they need a
 * turn. Unless it says otherwise, a method is for the ordering thread.
 */
final class ToDispatcher implements Application {
  /**
   * Deliveries that nobody here waits for gather up to this size, or until the next tick. That
   * spares a follower most wake-ups, and a request that comes meanwhile has little ahead of it.
   */
  private static final int GATHERED_BYTES = 16 << 10;

  /**
   * A delivery that may end a wait here is applied at once if the group has had no turn for this
   * long. In a busier group, such deliveries share one turn at each tick of the replica.
   */
  private static final int CALM_MILLIS = 2 * Replica.TICK_MILLIS;

  /** On a resting node, a dispatcher without timers takes one of so many ticks. */
  private static final int RESTING_TICKS = 10;

  /**
   * During a job, a replica whose backlog spans this time applies so many deliveries in a turn. The
   * sequencer adds one in each of its own, so on a busy node one a turn would never catch up.
   */
  private static final long BEHIND_MILLIS = 250;

  private static final int CATCH_UP_DELIVERIES = 4;

  private final Dispatcher dispatcher;
  private final OrderingThread thread;
  private final Strand strand;
  private final ViewLog views;
  private final FlushTimer flushes;
  private final HeardStatus standing;
  private final Runnable dispatcherTick;
  private final Agenda.Item urgentTurn;
  private final Agenda.Item leisurelyTurn;
  private final Agenda.Item turnAtNextTick;

  private final AtomicInteger ticksDue = new AtomicInteger();

  private boolean isServing;

  private volatile boolean hasServed;

  // The group times of the last delivery, and of the last for which a turn has been asked.
  private volatile long deliveredMillis;
  private long askedMillis;

  private long gatheredBytes;
  private long mostGatheredBytes = GATHERED_BYTES;
  private long ticks;
  private volatile boolean hasWaitingClaims;
  private volatile boolean hasTimers;

  /**
   * A job's entries are tiny and take long. So they do not gather, and each has a turn to itself.
   * See journal/decisions/turns-during-jobs.md.
   */
  private volatile boolean hasJobs;

  /** Only for the dispatcher's turns. */
  private int appliedInTurn;

  ToDispatcher(
      Dispatcher dispatcher,
      Strand strand,
      OrderingThread thread,
      ViewLog views,
      FlushTimer flushes,
      HeardStatus standing) {
    this.dispatcher = dispatcher;
    this.thread = thread;
    this.strand = strand;
    this.views = views;
    this.flushes = flushes;
    this.standing = standing;
    dispatcher.setRoleCheck(standing::isSequencer);
    dispatcherTick = this::tickIfDue;
    Agenda endOfPass = thread.loop().output();
    urgentTurn = endOfPass.item(() -> askForTurn(Haste.URGENT));
    leisurelyTurn = endOfPass.item(() -> askForTurn(Haste.LEISURELY));
    turnAtNextTick = thread.nextTick().item(this::applyGathered);
  }

  /** Runs the dispatcher's timers, and all that has gathered. */
  void tick() {
    if (++ticks % RESTING_TICKS == 0 || hasTimers || !thread.isResting()) {
      ticksDue.incrementAndGet();
      strand.addEvent(dispatcherTick);
      askForTurn(Haste.LEISURELY);
    }
  }

  /** For the dispatcher's turns. One tick does the work of all that are due. */
  private void tickIfDue() {
    if (ticksDue.getAndSet(0) > 0) {
      dispatcher.tick();
    }
  }

  /** Says that the replica delivers no more until that much is applied, headers included. */
  void gatherLessThan(long bytes) {
    mostGatheredBytes = Math.min(GATHERED_BYTES, bytes / 4);
  }

  /** Learns how soon deliveries need a turn from now on. For the end of the dispatcher's turns. */
  void turnEnded() {
    appliedInTurn = 0;
    hasJobs = dispatcher.hasJobs();
    hasTimers = dispatcher.hasTimers();
    boolean hadWaitingClaims = hasWaitingClaims;
    // Set before the check: a delivery that is added after the check sees it.
    hasWaitingClaims = dispatcher.hasWaitingClaims();
    if (hasWaitingClaims && !hadWaitingClaims && strand.hasEvents()) {
      strand.askForTurn(Haste.URGENT);
    }
  }

  @Override
  public void deliver(Delivery delivery) {
    gatheredBytes += delivery.sizeBytes();
    deliveredMillis = delivery.after().timeMillis();
    strand.addEvent(new Apply(delivery));
    boolean mayEndWait = hasWaitingClaims;
    if (delivery.local()
        || (hasJobs && isServing)
        || (mayEndWait && deliveredMillis - askedMillis >= CALM_MILLIS)
        || Dispatcher.isLarge(delivery)) {
      urgentTurn.markDue();
    } else if (gatheredBytes >= mostGatheredBytes || !isServing) {
      // One that is catching up may need the memory of this delivery in order to read the next.
      leisurelyTurn.markDue();
    } else if (mayEndWait) {
      turnAtNextTick.markDue();
    }
  }

  @Override
  public byte[] backdate(ByteBuffer message, long lostMillis) {
    return dispatcher.backdate(message, lostMillis);
  }

  @Override
  public Optional<byte[]> firstMessage(long timeMillis, long elapsedMillis) {
    return dispatcher.firstMessage(timeMillis, elapsedMillis);
  }

  @Override
  public boolean canTake(ByteBuffer message) {
    boolean known = dispatcher.canTake(message);
    if (!known) {
      views.refusedMessage();
    }
    return known;
  }

  @Override
  public boolean mayCompress(ByteBuffer message) {
    return dispatcher.mayCompress(message);
  }

  @Override
  public boolean isOutdated(ByteBuffer message) {
    return dispatcher.isOutdated(message);
  }

  @Override
  public void viewChanged(View view, Checkpoint after) {
    views.delivered(view, after);
    flushes.delivered(view);
    post(to -> to.viewChanged(view, after));
  }

  @Override
  public void barrierPassed(long barrier) {
    post(to -> to.barrierPassed(barrier));
  }

  @Override
  public void statusChanged(Status status) {
    isServing = status.serving();
    standing.announce(status);
    reviewPrecedence();
    views.statusChanged(status);
    flushes.statusChanged(status);
    post(
        to -> {
          to.statusChanged(status);
          standing.set(status);
          hasServed |= status.serving();
          reviewPrecedence();
        });
  }

  /**
   * When all nodes have restarted, a group's devices wait for its sequencer's replay. That goes
   * before the new work of groups that have less to replay, or the busiest would be the last by
   * far.
   */
  private void reviewPrecedence() {
    strand.setAhead(!hasServed && standing.isSequencer());
  }

  @Override
  public CompletableFuture<Snapshot> snapshot() {
    return ask(Dispatcher::snapshot);
  }

  @Override
  public CompletableFuture<Restore> restore(Checkpoint checkpoint) {
    return ask(to -> to.restore(checkpoint));
  }

  // Not a lambda: under the node's compiler flags, making one is a call into the JVM.
  private final class Apply implements Runnable {
    private final Delivery delivery;

    Apply(Delivery delivery) {
      this.delivery = delivery;
    }

    @Override
    public void run() {
      dispatcher.deliver(delivery);
      if (ticksDue.get() > 1) {
        tickIfDue(); // The deadlines of requests must not wait behind a backlog of deliveries.
      }
      boolean isBehind = deliveredMillis - delivery.after().timeMillis() > BEHIND_MILLIS;
      if (dispatcher.hasJobs() && (!isBehind || ++appliedInTurn >= CATCH_UP_DELIVERIES)) {
        strand.putOffOtherEvents();
      }
    }
  }

  private void post(Consumer<Dispatcher> call) {
    strand.addEvent(() -> call.accept(dispatcher));
    urgentTurn.markDue();
  }

  private void applyGathered() {
    if (gatheredBytes > 0) {
      leisurelyTurn.markDue();
    }
  }

  private void askForTurn(Haste haste) {
    askedMillis = deliveredMillis;
    gatheredBytes = 0;
    strand.askForTurn(haste);
  }

  /** What the call itself throws is left to stop the node, not hidden in the future. */
  private <T> CompletableFuture<T> ask(Function<Dispatcher, CompletableFuture<T>> call) {
    CompletableFuture<CompletableFuture<T>> asked = new CompletableFuture<>();
    post(to -> asked.complete(call.apply(to)));
    return asked.thenCompose(Function.identity());
  }
}
