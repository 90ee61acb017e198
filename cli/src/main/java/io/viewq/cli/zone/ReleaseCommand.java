package io.viewq.cli.zone;

import static io.viewq.admin.CommandException.usage;

import io.viewq.admin.text.Terminal;
import io.viewq.client.ViewqException;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code viewq release}. The task may have been claimed anew since the supervisor looked, and
 * releasing it then would send two devices to one pallet. So a running lease must be asked for.
 */
@Command(
    name = "release",
    description = "Takes overdue tasks from their holders, or revives dead ones.",
    footer = "The task becomes ready, or cancelled if its cancellation was requested.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class ReleaseCommand extends ChangeTasksCommand {

  @Option(names = "--reason", paramLabel = "TEXT", description = "Kept with the task.")
  private Optional<String> reason;

  @Option(
      names = "--if-holder",
      paramLabel = "WORKER",
      description = "Only if this worker holds it, and then also before it is overdue.")
  private Optional<String> holder;

  @Option(
      names = {"--if-state", "--state"},
      paramLabel = "claimed|overdue|dead",
      description = "Only in this state. For many tasks it must be given, as overdue or dead.")
  private Optional<TaskState> state;

  @Override
  void afterPrinting(Reply reply) {
    if (reply.getChanged().getState() == TaskState.CANCELLED) {
      Terminal.complain(
          spec.commandLine().getErr(),
          "its cancellation had been requested, so no device will be given the task again");
    }
  }

  @Override
  Write.Builder write() {
    Expected.Builder expected = Expected.newBuilder();
    holder.ifPresent(expected::setHolder);
    state.ifPresent(expected::setState);
    Release.Builder release = Release.newBuilder();
    giveTasksTo(release::setTask, release::setWhere);
    if (!release.hasWhere()) {
      release.setExpect(expected);
    } else if (state.isEmpty() || holder.isPresent()) {
      throw usage(
          "to release many tasks, give --state overdue or --state dead, and no --if-holder");
    } else {
      release.setState(state.get());
    }
    reason.ifPresent(release::setReason);
    return Write.newBuilder().setRelease(release);
  }

  @Override
  String explain(ViewqException failure) {
    if (failure.code() != ErrorCode.TASK_UNAVAILABLE) {
      return super.explain(failure);
    }
    Failure refusal = failure.reply().getFailure();
    return "the task was not released, since it is "
        + Terminal.word(refusal.getState())
        + (refusal.hasHolder() ? " and held by '%s'.".formatted(refusal.getHolder()) : ".")
        + (holder.isEmpty() && state.isEmpty() && refusal.getState() == TaskState.CLAIMED
            ? " To take it before it is overdue, name that worker with --if-holder."
            : "");
  }
}
