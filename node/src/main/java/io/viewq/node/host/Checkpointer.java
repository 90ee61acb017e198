package io.viewq.node.host;

import io.viewq.group.Checkpoint;
import io.viewq.loop.Scheduler;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Brings the store up to date, so that the log can be trimmed and a restart has little to replay.
 *
 * <p>A round has each changed group write back its cache, then makes the store durable once, and
 * only then tells the replicas. Groups take turns, so that only one at a time has its rows on the
 * heap twice. All methods are for the ordering thread.
 */
final class Checkpointer {
  /** How often the host calls {@link #tick}; also the rest between two groups' turns. */
  static final int TICK_MILLIS = 10;

  private final HostContext node;
  private final Scheduler loop;
  private final Collection<HostedState> groups;
  private final Map<HostedState, Long> savedIndexes = new HashMap<>();
  private long lastRoundMillis;
  private @Nullable Round round;
  private @Nullable CompletableFuture<Void> demanded;

  Checkpointer(HostContext node, Scheduler loop, Collection<HostedState> groups) {
    this.node = node;
    this.loop = loop;
    this.groups = groups;
    this.lastRoundMillis = node.clock().monotonicMillis();
  }

  void tick() {
    boolean isDue =
        node.clock().monotonicMillis() - lastRoundMillis >= node.tuning().checkpointMillis();
    if (round == null && (isDue || isUrgent())) {
      node.log().checkpointBegun();
      round = new Round(demanded);
      demanded = null;
      round.next();
    }
  }

  /** Has a round run as soon as possible, and completes the future when it is durable. */
  void demand(CompletableFuture<Void> done) {
    demanded = done;
  }

  private boolean isUrgent() {
    return demanded != null || node.log().isCheckpointDue();
  }

  private boolean hasChanged(HostedState group) {
    return group.delivered().get().index() != savedIndexes.getOrDefault(group, 0L);
  }

  private final class Round {
    private final @Nullable CompletableFuture<Void> done;
    private final Queue<HostedState> remaining = new ArrayDeque<>();
    private final Map<HostedState, Checkpoint> written = new LinkedHashMap<>();

    Round(@Nullable CompletableFuture<Void> done) {
      this.done = done;
      groups.stream().filter(Checkpointer.this::hasChanged).forEach(remaining::add);
    }

    void next() {
      remaining.retainAll(groups); // One that has moved away must not write again.
      HostedState group = remaining.poll();
      if (group != null) {
        group.execute(
            dispatcher ->
                dispatcher.writeBackInSlices(
                    checkpoint -> loop.execute(() -> wrote(group, checkpoint))));
      } else if (written.isEmpty()) {
        finish(null);
      } else {
        var _ =
            node.storage()
                .flushStores()
                .whenComplete((_, failure) -> loop.execute(() -> finish(failure)));
      }
    }

    private void wrote(HostedState group, Checkpoint checkpoint) {
      written.put(group, checkpoint);
      loop.after(done != null || isUrgent() ? 0 : TICK_MILLIS, this::next);
    }

    private void finish(@Nullable Throwable failure) {
      if (failure != null) {
        throw new IllegalStateException("the store could not be made durable", failure);
      }
      written.forEach(
          (group, checkpoint) -> {
            group.saved().accept(checkpoint);
            savedIndexes.put(group, checkpoint.index());
          });
      savedIndexes.keySet().retainAll(groups);
      round = null;
      lastRoundMillis = node.clock().monotonicMillis();
      if (done != null) {
        done.complete(null);
      }
    }
  }
}
