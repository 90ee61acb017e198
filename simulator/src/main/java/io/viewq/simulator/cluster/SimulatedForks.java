package io.viewq.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.viewq.group.Checkpoint;
import io.viewq.group.Invariant;
import io.viewq.rows.Changes;
import io.viewq.simulator.observe.Observation.Forked;
import io.viewq.simulator.observe.ReplicaId;
import io.viewq.storage.disk.CopyRoom;
import io.viewq.storage.store.Forks;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Forks stores in memory. A copy that is made ahead only takes time, as it changes no outcome. */
final class SimulatedForks implements Forks {
  private static final int LONGEST_COPY_MILLIS = 1_000;
  private static final int LONGEST_FLUSH_MILLIS = 50;
  private static final int RETRY_MILLIS = 60_000;

  private final Node node;
  private final Lane storing;
  private final Map<Integer, Long> levelAtMillis = new HashMap<>();
  private final Map<Integer, Long> failingSinceMillis = new HashMap<>();

  SimulatedForks(Node node, Lane storing) {
    this.node = node;
    this.storing = storing;
  }

  @Override
  public boolean prepare(int parent, int child, CopyRoom.Purpose purpose) {
    long nowMillis = node.world.scheduler().nowMillis();
    boolean fitsInReserve = purpose == CopyRoom.Purpose.RECOVERY && node.hasReserveForCopies;
    if (!node.hasRoomForCopies() && !fitsInReserve && !hasCopyFor(child)) {
      failingSinceMillis.putIfAbsent(child, nowMillis);
      return false;
    }
    failingSinceMillis.remove(child);
    return nowMillis
        >= levelAtMillis.computeIfAbsent(
            child,
            _ -> nowMillis + node.copyDelayMillis() + node.dice.spread(1, LONGEST_COPY_MILLIS));
  }

  @Override
  public boolean isCopying(int parent, int child) {
    return hasCopyFor(child);
  }

  @Override
  public int failedCopies(int parent, int child) {
    Long sinceMillis = failingSinceMillis.get(child);
    return sinceMillis == null
        ? 0
        : 1 + (int) ((node.world.scheduler().nowMillis() - sinceMillis) / RETRY_MILLIS);
  }

  @Override
  public void discard(int parent, int child) {
    failingSinceMillis.remove(child);
    levelAtMillis.remove(child);
  }

  /** These copies take no room. */
  @Override
  public void waive(int parent, int child) {}

  boolean hasCopyFor(int child) {
    return levelAtMillis.containsKey(child);
  }

  @Override
  public CompletableFuture<Void> fork(
      int parent, int child, Checkpoint first, Consumer<Changes> differences) {
    Invariant.check(node.stores.savedIndex(child) == 0, "a fork would replace a group's state");
    Invariant.check(
        hasCopyFor(child) || node.hasRoomForCopies(), "a group would fork without room for that");
    node.world.trace().reach(hasCopyFor(child) ? "fork" : "fork without a copy");
    if (requireNonNull(node.process()).replicas.isCopy(parent)) {
      Invariant.check(prepare(parent, child), "a standby would fork without a copy of the rows");
      node.world.trace().reach("copy: fork");
    } else {
      node.world.report(new Forked(new ReplicaId(node.id(), parent), child, first));
    }
    CompletableFuture<Void> durable = new CompletableFuture<>();
    node.stores
        .of(parent)
        .forkAt(
            first,
            differences,
            rows -> {
              node.stores.fork(parent, child, rows);
              Runnable flush = node.stores.beginFlush(parent);
              storing.after(
                  node.dice.between(0, LONGEST_FLUSH_MILLIS),
                  () -> {
                    flush.run();
                    durable.complete(null);
                  });
            });
    return durable;
  }
}
