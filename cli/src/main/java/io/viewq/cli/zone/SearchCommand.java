package io.viewq.cli.zone;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Terminal;
import io.viewq.client.ViewqClient;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that lists something of all zones, from as many pages as that takes. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public abstract class SearchCommand extends ReplyCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "PREFIX",
      description = "Only the zones whose names begin with this.")
  private String zonePrefix = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "List this many at most (default: 1,000).")
  private int limit = Limits.TASKS_PER_REQUEST;

  @Option(names = "--after", paramLabel = "CURSOR", description = "Where the last list ended.")
  private Optional<String> after;

  private final Sought sought;

  private SearchCommand(Sought sought) {
    this.sought = sought;
  }

  @Override
  final Reply replyFrom(ViewqClient client) {
    Search.Builder search = Search.newBuilder().setSought(sought).setZonePrefix(zonePrefix);
    after.ifPresent(search::setAfter);
    Found.Builder found = Found.newBuilder();
    int room = limit;
    do {
      search.setLimit(Math.min(room, Limits.TASKS_PER_REQUEST));
      found.clearNext().mergeFrom(ask(client.search(search.build())).getFound());
      search.setAfter(found.getNext());
      room = limit - found.getQueuesCount() - found.getTasksCount();
    } while (found.hasNext() && room > 0);
    return Reply.newBuilder().setFound(found).build();
  }

  @Override
  final void afterPrinting(Reply reply) {
    requireWhole(reply.getFound().getUnavailableGroupsList());
  }

  /** A script must not take a partial list for the whole. */
  static void requireWhole(List<Integer> missing) {
    if (!missing.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "the list lacks the zones of groups %s, which are not serving; see 'viewq status'"
              .formatted(Terminal.ranges(missing)));
    }
  }

  /** {@code viewq overdue}. */
  @Command(name = "overdue", description = "Lists the overdue tasks of all zones.")
  public static final class OverdueCommand extends SearchCommand {
    OverdueCommand() {
      super(Sought.OVERDUE_TASKS);
    }
  }

  /** {@code viewq dead}. */
  @Command(name = "dead", description = "Lists the dead tasks of all zones.")
  public static final class DeadCommand extends SearchCommand {
    DeadCommand() {
      super(Sought.DEAD_TASKS);
    }
  }

  /** {@code viewq crash-looping}. */
  @Command(
      name = "crash-looping",
      description = "Lists the tasks of all zones whose holders keep restarting.")
  public static final class CrashLoopingCommand extends SearchCommand {
    CrashLoopingCommand() {
      super(Sought.CRASH_LOOPING_TASKS);
    }
  }

  /** {@code viewq zones}. */
  @Command(name = "zones", description = "Lists all zones, with the counts of their queues.")
  public static final class ZonesCommand extends SearchCommand {
    ZonesCommand() {
      super(Sought.ALL_QUEUES);
    }
  }
}
