package io.viewq.cli.zone;

import io.viewq.client.OperationId;
import io.viewq.client.OutcomeUnknownException;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import picocli.CommandLine.Parameters;

/** A command that gets its reply from one zone. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
abstract class ZoneCommand extends ReplyCommand {
  @Parameters(index = "0", paramLabel = "ZONE", description = "The zone, such as wh07-freezer.")
  private String zone;

  abstract Reply replyFrom(Zone zone);

  @Override
  final Reply replyFrom(ViewqClient client) {
    return replyFrom(client.zone(zone));
  }

  @Override
  String explain(ViewqException failure) {
    if (!(failure instanceof OutcomeUnknownException unknown && unknown.hasId())) {
      return super.explain(failure);
    }
    String message = unknown.reply().getFailure().getMessage();
    // With any other code it is too late to resolve, and the node's message says what to do.
    return unknown.code() == ErrorCode.OUTCOME_UNKNOWN
        ? "%s. %s".formatted(message.replaceFirst("\\.$", ""), howToResolve(unknown.id()))
        : message;
  }

  final String howToResolve(OperationId id) {
    return "To learn whether it happened: viewq resolve '%s' %s"
        .formatted(zone.replace("'", "'\\''"), id);
  }
}
