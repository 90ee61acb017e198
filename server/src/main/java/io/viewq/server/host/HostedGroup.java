package io.viewq.server.host;

import io.viewq.dispatch.Caller;
import io.viewq.dispatch.DispatchConfig;
import io.viewq.dispatch.Dispatcher;
import io.viewq.dispatch.validation.ValidRequest;
import io.viewq.group.Application;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * This node's part in one group: a replica on the ordering thread, a dispatcher on an apply thread,
 * and the calls between them, which keep their order and travel in batches.
 */
public final class HostedGroup {
  /** What a queued request takes of the heap beyond its encoded size, roughly. */
  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  /** A replica's status as its dispatcher last heard it, and since when it has not been serving. */
  private record Standing(Status status, long lapsedMillis) {}

  private final Clock clock;
  private final ApplyThread apply;
  private final Agenda.Item drain;
  private final ViewLog views;
  private final Dispatcher dispatcher;
  private final ReplicaHost replica;

  private volatile Standing standing = new Standing(Status.STARTING, Long.MIN_VALUE);
  private volatile Checkpoint delivered = Checkpoint.ORIGIN;

  HostedGroup(
      DispatchConfig config, Surroundings node, OrderingThread ordering, ApplyThread apply) {
    int group = config.group();
    this.clock = node.clock();
    this.apply = apply;
    this.drain = apply.work().item(this::drain);
    this.views = new ViewLog(group, node);
    this.dispatcher =
        new Dispatcher(
            config,
            node.storage().store(group),
            new ToReplica(),
            clock,
            task -> execute(_ -> task.run()),
            apply.requestMemory());
    this.replica = new ReplicaHost(group, node, ordering, new ToDispatcher());
    apply.onTick(() -> touch().tick());
  }

  public int number() {
    return replica.group();
  }

  public Status status() {
    return standing.status;
  }

  /** Returns how far the replica had delivered a moment ago. */
  public Checkpoint delivered() {
    return delivered;
  }

  /** Whether the replica is serving, or was until less than that long ago. */
  public boolean servedWithin(long millis) {
    Standing now = standing;
    return now.status.serving() || now.lapsedMillis > clock.monotonicMillis() - millis;
  }

  /** Queues a request, or returns false if its thread is too far behind. For any thread. */
  public boolean offer(ValidRequest request, Caller caller) {
    int bytes = request.request().getSerializedSize() + REQUEST_OVERHEAD_BYTES;
    return apply.offer(
        new ApplyThread.Admission() {
          @Override
          public int bytes() {
            return bytes;
          }

          @Override
          public void run() {
            touch().submit(request, caller);
          }
        });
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
    apply.execute(() -> event.accept(touch()));
  }

  private Dispatcher touch() {
    drain.markDue();
    apply.step();
    return dispatcher;
  }

  private void drain() {
    dispatcher.drain();
    apply.step();
  }

  /** Runs on the apply thread, so that no request that relies on a status gets there before it. */
  private void publish(Status status) {
    Standing old = standing;
    standing =
        new Standing(status, old.status.serving() ? clock.monotonicMillis() : old.lapsedMillis);
  }

  /** Called on the apply thread. */
  private final class ToReplica implements Group {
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

    private void post(Consumer<Replica> call) {
      apply.outbound().add(() -> call.accept(replica.touch()));
    }
  }

  /** Called on the ordering thread. */
  private final class ToDispatcher implements Application {
    @Override
    public void deliver(Delivery delivery) {
      post(to -> to.deliver(delivery));
    }

    @Override
    public void viewChanged(View view, Checkpoint after) {
      views.delivered(view);
      post(to -> to.viewChanged(view, after));
    }

    @Override
    public void barrierPassed(long barrier) {
      post(to -> to.barrierPassed(barrier));
    }

    @Override
    public void statusChanged(Status status) {
      views.statusChanged(status);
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
      apply.inbound().add(() -> call.accept(touch()));
    }

    /** What the call itself throws is left to stop the node, not hidden in the future. */
    private <T> CompletableFuture<T> ask(Function<Dispatcher, CompletableFuture<T>> call) {
      CompletableFuture<CompletableFuture<T>> asked = new CompletableFuture<>();
      post(to -> asked.complete(call.apply(to)));
      return asked.thenCompose(Function.identity());
    }
  }
}
