package io.viewq.admin.nodes;

import static java.util.Objects.requireNonNullElse;

import io.viewq.admin.CommandException;
import io.viewq.api.backend.NodeVersion;
import io.viewq.api.backend.SiteSummary;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Part of {@code GET /v1/overview}: what one node finds when it asks all the others. */
public record Overview(
    String clusterId,
    String node,
    List<Finding> nodes,
    List<Health.Group> groups,
    Health.Group directory,
    @Nullable List<SiteSummary> sites,
    List<Timeline.Event> events) {
  private static final Duration POLL = Duration.ofMillis(500);

  record Vitals(boolean stuck, boolean diskLow) {}

  /** A node has vitals or a problem once it has been asked. */
  record Finding(
      String node,
      String address,
      @Nullable Vitals vitals,
      @Nullable String problem,
      @Nullable NodeVersion program) {
    boolean hasReported() {
      return vitals != null;
    }
  }

  /** A survey asks a hundred nodes a round, so a larger cluster's takes several looks. */
  static Overview survey(Nodes nodes, Duration timeout) throws InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    Overview overview = look(nodes, timeout);
    while (!overview.isWhole()) {
      Thread.sleep(POLL);
      Duration left = Duration.between(Instant.now(), deadline);
      if (!left.isPositive()) {
        break;
      }
      try {
        overview = look(nodes, left);
      } catch (CommandException _) {
        break; // What has been found is still worth showing.
      }
    }
    return overview;
  }

  /** Returns the cluster's condition as the surveying node sees it. */
  public Health asHealth() {
    return new Health(
        clusterId,
        nodes.stream().map(this::healthOf).toList(),
        groups,
        directory,
        requireNonNullElse(sites, List.of()));
  }

  private static Overview look(Nodes nodes, Duration timeout) {
    return nodes.askContact("/v1/overview", Overview.class, timeout);
  }

  private boolean isWhole() {
    return nodes.stream().allMatch(node -> node.hasReported() || node.problem() != null);
  }

  private Health.Node healthOf(Finding found) {
    String name = found.node();
    long placed = groups.stream().filter(group -> group.isOn(name)).count();
    long ready = groups.stream().filter(group -> group.ready().contains(name)).count();
    String readiness = ready == placed ? "ready" : "not ready";
    return new Health.Node(
        name,
        found.address(),
        found.hasReported() ? readiness : requireNonNullElse(found.problem(), "not asked yet"),
        placed,
        ready,
        groups.stream().filter(group -> name.equals(group.sequencer())).count(),
        Stream.ofNullable(found.vitals()).anyMatch(Vitals::diskLow),
        /* suspected= */ List.of(),
        /* arrivalObstacle= */ "",
        found.program());
  }
}
