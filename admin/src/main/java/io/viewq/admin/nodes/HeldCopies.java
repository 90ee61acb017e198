package io.viewq.admin.nodes;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;

import io.viewq.api.backend.CopyState;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.NodeId;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the nodes of one site have of groups, as a promotion would find it. */
public final class HeldCopies {
  private record Report(String node, List<Replica> replicas, @Nullable List<CopyState> copies) {
    /** Release 0.5.0 gives neither of the last two. */
    record Replica(int group, long view, @Nullable Long position, @Nullable Integer splits) {}
  }

  /**
   * One node's copy or replica of a group.
   *
   * @param position 0 if the node does not say
   * @param splits for {@link io.viewq.cluster.topology.SplitLineage#sourceAmong}
   * @param completeAt absent if it has never caught up, was a replica, or does not know
   */
  public record Held(NodeId node, long position, int splits, Optional<Instant> completeAt) {}

  private final Instant askedAt;
  private final List<Report> reports;

  private HeldCopies(Instant askedAt, List<Report> reports) {
    this.askedAt = askedAt;
    this.reports = reports;
  }

  public static HeldCopies at(List<NodeId> asked, Nodes nodes) {
    return new HeldCopies(
        Instant.now(),
        nodes.ask(
            asked.stream().map(NodeId::number).toList(),
            "/v1/node/report",
            Report.class,
            Nodes.TIMEOUT));
  }

  /** Returns all that have any data of the group, the furthest on first. */
  public List<Held> of(int group) {
    return reports.stream()
        .flatMap(report -> Stream.concat(copiesIn(report, group), replicasIn(report, group)))
        .sorted(
            comparingLong(Held::position)
                .thenComparing(it -> it.completeAt().orElse(Instant.MIN))
                .reversed())
        .toList();
  }

  /** The same, of the nodes that have seats in that map. */
  public List<Held> seatedIn(Topology plan, int group) {
    return of(group).stream().filter(it -> plan.replicasOf(group).contains(it.node())).toList();
  }

  private Stream<Held> copiesIn(Report report, int group) {
    return requireNonNullElse(report.copies(), List.<CopyState>of()).stream()
        .filter(copy -> copy.group() == group && copy.position() > 0)
        .map(
            copy ->
                new Held(
                    TopologyJson.node(report.node()),
                    copy.position(),
                    requireNonNullElse(copy.splits(), Integer.MAX_VALUE),
                    Optional.of(askedAt.minusMillis(copy.lagMillis()))
                        .filter(_ -> copy.isWhole() && copy.knowsLag())
                        .filter(_ -> !copy.obstacle().equals(CopyState.KEPT))));
  }

  private static Stream<Held> replicasIn(Report report, int group) {
    return report.replicas().stream()
        .filter(replica -> replica.group() == group && replica.view() > 0)
        .map(
            replica ->
                new Held(
                    TopologyJson.node(report.node()),
                    requireNonNullElse(replica.position(), 0L),
                    requireNonNullElse(replica.splits(), Integer.MAX_VALUE),
                    Optional.empty()));
  }
}
