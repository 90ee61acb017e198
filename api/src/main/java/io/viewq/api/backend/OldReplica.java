package io.viewq.api.backend;

import io.viewq.group.log.Mark;
import io.viewq.protocol.wire.Event;
import java.util.List;
import java.util.Optional;

/**
 * One page of what a replica did before a promotion fenced it.
 *
 * @param fence the version of the map that did
 * @param surePosition what follows was not known to be stable
 * @param next see {@link io.viewq.state.GapPage}
 */
public record OldReplica(
    long fence, Mark end, long surePosition, List<Change> changes, long next, boolean isWhole) {
  /** See {@link io.viewq.state.GapPage.Change}. */
  public record Change(Event event, boolean isHeld, Optional<Unfinished> unfinished) {}

  /** A task, with its line for {@code viewq import}. */
  public record Unfinished(String state, String line) {}
}
