package io.viewq.admin.nodes;

import io.viewq.admin.CommandException;
import io.viewq.api.backend.StandbyHealth;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** {@code GET /v1/standbys}: what one node finds when it asks the standbys' keepers. */
public record StandbyPage(List<StandbyHealth> standbys) {
  /** The node waits for silent keepers first. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Returns none, and says so, if the node does not answer. */
  public static List<StandbyHealth> askFor(Nodes nodes, Consumer<String> warn) {
    try {
      return nodes.map().getSitesCount() == 0
          ? List.of()
          : nodes
              .askContactIfKnown("/v1/standbys", StandbyPage.class, TIMEOUT)
              .map(StandbyPage::standbys)
              .orElse(List.of());
    } catch (CommandException e) {
      warn.accept("any standbys are left out: " + e.getMessage());
      return List.of();
    }
  }
}
