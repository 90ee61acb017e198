package io.viewq.admin.nodes;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.admin.CommandException;
import io.viewq.api.backend.StandbyHealth;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** {@code GET /v1/standbys}: what one node finds when it asks the standbys' keepers. */
public record StandbyPage(
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<StandbyHealth> standbys,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> unfenced) {
  private static final StandbyPage NONE = new StandbyPage(List.of(), List.of());

  /** The node waits for silent keepers first. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Returns none, and says so, if the node does not answer. */
  public static StandbyPage askFor(Nodes nodes, Consumer<String> warn) {
    try {
      return nodes.map().getSitesCount() == 0
          ? NONE
          : nodes.askContactIfKnown("/v1/standbys", StandbyPage.class, TIMEOUT).orElse(NONE);
    } catch (CommandException e) {
      warn.accept("any standbys are left out: " + e.getMessage());
      return NONE;
    }
  }
}
