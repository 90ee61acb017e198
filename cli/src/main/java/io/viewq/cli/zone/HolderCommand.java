package io.viewq.cli.zone;

import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code viewq holder}, for someone who knows a pallet's barcode but not its zone. */
@Command(name = "holder", description = "Tells who holds a lock, such as a pallet's, in any zone.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class HolderCommand extends ReplyCommand {
  @Parameters(index = "0", paramLabel = "LOCK")
  private String lock;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "PREFIX",
      description = "Only the zones whose names begin with this.")
  private String zonePrefix = "";

  @Override
  Reply replyFrom(ViewqClient client) {
    Search.Builder search =
        Search.newBuilder()
            .setSought(Sought.ALL_QUEUES)
            .setZonePrefix(zonePrefix)
            .setLimit(Limits.TASKS_PER_REQUEST);
    Set<String> asked = new HashSet<>();
    Found.Builder held = Found.newBuilder();
    Found page;
    do {
      page = ask(client.search(search.build())).getFound();
      List<CompletableFuture<Optional<TaskInfo>>> answers =
          page.getQueuesList().stream()
              .map(QueueInfo::getZone)
              .filter(asked::add)
              .map(zone -> askZone(client, zone))
              .toList();
      answers.forEach(answer -> await(answer).ifPresent(held::addTasks));
      held.addAllUnavailableGroups(page.getUnavailableGroupsList());
      search.setAfter(page.getNext());
    } while (page.hasNext());
    return Reply.newBuilder().setFound(held).build();
  }

  @Override
  void afterPrinting(Reply reply) {
    SearchCommand.requireWhole(reply.getFound());
  }

  private CompletableFuture<Optional<TaskInfo>> askZone(ViewqClient client, String zone) {
    return client
        .zone(zone)
        .lock(lock)
        .deadline(timeout)
        .start()
        .thenApply(task -> task.map(found -> found.toBuilder().setZone(zone).build()));
  }

  private static <T> T await(CompletableFuture<T> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ViewqException failure ? failure : e;
    }
  }
}
