package io.viewq.simulator.cluster;

import io.viewq.node.directory.FoundedGroups;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A process's use of its node's record of founded groups. Adding to that takes a sync. */
record SimulatedFoundings(SimulatedProcess process) implements FoundedGroups {
  @Override
  public boolean forbidsFounding(int group) {
    return process.node.hasSeenFounded(group);
  }

  @Override
  public Optional<String> obstacle() {
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Void> add(int group) {
    return forbidsFounding(group)
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.runAsync(() -> process.node.recordFounded(group), process.storing);
  }
}
