package io.viewq.cli.zone;

import static io.viewq.admin.CommandException.usage;

import com.google.protobuf.ByteString;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands with which a worker takes tasks and gives them up. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class DeviceCommands {
  private static final String LEASE = "How long to hold it (default: the queue's setting).";

  private DeviceCommands() {}

  static final class ClaimOptions {
    @Option(names = "--max", paramLabel = "N", description = "Take up to this many (default: 1).")
    private Optional<Integer> max;

    @Option(names = "--lease", paramLabel = "DURATION", description = LEASE)
    private Optional<Duration> lease;

    @Option(
        names = "--order",
        paramLabel = "queues|priority",
        description =
            "Take from the first queue that has tasks (default), or the most urgent of all.")
    private Optional<ClaimOrder> order;

    Claim.Builder from(List<String> queues) {
      Claim.Builder claim = Claim.newBuilder().addAllQueues(queues);
      max.ifPresent(claim::setMax);
      order.ifPresent(claim::setOrder);
      lease.map(Duration::toMillis).ifPresent(claim::setLeaseMs);
      return claim;
    }
  }

  /** {@code viewq claim}. */
  @Command(name = "claim", description = "Takes tasks from queues, or one named task.")
  public static final class ClaimCommand extends WriteCommand {
    @Parameters(index = "1..*", paramLabel = "QUEUE", description = "In order of preference.")
    private List<String> queues = new ArrayList<>();

    @Option(names = "--task", paramLabel = "TASK", description = "Take this task instead.")
    private Optional<String> task;

    @Mixin private ClaimOptions options;

    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        description = "Wait this long for the first task, a minute at most.")
    private Duration wait = Duration.ZERO;

    @Override
    Write.Builder write() {
      return task.isPresent() ? byName(task.get()) : fromQueues();
    }

    private Write.Builder byName(String name) {
      require(
          queues.isEmpty() && options.max.isEmpty() && options.order.isEmpty() && wait.isZero(),
          "--task goes with no QUEUE, --max, --order or --wait");
      ClaimTask.Builder claim = ClaimTask.newBuilder().setTask(name);
      options.lease.map(Duration::toMillis).ifPresent(claim::setLeaseMs);
      return Write.newBuilder().setClaimTask(claim);
    }

    private Write.Builder fromQueues() {
      require(!queues.isEmpty(), "name a QUEUE to claim from, or a --task");
      require(wait.toMillis() <= Limits.WAIT_MILLIS, "--wait is a minute at most");
      return Write.newBuilder().setClaim(options.from(queues)).setWaitMs((int) wait.toMillis());
    }

    private static void require(boolean condition, String message) {
      if (!condition) {
        throw usage(message);
      }
    }
  }

  abstract static class HolderCommand extends WriteCommand {
    @Parameters(index = "1", paramLabel = "TASK")
    String task;

    @Parameters(index = "2", paramLabel = "TOKEN", description = "As the claim gave it.")
    long token;
  }

  /** {@code viewq complete}. */
  @Command(name = "complete", description = "Finishes claimed tasks.")
  public static final class CompleteCommand extends HolderCommand {
    @Parameters(
        index = "3..*",
        paramLabel = "TASK TOKEN",
        description = "Further tasks. All are completed, or none.")
    private List<String> others = new ArrayList<>();

    @Option(names = "--result", paramLabel = "JSON", description = "Kept with each task.")
    private Optional<String> result;

    @Option(
        names = "--next",
        paramLabel = "QUEUE",
        description = "Claim the next task from there in the same step. May be repeated.")
    private List<String> next = new ArrayList<>();

    @Mixin private ClaimOptions nextClaim;

    @Override
    Write.Builder write() {
      Complete.Builder complete = others.isEmpty() ? one() : many();
      if (!next.isEmpty()) {
        complete.setNext(nextClaim.from(next));
      } else if (nextClaim.max.isPresent()
          || nextClaim.lease.isPresent()
          || nextClaim.order.isPresent()) {
        throw usage("--max, --lease and --order go with --next");
      }
      return Write.newBuilder().setComplete(complete);
    }

    private Complete.Builder one() {
      Complete.Builder complete = Complete.newBuilder().setTask(task).setToken(token);
      result.map(ByteString::copyFromUtf8).ifPresent(complete::setResult);
      return complete;
    }

    private Complete.Builder many() {
      Completion.Builder each = Completion.newBuilder();
      result.map(ByteString::copyFromUtf8).ifPresent(each::setResult);
      Complete.Builder complete =
          Complete.newBuilder().addTasks(each.setTask(task).setToken(token));
      for (int i = 0; i < others.size(); i += 2) {
        if (i + 1 == others.size() || !others.get(i + 1).matches("[0-9]{1,18}")) {
          throw usage("give the TOKEN of '%s' after it, as a number".formatted(others.get(i)));
        }
        complete.addTasks(each.setTask(others.get(i)).setToken(Long.parseLong(others.get(i + 1))));
      }
      return complete;
    }
  }

  /** {@code viewq requeue}. */
  @Command(name = "requeue", description = "Gives a claimed task back.")
  public static final class RequeueCommand extends HolderCommand {
    @Option(
        names = "--delay",
        paramLabel = "DURATION",
        description = "Be ready only after this (default: the queue's backoff).")
    private Optional<Duration> delay;

    @Option(names = "--dead", description = "Give the task up, for a supervisor to look at.")
    private boolean dead;

    @Option(
        names = "--count-attempt",
        arity = "1",
        paramLabel = "true|false",
        description =
            "Whether this attempt counts towards the queue's limit and backoff (default: true).")
    private Optional<Boolean> countAttempt;

    @Option(names = "--priority", paramLabel = "N", description = "A new priority.")
    private Optional<Long> priority;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Kept with the task.")
    private Optional<String> reason;

    @Override
    Write.Builder write() {
      Requeue.Builder requeue = Requeue.newBuilder().setTask(task).setToken(token).setDead(dead);
      delay.map(Duration::toMillis).ifPresent(requeue::setDelayMs);
      countAttempt.ifPresent(requeue::setCountAttempt);
      priority.ifPresent(requeue::setPriority);
      reason.ifPresent(requeue::setReason);
      return Write.newBuilder().setRequeue(requeue);
    }
  }

  /** {@code viewq extend}. */
  @Command(name = "extend", description = "Renews a claimed task's lease, from now.")
  public static final class ExtendCommand extends HolderCommand {
    @Option(names = "--lease", paramLabel = "DURATION", description = LEASE)
    private Optional<Duration> lease;

    @Override
    Write.Builder write() {
      Extend.Builder extend = Extend.newBuilder().setTask(task).setToken(token);
      lease.map(Duration::toMillis).ifPresent(extend::setLeaseMs);
      return Write.newBuilder().setExtend(extend);
    }
  }
}
