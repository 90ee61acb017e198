package io.viewq.cli.zone;

import io.viewq.admin.text.Terminal;
import io.viewq.cli.text.Table;
import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.TaskInfo;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;

/** Prints what a search found, by zone. */
final class FoundText {
  private static final Comparator<QueueInfo> BY_NAME =
      Comparator.comparing(QueueInfo::getZone).thenComparing(QueueInfo::getQueue);

  private FoundText() {}

  static void print(PrintWriter out, Found found) {
    if (found.getQueuesCount() > 0) {
      QueueTable.ACROSS_ZONES.print(out, found.getQueuesList().stream().sorted(BY_NAME).toList());
    } else if (found.getTasksCount() > 0) {
      tasks(found.getTasksList()).print(out);
    } else if (found.getUnavailableGroupsCount() > 0) {
      out.println("Not known, since some groups could not answer.");
    } else if (found.getZonePrefix().isEmpty()) {
      out.println("None found.");
    } else {
      out.println(
          "None found. Only zones that begin with exactly '%s' were searched."
              .formatted(Terminal.escape(found.getZonePrefix())));
    }
    if (found.hasNext()) {
      out.println("For more, add --after=" + Terminal.escape(found.getNext()));
    }
  }

  private static Table tasks(List<TaskInfo> tasks) {
    Table table =
        new Table("ZONE", "QUEUE", "TASK", "STATE", "ATTEMPT", "HOLDER", "LOCK", "REASON");
    tasks.stream()
        .sorted(Comparator.comparing(TaskInfo::getZone))
        .forEach(
            task ->
                table.row(
                    task.getZone(),
                    task.getQueue(),
                    task.getId(),
                    task.getState(),
                    task.getAttempt(),
                    task.getHolder(),
                    String.join(", ", LockFields.of(task)),
                    task.getReason()));
    return table;
  }
}
