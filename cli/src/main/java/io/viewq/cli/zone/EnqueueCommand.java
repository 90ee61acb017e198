package io.viewq.cli.zone;

import static io.viewq.admin.CommandException.usage;

import com.google.protobuf.ByteString;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Terminal;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.importer.Predecessors;
import io.viewq.importer.TaskReader;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code viewq enqueue}. */
@Command(name = "enqueue", description = "Adds tasks to a queue, all in one step.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class EnqueueCommand extends WriteCommand {
  private static final Set<TaskState> UNSETTLED =
      Set.of(TaskState.CLAIMED, TaskState.OVERDUE, TaskState.BLOCKED, TaskState.DEAD);

  @Parameters(index = "1", paramLabel = "QUEUE")
  private String queue;

  @Parameters(
      index = "2..*",
      arity = "1..*",
      paramLabel = "PAYLOAD",
      description = "Each task's JSON, or - to read one from each line of standard input.")
  private List<String> payloads;

  @Option(
      names = "--id",
      paramLabel = "TASK",
      description = "The one task's ID. An ID that is in use adds nothing.")
  private Optional<String> id;

  @Option(
      names = "--reopen-cancelled",
      description = "If the task with that ID was cancelled, make a new one under it.")
  private boolean reopenCancelled;

  @Option(names = "--priority", paramLabel = "N", description = "Lowest first (default: 0).")
  private long priority;

  @Option(names = "--delay", paramLabel = "DURATION", description = "Become ready only after this.")
  private Duration delay = Duration.ZERO;

  @Option(
      names = "--lock",
      paramLabel = "NAME",
      description = "Be held only while this lock has a place. May be repeated.")
  private List<String> locks = new ArrayList<>();

  @Option(names = "--tag", paramLabel = "NAME", description = "Such as that of their wave.")
  private Optional<String> tag;

  @Option(names = "--reply-to", paramLabel = "QUEUE", description = "Enqueue the outcome there.")
  private Optional<String> replyTo;

  @Option(
      names = "--after",
      paramLabel = "TASK",
      description = "Stay blocked until that task is completed. May be repeated.")
  private List<String> after = new ArrayList<>();

  @Option(
      names = "--on-cancelled",
      paramLabel = "cancel|continue",
      description = "What to do if one of those is cancelled (default: cancel).")
  private OnCancelled onCancelled = OnCancelled.CANCEL;

  /** The task itself, or one that it waits for, if that is dead, cancelled or about to be. */
  private Optional<TaskInfo> obstacle = Optional.empty();

  @Override
  Write.Builder write() {
    List<String> texts = payloads.equals(List.of("-")) ? linesOfInput() : payloads;
    if (id.isPresent() && texts.size() > 1) {
      throw usage("--id names one task, so give one payload");
    }
    NewTask.Builder task = NewTask.newBuilder().setPriority(priority).setDelayMs(delay.toMillis());
    id.ifPresent(task::setId);
    task.addAllAfter(after).setOnCancelled(onCancelled);
    if (locks.size() == 1) {
      task.setLock(locks.getFirst());
    } else {
      task.addAllLocks(locks);
    }
    tag.ifPresent(task::setTag);
    replyTo.ifPresent(task::setReplyTo);
    Enqueue.Builder enqueue =
        Enqueue.newBuilder().setQueue(queue).setReopenCancelled(reopenCancelled);
    texts.forEach(text -> enqueue.addTasks(task.setPayload(ByteString.copyFromUtf8(text))));
    return Write.newBuilder().setEnqueue(enqueue);
  }

  /** The answer does not say whether a task is being cancelled. All have the same {@code after}. */
  @Override
  Reply replyFrom(Zone zone) {
    Reply reply = super.replyFrom(zone);
    reply.getEnqueued().getTasksList().stream()
        .findFirst()
        .filter(task -> task.getCreated() ? !after.isEmpty() : UNSETTLED.contains(task.getState()))
        .ifPresent(task -> lookForObstacle(zone, task.getId()));
    return reply;
  }

  private void lookForObstacle(Zone zone, String id) {
    TaskReader reader = new TaskReader(_ -> zone, timeout);
    Predecessors predecessors = new Predecessors(reader, (_, _, it) -> obstacle = Optional.of(it));
    try {
      reader.read(
          zone.name(), id, own -> own.ifPresent(it -> predecessors.follow(zone.name(), it)));
      if (!reader.finishWithin(timeout)) {
        warnOfDoubt(id, "it has more steps before it than can be read within --timeout.");
      }
    } catch (ViewqException e) {
      warnOfDoubt(id, String.valueOf(e.getMessage()));
    }
  }

  /** A failure's exit code would have a script add the tasks again. */
  private void warnOfDoubt(String id, String cause) {
    Terminal.complain(
        spec.commandLine().getErr(),
        "the enqueue happened, but whether '%s' will be done could not be read: %s"
            .formatted(id, cause));
  }

  /** A script must not go on as if a task would be picked when it never will be. */
  @Override
  void afterPrinting(Reply reply) {
    for (EnqueuedTask task : reply.getEnqueued().getTasksList()) {
      if (task.getState() == TaskState.CANCELLED) {
        throw notAdded(
            task,
            "is that of a cancelled task. To make a new task under it, add --reopen-cancelled.");
      }
      if (task.getConflict()) {
        throw notAdded(
            task,
            "is that of a %s task with another queue, payload, lock, tag, --reply-to, --after or --on-cancelled, or a shorter --delay. Look it up with 'viewq task' first: if it has only been moved to another queue, it is yours already. If yours is other work, choose another id%s."
                .formatted(
                    Terminal.word(task.getState()),
                    task.getState() == TaskState.COMPLETED
                        ? ""
                        : ", or cancel that task and add --reopen-cancelled"));
      }
    }
    if (obstacle.isPresent()) {
      throw new CommandException(
          ExitCode.REFUSED,
          "this will not be done, since the task '%s' %s"
              .formatted(obstacle.get().getId(), troubleOf(obstacle.get())));
    }
  }

  private static String troubleOf(TaskInfo obstacle) {
    if (obstacle.getState() == TaskState.DEAD) {
      return "is dead. Revive it with 'viewq release'. Nothing needs to be enqueued again.";
    }
    String state =
        obstacle.getState() == TaskState.CANCELLED
            ? ("is cancelled. " + obstacle.getReason()).strip()
            : "is to be cancelled once its holder has stopped.";
    return state + " Enqueue each cancelled task again, in order, with --reopen-cancelled.";
  }

  private static CommandException notAdded(EnqueuedTask task, String why) {
    return new CommandException(
        ExitCode.REFUSED, "nothing was added, since the id '%s' %s".formatted(task.getId(), why));
  }

  private static List<String> linesOfInput() {
    try {
      ByteString input = ByteString.copyFrom(System.in.readNBytes(Limits.REQUEST_BYTES + 1));
      if (input.size() > Limits.REQUEST_BYTES || !input.isValidUtf8()) {
        throw usage("standard input must be UTF-8, and " + Limits.REQUEST_BYTES + " bytes at most");
      }
      return input.toStringUtf8().lines().filter(line -> !line.isBlank()).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
