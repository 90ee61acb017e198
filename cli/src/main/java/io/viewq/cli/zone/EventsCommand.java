package io.viewq.cli.zone;

import io.viewq.admin.text.SignalNotice;
import io.viewq.admin.text.Terminal;
import io.viewq.cli.text.ProcessOutput;
import io.viewq.cli.text.ProcessOutput.Fate;
import io.viewq.client.Call;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** {@code viewq events}. It prints each page as it comes, so a day's events take no memory. */
@Command(name = "events", description = "Prints what has happened to tasks, oldest first.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class EventsCommand extends ReplyCommand {
  /** Short enough to notice soon that the output's reader, or a group, has gone. */
  private static final int WAIT_MILLIS = 5_000;

  @Parameters(
      arity = "0..1",
      paramLabel = "PREFIX",
      description = "Only the zones whose names begin with this.")
  private String zonePrefix = "";

  @Option(names = "--zone", paramLabel = "ZONE", description = "Only this zone.")
  private Optional<String> zone;

  @Option(
      names = "--after",
      paramLabel = "CURSOR|now",
      description = "Where to begin (default: the oldest event that is kept).")
  private Optional<String> after;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after this many.")
  private long limit = Long.MAX_VALUE;

  @Option(names = "--follow", description = "Go on printing new events, through any outage.")
  private boolean follows;

  /** Is taken while a page is printed, so that a signal finds the output and the cursor in step. */
  private final Semaphore printing = new Semaphore(1);

  /** The cursor after the last page that has been printed whole. */
  private volatile Optional<String> printedUpTo = Optional.empty();

  @Override
  Reply replyFrom(ViewqClient client) {
    if (zone.isPresent() && (zone.get().isEmpty() || !zonePrefix.isEmpty())) {
      throw new ParameterException(spec.commandLine(), "give either a zone's name or PREFIX");
    }
    if (limit < 1) {
      throw new ParameterException(spec.commandLine(), "--limit must be at least 1");
    }
    try (var _ = new SignalNotice(this::sayWhereStopped)) {
      return lastPageFrom(client);
    } catch (ViewqException e) {
      if (!e.reply().getFailure().hasNext()) {
        printedUpTo.ifPresent(cursor -> offer(cursor, timeout));
      }
      throw e;
    }
  }

  /** Prints all pages but the last. */
  private Reply lastPageFrom(ViewqClient client) {
    ReadEvents.Builder read = ReadEvents.newBuilder().setZonePrefix(zonePrefix);

    after.ifPresent(read::setAfter);
    List<Integer> missing = List.of();
    boolean isFirst = true;
    for (long left = limit; ; isFirst = false) {
      read.setLimit((int) Math.min(left, Limits.EVENTS_PER_PAGE));
      Call<EventPage> call =
          zone.isPresent()
              ? client.zone(zone.get()).events(read.build())
              : client.events(read.build());
      // Only the first page has a deadline while following, so that a wrong address is reported.
      Reply reply = follows && !isFirst ? call.wholeReply().run() : ask(call);
      EventPage page = reply.getEvents();
      left -= page.getEventsCount();
      if (left == 0 || !(follows || page.getMore()) || spec.commandLine().getOut().checkError()) {
        return reply;
      }
      // A quiet zone's cursor expires with other zones' events, so a script needs each new one.
      if (page.getEventsCount() > 0 || !page.getNext().equals(read.getAfter())) {
        printPage(reply);
      }
      if (follows && !page.getUnavailableGroupsList().equals(missing)) {
        missing = page.getUnavailableGroupsList();
        note(
            missing.isEmpty()
                ? "All groups answer again."
                : "Waiting for the events of groups " + Terminal.ranges(missing) + ".");
      }
      // The first page does not wait, so that there is a cursor to offer at once.
      read.setAfter(page.getNext()).setWaitMs(follows ? WAIT_MILLIS : 0);
    }
  }

  private void printPage(Reply reply) {
    printing.acquireUninterruptibly();
    try {
      print(reply);
      if (!spec.commandLine().getOut().checkError()) {
        printedUpTo = Optional.of(reply.getEvents().getNext());
      }
    } finally {
      printing.release();
    }
  }

  /** If the output is stuck, the cursor repeats a part of the last page, and skips nothing. */
  private void sayWhereStopped() {
    try {
      var _ = printing.tryAcquire(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    printedUpTo.ifPresent(cursor -> offer(cursor, Duration.ofSeconds(1)));
  }

  private void offer(String cursor, Duration patience) {
    Fate fate =
        spec.commandLine().getOut() instanceof ProcessOutput out
            ? out.awaitFate(patience)
            : Fate.TAKEN;
    note(
        switch (fate) {
          case TAKEN -> "To go on from here, add --after=" + cursor;
          case UNREAD -> "Some lines are still unread. Once all are read, add --after=" + cursor;
          case MAYBE_UNSEEN ->
              "There is no cursor, since the pipe's reader may not have shown every line. To get one, write to a file, or use --json.";
        });
  }

  @Override
  void afterPrinting(Reply reply) {
    if (!spec.commandLine().getOut().checkError()) {
      offer(reply.getEvents().getNext(), timeout);
    }
    SearchCommand.requireWhole(reply.getEvents().getUnavailableGroupsList());
  }

  @Override
  String explain(ViewqException failure) {
    Failure details = failure.reply().getFailure();
    return super.explain(failure)
        + (details.hasNext() ? " That is --after=" + details.getNext() : "");
  }

  private void note(String text) {
    spec.commandLine().getErr().println(text);
    spec.commandLine().getErr().flush();
  }
}
