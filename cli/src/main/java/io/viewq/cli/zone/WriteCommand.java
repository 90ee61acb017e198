package io.viewq.cli.zone;

import io.viewq.cli.NotEmpty;
import io.viewq.cli.text.Parting;
import io.viewq.client.Operation;
import io.viewq.client.Zone;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Write;
import picocli.CommandLine.Option;

/** A command that opens a session for one operation. */
abstract class WriteCommand extends ZoneCommand {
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
    try (Parting _ = new Parting(spec.commandLine().getErr(), warning)) {
      return operation.deadline(timeout.plusMillis(write.getWaitMs())).run();
    }
  }
}
