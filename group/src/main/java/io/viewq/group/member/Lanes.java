package io.viewq.group.member;

import io.viewq.group.Invariant;
import io.viewq.group.NodeId;
import io.viewq.group.local.Local;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A member's own multicasts that wait to be preloaded, or behind such a one in their lane. */
final class Lanes {
  @SuppressWarnings("ArrayRecordComponent")
  private record Waiting(byte[] message, CompletableFuture<Void> preloaded) {}

  private final Local local;
  private final Consumer<byte[]> onReady;
  private final Map<String, Queue<Waiting>> byName = new LinkedHashMap<>();

  Lanes(Local local, Consumer<byte[]> onReady) {
    this.local = local;
    this.onReady = onReady;
  }

  void add(byte[] message, String lane) {
    List<NodeId> peers =
        local.location().peers().stream().filter(local.suspicions()::trusts).toList();
    int needed = local.location().latest().majority() - 1;
    CompletableFuture<Void> preloaded =
        local.environment().transport().preload(message, peers, needed);
    byName.computeIfAbsent(lane, _ -> new ArrayDeque<>()).add(new Waiting(message, preloaded));
    if (preloaded.isDone()) {
      release(lane);
    } else {
      local.await(preloaded, _ -> release(lane), Lanes::fail);
    }
  }

  private static void fail(Throwable cause) {
    throw new Invariant.Violation("a preload failed: " + cause);
  }

  private void release(String name) {
    Queue<Waiting> lane = byName.get(name);
    while (lane != null && lane.element().preloaded().isDone()) {
      onReady.accept(lane.remove().message());
      if (lane.isEmpty()) {
        byName.remove(name);
        return;
      }
    }
  }

  void replaceAll(UnaryOperator<byte[]> change) {
    for (Queue<Waiting> lane : byName.values()) {
      for (int left = lane.size(); left > 0; left--) {
        Waiting old = lane.remove();
        lane.add(new Waiting(change.apply(old.message()), old.preloaded()));
      }
    }
  }

  void clear() {
    byName.clear();
  }
}
