package io.viewq.server.host;

import io.viewq.group.Checkpoint;
import io.viewq.group.Group;
import io.viewq.server.loop.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries a dispatcher's calls to its replica on the ordering thread, in order, a turn's at a time.
 * Only what a client waits for wakes that thread. All methods are for the dispatcher's turns.
 */
final class ToReplica implements Group {
  private final Scheduler ordering;
  private List<Consumer<Group>> calls = new ArrayList<>();
  private boolean isAwaited;

  ToReplica(Scheduler ordering) {
    this.ordering = ordering;
  }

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

  void handOverTo(ReplicaHost replica) {
    if (calls.isEmpty()) {
      return;
    }
    List<Consumer<Group>> batch = calls;
    calls = new ArrayList<>();
    ordering.inNextPass(() -> batch.forEach(call -> call.accept(replica.input())));
    if (isAwaited) {
      isAwaited = false;
      ordering.wake();
    }
  }
}
