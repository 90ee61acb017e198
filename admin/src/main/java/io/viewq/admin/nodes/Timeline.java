package io.viewq.admin.nodes;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The cluster's latest view changes, newest first. It is also what {@code --json} prints. */
public record Timeline(List<Event> events) {
  private static final int MAX_NAMES = 10;

  public record Event(
      long atMs, String cause, String reason, List<Integer> groups, boolean partial) {}

  public static Timeline survey(Nodes nodes, Duration timeout, Consumer<String> warn)
      throws InterruptedException {
    Overview overview = Overview.survey(nodes, timeout);
    List<String> missing =
        overview.nodes().stream()
            .filter(node -> !node.hasReported())
            .map(Overview.Finding::node)
            .toList();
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
}
