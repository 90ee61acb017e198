package io.viewq.cli.admin;

import io.viewq.cli.CommandException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The cluster's latest view changes, newest first. It is also what {@code --json} prints. */
record Timeline(List<Event> events) {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final int MAX_NAMES = 10;

  record Event(long atMs, String cause, String reason, List<Integer> groups, boolean partial) {}

  /** Part of {@code GET /v1/overview}. */
  private record Overview(List<Finding> nodes, List<Event> events) {
    boolean isWhole() {
      return nodes.stream().allMatch(node -> node.hasReported() || node.problem() != null);
    }
  }

  private record Finding(String node, @Nullable JsonNode vitals, @Nullable String problem) {
    boolean hasReported() {
      return vitals != null && vitals.isObject();
    }
  }

  /** A survey asks a hundred nodes a round, so a larger cluster's takes several looks. */
  static Timeline survey(Nodes nodes, Duration timeout, Consumer<String> warn)
      throws InterruptedException {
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
    List<String> missing =
        overview.nodes().stream().filter(node -> !node.hasReported()).map(Finding::node).toList();
    if (!missing.isEmpty()) {
      warn.accept(
          "%s did not report; changes that no other node saw are missing"
              .formatted(
                  missing.size() > MAX_NAMES
                      ? missing.size() + " nodes"
                      : String.join(", ", missing)));
    }
    return new Timeline(overview.events());
  }

  private static Overview look(Nodes nodes, Duration timeout) {
    return nodes
        .ask(List.of(nodes.map().getNode()), "/v1/overview", Overview.class, timeout)
        .getFirst();
  }
}
