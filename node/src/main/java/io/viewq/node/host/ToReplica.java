package io.viewq.node.host;

import io.viewq.group.Checkpoint;
import io.viewq.group.Group;
import io.viewq.loop.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries a dispatcher's calls to its replica on the ordering thread, in order, a turn's at a time.
 * Only what a client waits for wakes that thread. All methods are for the dispatcher's turns.
 */
final class ToReplica implements Group {
  // Not lambdas: under the node's compiler flags, making one is a call into the JVM.
  @SuppressWarnings("ArrayRecordComponent")
  private record Multicast(byte[] message) implements Consumer<Group> {
    @Override
    public void accept(Group to) {
      to.multicast(message);
    }
  }

  private record Applied(Checkpoint checkpoint) implements Consumer<Group> {
    @Override
    public void accept(Group to) {
      to.applied(checkpoint);
    }
  }

  private record Batch(List<Consumer<Group>> calls, ReplicaHost replica) implements Runnable {
    @Override
    public void run() {
      for (Consumer<Group> call : calls) {
        call.accept(replica.input());
      }
    }
  }

  private final Scheduler ordering;
  private List<Consumer<Group>> calls = new ArrayList<>();
  private boolean isAwaited;

  ToReplica(Scheduler ordering) {
    this.ordering = ordering;
  }

  @Override
  public void multicast(byte[] message) {
    calls.add(new Multicast(message));
    isAwaited = true;
  }

  @Override
  public void multicastInLane(byte[] message, String lane) {
    calls.add(to -> to.multicastInLane(message, lane));
    isAwaited = true;
  }

  @Override
  public void barrier(long barrier) {
    calls.add(to -> to.barrier(barrier));
    isAwaited = true;
  }

  @Override
  public void applied(Checkpoint checkpoint) {
    calls.add(new Applied(checkpoint));
  }

  @Override
  public void saved(Checkpoint checkpoint) {
    calls.add(to -> to.saved(checkpoint));
  }

  @Override
  public void attest(Checkpoint checkpoint, long resultDigest) {
    calls.add(to -> to.attest(checkpoint, resultDigest));
  }

  void handOverTo(ReplicaHost replica) {
    if (calls.isEmpty()) {
      return;
    }
    ordering.inNextPass(new Batch(calls, replica));
    calls = new ArrayList<>();
    if (isAwaited) {
      isAwaited = false;
      ordering.wake();
    }
  }
}
