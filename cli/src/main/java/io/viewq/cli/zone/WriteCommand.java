package io.viewq.cli.zone;

import io.viewq.cli.text.Terminal;
import io.viewq.client.Operation;
import io.viewq.client.OperationId;
import io.viewq.client.Zone;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Write;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Option;

/** A command that opens a session for one operation. */
abstract class WriteCommand extends ZoneCommand {
  @Option(
      names = "--worker",
      paramLabel = "NAME",
      description =
          "Act as this worker, which ends the session that it has open in the zone."
              + " Default: a made-up name.")
  private String worker = "";

  abstract Write.Builder write();

  @Override
  final Reply replyFrom(Zone zone) {
    Write write = write().build();
    Operation<Reply> operation = zone.openSession(worker).deadline(timeout).run().write(write);
    AtomicBoolean undecided = new AtomicBoolean(true);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> warnIf(undecided, operation.id())));
    try {
      return operation.deadline(timeout.plusMillis(write.getWaitMs())).run();
    } finally {
      undecided.set(false);
    }
  }

  private void warnIf(AtomicBoolean undecided, OperationId id) {
    if (undecided.get()) {
      String warning = "viewq: interrupted during operation " + id + ". " + howToResolve(id);
      spec.commandLine().getErr().println(Terminal.escape(warning));
    }
  }
}
