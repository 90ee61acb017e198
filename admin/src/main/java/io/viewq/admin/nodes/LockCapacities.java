package io.viewq.admin.nodes;

import io.viewq.group.NodeId;
import io.viewq.state.zones.SurrenderedCapacity;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Asks a group's replicas for the locks whose capacities are not the default. */
public record LockCapacities(Nodes nodes, int group) {
  private record Question(int group, long after, boolean capacities, boolean serving) {}

  private record Page(@Nullable Boolean whole, @Nullable List<SurrenderedCapacity> capacities) {}

  /** Returns nothing unless that node's fenced replica has listed them all. */
  public Optional<List<SurrenderedCapacity>> ofFenced(NodeId node) {
    return ask(node, /* isServing= */ false);
  }

  /** The same, of the first of those nodes that serves the group. */
  public Optional<List<SurrenderedCapacity>> ofServing(List<NodeId> replicas) {
    return replicas.stream().flatMap(it -> ask(it, /* isServing= */ true).stream()).findFirst();
  }

  private Optional<List<SurrenderedCapacity>> ask(NodeId node, boolean isServing) {
    Question question = new Question(group, 0, /* capacities= */ true, isServing);
    try {
      Page page = nodes.post(node, OldGroup.PATH, question, Page.class, OldGroup.TIMEOUT).join();
      return Optional.ofNullable(page.capacities()).filter(_ -> Boolean.TRUE.equals(page.whole()));
    } catch (CompletionException e) {
      Nodes.rethrowDenial(e);
      return Optional.empty();
    }
  }
}
