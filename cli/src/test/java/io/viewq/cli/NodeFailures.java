package io.viewq.cli;

import io.viewq.node.Removal;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The failures with which nodes in this process have asked to be ended. */
final class NodeFailures {
  final List<Throwable> unexpected = new CopyOnWriteArrayList<>();
  private final Set<Integer> removable = ConcurrentHashMap.newKeySet();
  private final Set<Integer> removed = ConcurrentHashMap.newKeySet();

  Consumer<Throwable> listenerFor(int node) {
    return failure -> {
      if (failure instanceof Removal && removable.contains(node)) {
        removed.add(node);
      } else {
        unexpected.add(failure);
      }
    };
  }

  /**
   * For nodes that a test removes while they run. One that hears of that from its peers, and is
   * slow to get the map that says so, rightly stops itself.
   */
  void allowRemovalOf(int... nodes) {
    IntStream.of(nodes).forEach(removable::add);
  }

  boolean hasStoppedAsRemoved(int node) {
    return removed.contains(node);
  }
}
