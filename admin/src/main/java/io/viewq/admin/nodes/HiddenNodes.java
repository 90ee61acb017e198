package io.viewq.admin.nodes;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Nodes that run but that this command cannot reach, as from behind a tunnel or a firewall. To take
 * them for failed would call a healthy cluster down.
 *
 * @param overview what the node that the command did reach finds
 */
public record HiddenNodes(List<Overview.Finding> nodes, Overview overview) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int MOST_NAMED = 5;

  /** Looks for them among the nodes that did not answer, and that no other node has given up. */
  public static Optional<HiddenNodes> find(Nodes nodes, Health surveyed)
      throws InterruptedException {
    Set<String> suspected =
        surveyed.nodes().stream().flatMap(node -> node.suspected().stream()).collect(toSet());
    Set<String> doubtful =
        surveyed.nodes().stream()
            .filter(node -> !node.answered() && !node.state().equals(NodeReport.REFUSES))
            .map(Health.Node::node)
            .filter(name -> !suspected.contains(name))
            .collect(toSet());
    if (doubtful.isEmpty()) {
      return Optional.empty();
    }
    Overview overview;
    try {
      overview = Overview.survey(nodes, TIMEOUT);
    } catch (CommandException _) {
      return Optional.empty(); // The command's own findings are all that there is.
    }
    List<Overview.Finding> hidden =
        overview.nodes().stream()
            .filter(node -> node.hasReported() && doubtful.contains(node.node()))
            .toList();
    return hidden.isEmpty() ? Optional.empty() : Optional.of(new HiddenNodes(hidden, overview));
  }

  /** Fails a command that must hear from each running node itself. */
  public static void requireNone(Nodes nodes, Health surveyed) throws InterruptedException {
    Optional<HiddenNodes> hidden = find(nodes, surveyed);
    if (hidden.isPresent()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          hidden.get().describe()
              + ". It must ask each node itself, so run it where those addresses can be reached,"
              + " as on one of the nodes.");
    }
  }

  public String describe() {
    String named =
        nodes.stream()
            .limit(MOST_NAMED)
            .map(node -> node.node() + " at " + node.address())
            .collect(joining(", "));
    return "this command cannot reach %s%s, although %s reports that they run"
        .formatted(
            named,
            nodes.size() > MOST_NAMED ? " and " + (nodes.size() - MOST_NAMED) + " more" : "",
            overview.node());
  }
}
