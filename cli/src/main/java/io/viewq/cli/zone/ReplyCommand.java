package io.viewq.cli.zone;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Terminal;
import io.viewq.api.http.ReplyJson;
import io.viewq.cli.options.ClusterOptions;
import io.viewq.client.Call;
import io.viewq.client.NoAnswerException;
import io.viewq.client.OutcomeUnknownException;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Reply;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that gets one reply from the cluster, and prints it. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
abstract class ReplyCommand implements Runnable {
  @Spec CommandSpec spec;

  @Mixin private ClusterOptions cluster;

  @Option(names = "--json", description = "Print the reply as the HTTP API would give it.")
  private boolean json;

  @Option(
      names = "--timeout",
      defaultValue = "10s",
      paramLabel = "DURATION",
      description = "How long to go on trying a request (default: ${DEFAULT-VALUE}).")
  Duration timeout;

  abstract Reply replyFrom(ViewqClient client);

  final Reply ask(Call<?> call) {
    return ask(call, Duration.ZERO);
  }

  /** The same, for a call that waits for so long. */
  final Reply ask(Call<?> call, Duration wait) {
    return call.wholeReply().deadline(timeout.plus(wait)).run();
  }

  /** May still fail the command. */
  void afterPrinting(Reply reply) {}

  @Override
  public final void run() {
    try (ViewqClient client = cluster.client()) {
      Reply reply = replyFrom(client);
      print(reply);
      requireClaimsDelivered(reply);
      afterPrinting(reply);
    } catch (ViewqException e) {
      // Without an operation, "outcome_unknown" would suggest that something may have changed.
      if (json && exitCodeOf(e) != ExitCode.UNAVAILABLE) {
        print(e.reply());
      }
      throw new CommandException(exitCodeOf(e), explain(e));
    }
  }

  final void print(Reply reply) {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.print(Terminal.escapeInJson(new String(ReplyJson.bodyOf(reply), UTF_8)));
    } else {
      new ReplyText(out).print(reply);
    }
  }

  /** Other output may go unread, but nobody would work on a task whose claim was never seen. */
  private void requireClaimsDelivered(Reply reply) {
    Claims claims = reply.hasClaims() ? reply.getClaims() : reply.getCompleted().getNext();
    if (claims.getTasksCount() > 0 && spec.commandLine().getOut().checkError()) {
      throw new CommandException(
          ExitCode.FAILED,
          "tasks were claimed, but the output could not be written; 'viewq tasks --state claimed' lists them");
    }
  }

  String explain(ViewqException failure) {
    return failure instanceof NoAnswerException
        ? failure.getMessage() + ". No task changed; see 'viewq status'."
        : ReplyText.describe(failure.reply().getFailure());
  }

  ExitCode exitCodeOf(ViewqException failure) {
    if (failure instanceof OutcomeUnknownException unknown && unknown.hasId()) {
      return ExitCode.OUTCOME_UNKNOWN;
    }
    return switch (failure.code()) {
      case INVALID_REQUEST, TOO_LARGE -> ExitCode.USAGE;
      case UNAUTHENTICATED, FORBIDDEN -> ExitCode.DENIED;
      case OUTCOME_UNKNOWN -> ExitCode.UNAVAILABLE;
      default -> ExitCode.REFUSED;
    };
  }
}
