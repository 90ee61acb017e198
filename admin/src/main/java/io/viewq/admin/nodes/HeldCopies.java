package io.viewq.admin.nodes;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;

import io.viewq.api.backend.CopyState;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the nodes of one site have of other places' groups, as a promotion would find it. */
public final class HeldCopies {
  private record Report(String node, List<Replica> replicas, @Nullable List<CopyState> copies) {
    record Replica(int group, long view) {}

    Stream<CopyState> copiesOf(int group) {
      return requireNonNullElse(copies, List.<CopyState>of()).stream()
          .filter(it -> it.group() == group);
    }
  }

  /**
   * The copy of a group that is furthest on.
   *
   * @param completeAt absent if it has never caught up, or was a replica
   */
  public record Best(String node, long position, Optional<Instant> completeAt) {}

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

  /** Looks only at the nodes that have seats in that map. */
  public Optional<Best> bestOf(int group, Topology plan) {
    return seated(group, plan)
        .flatMap(
            report ->
                report.copiesOf(group).filter(it -> it.position() > 0).map(it -> best(report, it)))
        .max(
            comparingLong(Best::position).thenComparing(it -> it.completeAt().orElse(Instant.MIN)));
  }

  private Best best(Report report, CopyState copy) {
    return new Best(
        report.node(),
        copy.position(),
        Optional.of(askedAt.minusMillis(copy.lagMillis()))
            .filter(_ -> copy.isWhole() && !copy.obstacle().equals(CopyState.KEPT)));
  }

  /** Whether one of those nodes runs a replica that has delivered something. */
  public boolean hasReplicaOf(int group, Topology plan) {
    return seated(group, plan)
        .flatMap(report -> report.replicas().stream())
        .anyMatch(it -> it.group() == group && it.view() > 0);
  }

  /** Whether one of them has begun a copy, which it does not while its parent's may fork that. */
  public boolean hasBegunCopyOf(int group, Topology plan) {
    return seated(group, plan).flatMap(report -> report.copiesOf(group)).findAny().isPresent();
  }

  private Stream<Report> seated(int group, Topology plan) {
    List<String> seats = plan.replicasOf(group).stream().map(NodeId::toString).toList();
    return reports.stream().filter(report -> seats.contains(report.node()));
  }
}
