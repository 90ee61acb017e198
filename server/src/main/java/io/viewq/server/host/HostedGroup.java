package io.viewq.server.host;

import io.viewq.dispatch.Caller;
import io.viewq.dispatch.DispatchConfig;
import io.viewq.dispatch.Dispatcher;
import io.viewq.dispatch.tasks.Stranded;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Application;
import io.viewq.group.Assignment;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Delivery;
import io.viewq.group.Group;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.replica.Replica;
import io.viewq.server.loop.Agenda;
import io.viewq.server.loop.Budget;
import io.viewq.server.loop.IoLoop;
import io.viewq.server.loop.Strand;
import io.viewq.server.loop.Workers.Haste;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * This node's part in one group: a replica on the ordering thread, a dispatcher on the apply
 * threads, and the calls between them, which keep their order and travel in batches.
 */
public final class HostedGroup {
  /** What a queued request takes of the heap beyond its encoded size, roughly. */
  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  /**
   * Deliveries that nobody here waits for gather up to this size, or until the next tick. That
   * spares a follower most wake-ups, and a request that comes meanwhile has little ahead of it.
   */
  private static final int GATHERED_BYTES = 4 << 10;

  /** A replica's status as its dispatcher last heard it, and since when it has not been serving. */
  private record Standing(Status status, long lapsedMillis) {}

  private final Clock clock;
  private final IoLoop ordering;
  private final Budget waiting;
  private final Strand strand;
  private final ToReplica toReplica = new ToReplica();
  private final ToDispatcher toDispatcher;
  private final ViewLog views;
  private final FlushTimer flushes;
  private final Dispatcher dispatcher;
  private final ReplicaHost replica;

  private volatile Standing standing = new Standing(Status.STARTING, Long.MIN_VALUE);
  private volatile Checkpoint delivered = Checkpoint.ORIGIN;
  private volatile Stranded stranded = Stranded.NONE;
  private volatile boolean hasWaitingClaims;

  HostedGroup(
      DispatchConfig config,
      Assignment assignment,
      Surroundings node,
      OrderingThread thread,
      Applying applying) {
    int group = config.group();
    this.clock = node.clock();
    this.ordering = thread.loop();
    this.waiting = applying.waiting();
    this.strand = new Strand(applying.workers(), this::endTurn);
    this.toDispatcher = new ToDispatcher();
    this.flushes = new FlushTimer(clock);
    this.views = new ViewLog(group, node);
    this.dispatcher =
        new Dispatcher(
            config,
            node.storage().store(group),
            toReplica,
            clock,
            task -> execute(_ -> task.run()),
            applying.admitted());
    this.replica = new ReplicaHost(group, assignment, node, thread, toDispatcher);
  }

  public int number() {
    return replica.group();
  }

  ViewLog views() {
    return views;
  }

  public Status status() {
    return standing.status;
  }

  /** Returns how far the replica had delivered a moment ago. */
  public Checkpoint delivered() {
    return delivered;
  }

  /** Returns the overdue and dead tasks as of the last tick. */
  public Stranded stranded() {
    return stranded;
  }

  /** Returns how long the last flush took here, from the loss of the sequencer to the new view. */
  public long lastFlushMillis() {
    return flushes.lastMillis();
  }

  /** Whether the group is moving away, so that a request left here might be stranded. */
  public boolean isLeaving() {
    return replica.isLeaving();
  }

  /** Whether the replica is serving, or was until less than that long ago. */
  public boolean servedWithin(long millis) {
    Standing now = standing;
    return now.status.serving() || now.lapsedMillis > clock.monotonicMillis() - millis;
  }

  /** Queues a request, or returns false if the apply threads are too far behind. For any thread. */
  public boolean offer(ValidRequest request, Caller caller) {
    int bytes = request.request().getSerializedSize() + REQUEST_OVERHEAD_BYTES;
    if (!waiting.tryTake(bytes)) {
      return false;
    }
    strand.addRequest(
        () -> {
          waiting.giveBack(bytes);
          dispatcher.submit(request, caller);
        });
    strand.askForTurn(Haste.URGENT);
    return true;
  }

  ReplicaHost replica() {
    return replica;
  }

