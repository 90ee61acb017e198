package io.viewq.cli.zone;

import io.viewq.admin.text.Terminal;
import io.viewq.client.ViewqClient;
import io.viewq.protocol.Limits;
import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.state.tasks.TypedName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** A command for someone who knows a name, such as a pallet's barcode, but not its zone. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public abstract class NameCommand extends ReplyCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "PREFIX",
      description = "Only the zones whose names begin with this.")
  private String zonePrefix = "";

  private NameCommand() {}

  abstract String name();

  abstract boolean isWanted(TaskInfo task);

  @Override
  final Reply replyFrom(ViewqClient client) {
    // Two pages may list the same task, and the later one is more recent.
    Map<List<String>, TaskInfo> tasks = new LinkedHashMap<>();
    Found.Builder found = Found.newBuilder();
    for (String reading : Terminal.readingsOf(name())) {
      Search.Builder search =
          Search.newBuilder()
              .setSought(Sought.NAMED_TASKS)
              .setName(reading)
              .setZonePrefix(zonePrefix)
              .setLimit(Limits.TASKS_PER_REQUEST);
      do {
        Found page = ask(client.search(search.build())).getFound();
        page.getTasksList().forEach(task -> tasks.put(List.of(task.getZone(), task.getId()), task));
        found.clearNext().mergeFrom(page).clearTasks();
        search.setAfter(page.getNext());
      } while (found.hasNext());
    }
    List<Integer> unavailable = found.getUnavailableGroupsList().stream().distinct().toList();
    found.clearUnavailableGroups().addAllUnavailableGroups(unavailable);
    tasks.values().stream().filter(this::isWanted).forEach(found::addTasks);
    return Reply.newBuilder().setFound(found).build();
  }

  @Override
  final void afterPrinting(Reply reply) {
    SearchCommand.requireWhole(reply.getFound().getUnavailableGroupsList());
  }

  /** {@code viewq holder}. */
  @Command(
      name = "holder",
      description = "Tells who holds a lock, such as a pallet's, in any zone.")
  public static final class LockHolderCommand extends NameCommand {
    @Parameters(
        index = "0",
        paramLabel = "LOCK",
        description = "Letter case and spaces are ignored.")
    private String lock;

    @Override
    String name() {
      return lock;
    }

    @Override
    boolean isWanted(TaskInfo task) {
      return task.hasHolder()
          && Terminal.readingsOf(lock).stream()
              .anyMatch(
                  name -> LockFields.of(task).stream().anyMatch(new TypedName(name)::matches));
    }
  }

  /** {@code viewq search}. */
  @Command(
      name = "search",
      description = "Finds a task, a lock's tasks or what a worker holds, in any zone.")
  public static final class AnyNameCommand extends NameCommand {
    @Parameters(
        index = "0",
        paramLabel = "NAME",
        description = "Letter case and spaces are ignored, except for waiting and finished tasks.")
    private String name;

    @Override
    String name() {
      return name;
    }

    @Override
    boolean isWanted(TaskInfo task) {
      return true;
    }
  }
}
