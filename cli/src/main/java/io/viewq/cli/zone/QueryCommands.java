package io.viewq.cli.zone;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.client.OperationId;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.protocol.wire.ListOrder;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that answer questions, and need no session. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class QueryCommands {
  private QueryCommands() {}

  /** {@code viewq task}. */
  @Command(name = "task", description = "Shows a task.")
  public static final class TaskCommand extends ZoneCommand {
    @Parameters(index = "1", paramLabel = "TASK")
    private String task;

    @Override
    Reply replyFrom(Zone zone) {
      return ask(zone.task(task));
    }
  }

  /** {@code viewq history}. */
  @Command(name = "history", description = "Shows a task's last 100 events.")
  public static final class HistoryCommand extends ZoneCommand {
    @Parameters(index = "1", paramLabel = "TASK")
    private String task;

    @Override
    Reply replyFrom(Zone zone) {
      return ask(zone.history(task));
    }
  }

  /** {@code viewq tasks}. */
  @Command(name = "tasks", description = "Lists a queue's or a tag's tasks in one state.")
  public static final class TasksCommand extends ZoneCommand {
    private enum Order {
      DUE
    }

    @Parameters(index = "1", arity = "0..1", paramLabel = "QUEUE")
    private Optional<String> queue;

    @Option(names = "--tag", paramLabel = "NAME", description = "In place of a queue.")
    private Optional<String> tag;

    @Option(
        names = "--state",
        paramLabel = "ready|delayed|blocked|claimed|overdue|dead",
        description = "Default: ready.")
    private TaskState state = TaskState.READY;

    @Option(
        names = "--order",
        paramLabel = "due",
        description = "Lists claimed tasks by the ends of their leases, not oldest claim first.")
    private Optional<Order> order;

    @Option(names = "--limit", paramLabel = "N", description = "Up to 1,000 (default: 100).")
    private Optional<Integer> limit;

    @Option(names = "--after", paramLabel = "CURSOR", description = "Where the last page ended.")
    private Optional<String> after;

    @Override
    Reply replyFrom(Zone zone) {
      if (queue.isPresent() == tag.isPresent()) {
        throw CommandException.usage("give either a QUEUE or --tag");
      }
      ListTasks.Builder page = ListTasks.newBuilder().setState(state);
      queue.ifPresent(page::setQueue);
      tag.ifPresent(page::setTag);
      order.ifPresent(_ -> page.setOrder(ListOrder.DUE));
      limit.ifPresent(page::setLimit);
      after.ifPresent(page::setAfter);
      Reply reply = ask(zone.tasks(page.build()));
      // A page of claimed tasks can end among other queues' tasks, and would read as "none".
      while (reply.getTasks().getTasksCount() == 0 && reply.getTasks().hasNext()) {
        reply = ask(zone.tasks(page.setAfter(reply.getTasks().getNext()).build()));
      }
      return reply;
    }
  }

  /** {@code viewq queues}. */
  @Command(name = "queues", description = "Shows the counts and settings of a zone's queues.")
  public static final class QueuesCommand extends ZoneCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "QUEUE", description = "Only this one.")
    private Optional<String> queue;

    @Override
    Reply replyFrom(Zone zone) {
      return queue.isPresent() ? ask(zone.queue(queue.get())) : ask(zone.queues());
    }
  }

  /** {@code viewq tag}. */
  @Command(name = "tag", description = "Counts a tag's tasks by state.")
  public static final class TagCommand extends ZoneCommand {
    @Parameters(index = "1", paramLabel = "TAG")
    private String tag;

    @Override
    Reply replyFrom(Zone zone) {
      return ask(zone.tag(tag));
    }
  }

  /** {@code viewq worker}. */
  @Command(name = "worker", description = "Lists the tasks that a worker holds.")
  public static final class WorkerCommand extends ZoneCommand {
    @Parameters(index = "1", paramLabel = "WORKER")
    private String worker;

    @Override
    Reply replyFrom(Zone zone) {
      return ask(zone.heldBy(worker));
    }
  }

  /** {@code viewq lock}. */
  @Command(name = "lock", description = "Tells who holds a lock in one zone, and its capacity.")
  public static final class LockCommand extends ZoneCommand {
    @Parameters(index = "1", paramLabel = "LOCK")
    private String lock;

    @Override
    Reply replyFrom(Zone zone) {
      return ask(zone.lock(lock));
    }
  }

  abstract static class AboutAnOperation extends ZoneCommand {
    @Parameters(index = "1", paramLabel = "SESSION:SEQ", description = "The operation's ID.")
    OperationId id;

    @Override
    ExitCode exitCodeOf(ViewqException failure) {
      return super.exitCodeOf(failure) == ExitCode.UNAVAILABLE
          ? ExitCode.OUTCOME_UNKNOWN
          : super.exitCodeOf(failure);
    }

    @Override
    String explain(ViewqException failure) {
      return super.exitCodeOf(failure) == ExitCode.UNAVAILABLE
          ? "the outcome of operation %s is still unknown: %s. It may be running, so ask again."
              .formatted(id, failure.getMessage())
          : super.explain(failure);
    }
  }

  /** {@code viewq operation}. */
  @Command(
      name = "operation",
      description = "Tells whether an operation has happened, and changes nothing.")
  public static final class OperationCommand extends AboutAnOperation {
    @Override
    Reply replyFrom(Zone zone) {
      return ask(zone.operation(id));
    }
  }

  /** {@code viewq resolve}. */
  @Command(
      name = "resolve",
      description = "Tells whether an operation happened, and rules it out if it has not.")
  public static final class ResolveCommand extends AboutAnOperation {
    @Override
    Reply replyFrom(Zone zone) {
      return ask(zone.resolve(id));
    }
  }
}
