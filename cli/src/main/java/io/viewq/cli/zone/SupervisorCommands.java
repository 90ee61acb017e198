package io.viewq.cli.zone;

import static io.viewq.admin.CommandException.usage;

import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.config.Durations;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** The commands that change tasks and queues without holding them. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class SupervisorCommands {
  private SupervisorCommands() {}

  /** {@code viewq cancel}. */
  @Command(name = "cancel", description = "Cancels tasks, or asks their holders to stop.")
  public static final class CancelCommand extends ChangeTasksCommand {

    @Override
    Write.Builder write() {
      Cancel.Builder cancel = Cancel.newBuilder();
      giveTasksTo(cancel::setTask, cancel::setWhere);
      return Write.newBuilder().setCancel(cancel);
    }
  }

  /** {@code viewq update}. */
  @Command(
      name = "update",
      description =
          "Changes the priority or queue of waiting tasks, or adds to what one waits for.")
  public static final class UpdateCommand extends ChangeTasksCommand {

    @Option(names = "--priority", paramLabel = "N", description = "A new priority.")
    private Optional<Long> priority;

    @Option(names = "--queue", paramLabel = "QUEUE", description = "Move it there.")
    private Optional<String> queue;

    @Option(
        names = "--add-after",
        paramLabel = "TASK",
        description = "Have a blocked task wait for that one too. May be repeated.")
    private List<String> addAfter = new ArrayList<>();

    @Override
    Write.Builder write() {
      Update.Builder update = Update.newBuilder().addAllAddAfter(addAfter);
      giveTasksTo(update::setTask, update::setWhere);
      priority.ifPresent(update::setPriority);
      queue.ifPresent(update::setQueue);
      return Write.newBuilder().setUpdate(update);
    }
  }

  /** {@code viewq configure}. */
  @Command(
      name = "configure",
      description = "Changes the named settings of a queue, or a lock's capacity.")
  public static final class ConfigureCommand extends WriteCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "QUEUE")
    private Optional<String> queue;

    @Option(names = "--lock", paramLabel = "NAME", description = "In place of a queue.")
    private Optional<String> lock;

    @Option(
        names = "--capacity",
        paramLabel = "N",
        description = "How many tasks may hold that lock at once. 0 closes it, and evicts nobody.")
    private Optional<Integer> capacity;

    @Option(
        names = "--paused",
        arity = "1",
        paramLabel = "true|false",
        description = "A paused queue gives out nothing.")
    private Optional<Boolean> paused;

    @Option(names = "--lease", paramLabel = "DURATION", description = "A claim's usual lease.")
    private Optional<Duration> lease;

    @Option(
        names = "--max-attempts",
        paramLabel = "N",
        description = "A task that is requeued after this many claims is dead.")
    private Optional<Integer> maxAttempts;

    @Option(
        names = "--on-overdue",
        paramLabel = "hold|requeue",
        description = "Whether a task whose lease ran out stays with its holder.")
    private Optional<OnOverdue> onOverdue;

    @Option(
        names = "--backoff",
        paramLabel = "DURATION",
        description = "A requeue's delay after the first attempt. Each further attempt doubles it.")
    private Optional<Duration> backoff;

    @Option(
        names = "--max-backoff",
        paramLabel = "DURATION",
        description = "The most that it grows to.")
    private Optional<Duration> maxBackoff;

    @Option(
        names = "--requeue-grace",
        paramLabel = "DURATION|unlimited",
        converter = Grace.class,
        description =
            "How late a lapsed task may be requeued, for a holder that the cluster has held up.")
    private Optional<Duration> requeueGrace;

    static final class Grace implements ITypeConverter<Duration> {
      @Override
      public Duration convert(String text) {
        try {
          return text.equals("unlimited")
              ? Duration.ofMillis(Limits.EXACT_INTEGER)
              : Durations.parse(text);
        } catch (ConfigException e) {
          throw new TypeConversionException(e.getMessage() + ", or unlimited");
        }
      }
    }

    @Override
    Write.Builder write() {
      if (queue.isPresent() == lock.isPresent() || lock.isPresent() != capacity.isPresent()) {
        throw usage("give either a QUEUE, or --lock and --capacity");
      }
      Configure.Builder configure = Configure.newBuilder();
      queue.ifPresent(configure::setQueue);
      lock.ifPresent(configure::setLock);
      capacity.ifPresent(configure::setCapacity);
      paused.ifPresent(configure::setPaused);
      lease.map(Duration::toMillis).ifPresent(configure::setLeaseMs);
      maxAttempts.ifPresent(configure::setMaxAttempts);
      onOverdue.ifPresent(configure::setOnOverdue);
      backoff.map(Duration::toMillis).ifPresent(configure::setBackoffMs);
      maxBackoff.map(Duration::toMillis).ifPresent(configure::setMaxBackoffMs);
      requeueGrace.map(Duration::toMillis).ifPresent(configure::setRequeueGraceMs);
      return Write.newBuilder().setConfigure(configure);
    }
  }
}
