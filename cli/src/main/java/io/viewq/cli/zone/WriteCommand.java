package io.viewq.cli.zone;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.SignalNotice;
import io.viewq.cli.options.NotEmpty;
import io.viewq.client.Operation;
import io.viewq.client.OutcomeUnknownException;
import io.viewq.client.TaskException;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Write;
import java.time.Duration;
import picocli.CommandLine.Option;

/** A command that opens a session for one operation. */
abstract class WriteCommand extends ZoneCommand {
  private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(2);

  @Option(
      names = "--worker",
      converter = NotEmpty.class,
      paramLabel = "NAME",
      description =
          "Act as this worker, which ends the session that it has open in the zone."
              + " Default: a made-up name.")
  private String worker = "";

  abstract Write.Builder write();

  @Override
  Reply replyFrom(Zone zone) {
    Write write = write().build();
    Operation<Reply> operation = zone.openSession(worker).deadline(timeout).run().write(write);
    String warning =
        "interrupted during operation " + operation.id() + ". " + howToResolve(operation.id());
    try (SignalNotice _ = new SignalNotice(spec.commandLine().getErr(), warning)) {
      try {
        return operation.deadline(timeout.plusMillis(write.getWaitMs())).run();
      } catch (OutcomeUnknownException unknown) {
        return settle(operation, unknown);
      }
    }
  }

  /**
   * A second run applies nothing, and tells what became of the first. A group that only kept
   * refusing, as on a full disk, answers it at once.
   */
  private static Reply settle(Operation<Reply> operation, OutcomeUnknownException unknown) {
    if (unknown.code() != ErrorCode.OUTCOME_UNKNOWN) {
      throw unknown;
    }
    try {
      return operation.deadline(TIME_TO_SETTLE).run();
    } catch (TaskException refusal) {
      throw refusal;
    } catch (ViewqException e) {
      throw e.code() == ErrorCode.OPERATION_ABORTED
          ? new CommandException(
              ExitCode.UNAVAILABLE,
              unknown.reason().replaceFirst("\\.$", "") + ". No task changed; see 'viewq status'.")
          : unknown;
    }
  }
}
