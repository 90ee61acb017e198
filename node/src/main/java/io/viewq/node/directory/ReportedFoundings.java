package io.viewq.node.directory;

import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Puts a founding into the node's record only once the directory's map has it, so that a new group
 * answers no client before then. The record alone is lost with a host that is installed anew.
 */
public final class ReportedFoundings implements FoundedGroups {
  private final NodeId self;
  private final FoundedGroups record;
  private final Supplier<Topology> map;
  private final Map<Integer, CompletableFuture<Void>> awaited = new ConcurrentHashMap<>();

  public ReportedFoundings(NodeId self, FoundedGroups record, Supplier<Topology> map) {
    this.self = self;
    this.record = record;
    this.map = map;
  }

  @Override
  public boolean forbidsFounding(int group) {
    return record.forbidsFounding(group);
  }

  @Override
  public Optional<String> obstacle() {
    return record.obstacle();
  }

  @Override
  public boolean awaitsDirectory(int group) {
    return awaited.containsKey(group);
  }

  @Override
  public CompletableFuture<Void> add(int group) {
    if (record.forbidsFounding(group)) {
      return record.add(group);
    }
    CompletableFuture<Void> reported =
        awaited.computeIfAbsent(group, _ -> new CompletableFuture<>());
    check();
    return reported.thenCompose(_ -> record.add(group));
  }

  @Override
  public void withdraw(int group) {
    awaited.remove(group);
  }

  /** Call it whenever the map has changed. */
  public void check() {
    Topology known = map.get();
    awaited.forEach(
        (group, reported) -> {
          if (mayServe(group, known) && awaited.remove(group, reported)) {
            reported.complete(null);
          }
        });
  }

  /**
   * Before there is a map, only the directory can be founded, and the groups of earlier releases. A
   * split's child can never be founded again, and the zones that move must not wait for a report.
   */
  private boolean mayServe(int group, Topology known) {
    return !known.isPublished()
        || known.splitOf(group).filter(split -> split.version() > 0).isPresent()
        || (known.showsFounded(group) && !mayBeFormerFounder(group, known));
  }

  /** The founding in the map is then that of the nodes which have taken this one's place. */
  private boolean mayBeFormerFounder(int group, Topology known) {
    return !known.group(group).assignment().names(self)
        && known.find(self).filter(member -> member.state() != Member.State.LEAVING).isEmpty();
  }
}
