package io.viewq.state;

import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.util.List;
import java.util.Optional;

/**
 * One page of the queues in a state's own zones, with their zones and settings.
 *
 * @param next where the following page begins, or empty if this is the last
 */
public record QueuePage(List<QueueInfo> queues, String next) {
  /** Takes the last page's {@code next}, or an empty text. Any other gives nothing. */
  public static Optional<QueuePage> read(StateMachine state, String from, int limit) {
    Search.Builder search = Search.newBuilder().setSought(Sought.ALL_QUEUES).setLimit(limit);
    Request request =
        Request.newBuilder().setSearch(from.isEmpty() ? search : search.setAfter(from)).build();
    return Optional.of(state.board().read(request, state.checkpoint().timeMillis()))
        .filter(Reply.Builder::hasFound)
        .map(Reply.Builder::getFound)
        .map(
            found ->
                new QueuePage(
                    found.getQueuesList().stream()
                        .filter(it -> state.zones().share().owns(it.getZone()))
                        .toList(),
                    found.getNext()));
  }
}