  /** Copies the replica's progress to where {@link #delivered} finds it. */
  void sample() {
    delivered = replica.peek().delivered();
  }

  /** Gives the dispatcher an event, later. For any thread. */
  void execute(Consumer<Dispatcher> event) {
    strand.addEvent(() -> event.accept(dispatcher));
    strand.askForTurn(Haste.URGENT);
  }

  /** Runs the dispatcher's timers, and all that has gathered. For the ordering thread. */
  void tick() {
    strand.addEvent(
        () -> {
          dispatcher.tick();
          stranded = dispatcher.stranded();
        });
    toDispatcher.askForTurn(Haste.LEISURELY);
  }

  private void endTurn() {
    dispatcher.drain();
    toReplica.handOver();
    // Set before the check: a delivery that is added after the check sees it.
    hasWaitingClaims = dispatcher.hasWaitingClaims();
    if (hasWaitingClaims && strand.hasEvents()) {
      strand.askForTurn(Haste.URGENT);
    }
  }

  /** Runs in a turn, so that no request that relies on a status gets there before it. */
  private void publish(Status status) {
    Standing old = standing;
    standing =
        new Standing(status, old.status.serving() ? clock.monotonicMillis() : old.lapsedMillis);
  }

  /** Called in the dispatcher's turns. Only what a client waits for wakes the ordering thread. */
  private final class ToReplica implements Group {
    private List<Consumer<Replica>> calls = new ArrayList<>();
    private boolean isAwaited;

    @Override
    public void multicast(byte[] message) {
      calls.add(to -> to.multicast(message));
      isAwaited = true;
    }

    @Override
    public void barrier(long barrier) {
      calls.add(to -> to.barrier(barrier));
      isAwaited = true;
    }

    @Override
    public void applied(Checkpoint checkpoint) {
      calls.add(to -> to.applied(checkpoint));
    }

    @Override
    public void saved(Checkpoint checkpoint) {
      calls.add(to -> to.saved(checkpoint));
    }

    @Override
    public void attest(Checkpoint checkpoint, long resultDigest) {
      calls.add(to -> to.attest(checkpoint, resultDigest));
    }

    void handOver() {
      if (calls.isEmpty()) {
        return;
      }
      List<Consumer<Replica>> batch = calls;
      calls = new ArrayList<>();
      ordering.inNextPass(() -> batch.forEach(call -> call.accept(replica.touch())));
      if (isAwaited) {
        isAwaited = false;
        ordering.wake();
      }
    }
  }

  /** Called on the ordering thread. */
  private final class ToDispatcher implements Application {
    private final Agenda.Item urgentTurn = ordering.output().item(() -> askForTurn(Haste.URGENT));
    private final Agenda.Item leisurelyTurn =
        ordering.output().item(() -> askForTurn(Haste.LEISURELY));
    private long gatheredBytes;

    @Override
    public void deliver(Delivery delivery) {
      for (ByteBuffer message : delivery.messages()) {
        gatheredBytes += message.remaining();
      }
      strand.addEvent(() -> dispatcher.deliver(delivery));
      if (delivery.local() || hasWaitingClaims) {
        urgentTurn.markDue();
      } else if (gatheredBytes >= GATHERED_BYTES) {
        leisurelyTurn.markDue();
      }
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
    public void viewChanged(View view, Checkpoint after) {
      views.delivered(view);
      flushes.delivered(view);
      post(to -> to.viewChanged(view, after));
    }

    @Override
    public void barrierPassed(long barrier) {
      post(to -> to.barrierPassed(barrier));
    }

    @Override
    public void statusChanged(Status status) {
      views.statusChanged(status);
      flushes.statusChanged(status);
      post(
          to -> {
            to.statusChanged(status);
            publish(status);
          });
    }

    @Override
    public CompletableFuture<Snapshot> snapshot() {
      return ask(Dispatcher::snapshot);
    }

    @Override
    public CompletableFuture<Restore> restore(Checkpoint checkpoint) {
      return ask(to -> to.restore(checkpoint));
    }

    private void post(Consumer<Dispatcher> call) {
      strand.addEvent(() -> call.accept(dispatcher));
      urgentTurn.markDue();
    }

    void askForTurn(Haste haste) {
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
}
