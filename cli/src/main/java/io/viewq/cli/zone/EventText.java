package io.viewq.cli.zone;

import io.viewq.admin.text.Terminal;
import io.viewq.cli.text.Table;
import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.Event;
import java.io.PrintWriter;
import java.util.List;

/** Prints events. */
public final class EventText {
  private EventText() {}

  static void printHistory(PrintWriter out, List<Event> events) {
    if (events.isEmpty()) {
      out.println("No event of this task is kept.");
      return;
    }
    Table table =
        new Table("TIME", "EVENT", "QUEUE", "ATTEMPT", "WORKER", "BY", "REASON OR RESULT");
    for (Event event : events) {
      table.row(
          ReplyText.time(true, event.getAtMs()),
          event.getKind(),
          event.getQueue(),
          event.getAttempt(),
          event.getWorker(),
          event.getBy(),
          event.hasReason()
              ? event.getReason()
              : ReplyText.shortened(event.getResult().toStringUtf8()));
    }
    table.print(out);
  }

  /** Prints a line for each and no table, whose columns would move from page to page. */
  static void printFeed(PrintWriter out, List<Event> events) {
    events.forEach(event -> out.println(lineOf(event)));
  }

  /** Returns the line that a feed has for it, fit for a terminal. */
  public static String lineOf(Event event) {
    StringBuilder line = new StringBuilder(ReplyText.time(true, event.getAtMs()));
    for (String word :
        List.of(
            event.getZone(), event.getQueue(), event.getTask(), Terminal.word(event.getKind()))) {
      line.append("  ").append(word);
    }
    add(line, "attempt", event.getAttempt() == 0 ? "" : Integer.toString(event.getAttempt()));
    add(line, "worker", event.getWorker());
    add(line, "by", event.getBy().equals(event.getWorker()) ? "" : event.getBy());
    add(line, "lock", String.join(",", LockFields.of(event)));
    add(line, "tag", event.getTag());
    add(line, "reason", event.getReason());
    add(line, "result", ReplyText.shortened(event.getResult().toStringUtf8()));
    return Terminal.escape(line.toString());
  }

  private static void add(StringBuilder line, String name, String value) {
    if (!value.isEmpty()) {
      line.append("  ").append(name).append('=').append(value);
    }
  }
}
