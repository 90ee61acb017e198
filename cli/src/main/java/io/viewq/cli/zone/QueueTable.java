package io.viewq.cli.zone;

import io.viewq.cli.text.Table;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueSettings;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The tables that list queues, which share some of their columns. */
final class QueueTable {
  private record Column(String heading, Function<QueueInfo, Object> cell) {}

  private static final List<Column> ZONE = List.of(new Column("ZONE", QueueInfo::getZone));
  private static final List<Column> NAME = List.of(new Column("QUEUE", QueueInfo::getQueue));
  private static final List<Column> DEPTHS =
      List.of(
          new Column("READY", QueueInfo::getReady),
          new Column("DELAYED", QueueInfo::getDelayed),
          new Column("CLAIMED", QueueInfo::getClaimed),
          new Column("OVERDUE", QueueInfo::getOverdue),
          new Column("DEAD", QueueInfo::getDead));
  private static final List<Column> OLDEST =
      List.of(new Column("OLDEST-READY", QueueTable::oldestWait));
  private static final List<Column> TOTALS =
      List.of(
          new Column("COMPLETED", QueueInfo::getCompleted),
          new Column("CANCELLED", QueueInfo::getCancelled));
  private static final List<Column> PAUSED =
      List.of(
          new Column(
              "PAUSED",
              queue ->
                  queue.getQuarantined() && !queue.getSettings().getPaused()
                      ? "quarantined"
                      : queue.getSettings().getPaused()));
  private static final List<Column> RULES =
      List.of(
          new Column("LEASE", queue -> ReplyText.duration(queue.getSettings().getLeaseMs())),
          new Column("MAX-ATTEMPTS", queue -> queue.getSettings().getMaxAttempts()),
          new Column("ON-OVERDUE", QueueTable::onOverdue));

  private static final List<Column> BACKOFF = List.of(new Column("BACKOFF", QueueTable::backoff));

  private static final List<Column> BLOCKED = List.of(new Column("BLOCKED", QueueInfo::getBlocked));
  // A node before 0.3.0 gives none of these.
  private static final List<Column> PLACE =
      List.of(
          new Column("GROUP", queue -> queue.hasGroup() ? queue.getGroup() : ""),
          new Column("SITE", QueueInfo::getSite),
          new Column(
              "ZONE-WRITES/S", queue -> queue.hasGroup() ? queue.getZoneWritesPerSecond() : ""));

  static final QueueTable IN_A_ZONE =
      new QueueTable(Stream.of(NAME, DEPTHS, TOTALS, PAUSED, RULES, BACKOFF, BLOCKED, OLDEST));
  static final QueueTable ACROSS_ZONES =
      new QueueTable(Stream.of(ZONE, NAME, DEPTHS, PAUSED, BLOCKED, OLDEST, PLACE));
  static final QueueTable SETTINGS = new QueueTable(Stream.of(NAME, PAUSED, RULES, BACKOFF));

  private final List<Column> columns;

  private QueueTable(Stream<List<Column>> parts) {
    columns = parts.flatMap(List::stream).toList();
  }

  private static String oldestWait(QueueInfo queue) {
    if (!queue.hasOldestReadyMs()) {
      return queue.getOldestReadyIsBound() ? "unknown" : "";
    }
    return (queue.getOldestReadyIsBound() ? "at least " : "")
        + ReplyText.age(queue.getOldestReadyMs());
  }

  private static Object onOverdue(QueueInfo queue) {
    QueueSettings settings = queue.getSettings();
    return settings.hasRequeueGraceMs() && settings.getOnOverdue() == OnOverdue.REQUEUE
        ? "requeue+" + ReplyText.duration(settings.getRequeueGraceMs())
        : settings.getOnOverdue();
  }

  private static String backoff(QueueInfo queue) {
    long millis = queue.getSettings().getBackoffMs();
    return ReplyText.duration(millis)
        + (millis == 0 ? "" : ".." + ReplyText.duration(queue.getSettings().getMaxBackoffMs()));
  }

  void print(PrintWriter out, List<QueueInfo> queues) {
    Table table = new Table(columns.stream().map(Column::heading).toArray(String[]::new));
    for (QueueInfo queue : queues) {
      table.row(columns.stream().map(column -> column.cell().apply(queue)).toArray());
    }
    (equals(ACROSS_ZONES) ? table.withoutEmpty("SITE") : table).print(out);
  }
}
