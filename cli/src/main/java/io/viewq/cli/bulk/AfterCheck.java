package io.viewq.cli.bulk;

import io.viewq.client.TaskException;
import io.viewq.client.ViewqClient;
import io.viewq.protocol.wire.NewTask;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Checks the ids in the rows' {@code after}. The cluster would refuse an unknown one only when half
 * of the file is in.
 */
final class AfterCheck {
  private record Name(String zone, String id) {}

  /** Those that no row has, each with the first line that waits for it. */
  private final Map<Name, Long> outside = new LinkedHashMap<>();

  /** Reports the rows that come before a row for which they wait. */
  void checkOrder(Spool spool, BadRows bad) throws IOException, InterruptedException {
    Set<Name> unsent = new HashSet<>();
    spool.forEach(
        batch -> {
          for (Batch.Row row : batch.rows()) {
            row.task()
                .getAfterList()
                .forEach(id -> unsent.add(new Name(batch.destination().zone(), id)));
          }
        });
    spool.forEach(
        batch -> batch.rows().forEach(row -> follow(batch.destination().zone(), row, unsent, bad)));
  }

  /** Reports the rows that wait for a task which neither the file nor the cluster has. */
  void checkOutside(ViewqClient client, Duration timeout, BadRows bad) {
    outside.forEach(
        (name, line) -> {
          try {
            var _ = client.zone(name.zone()).task(name.id()).deadline(timeout).run();
          } catch (TaskException _) {
            bad.add(
                line,
                "`after` names '%s', which neither the file nor the zone has. Correct it, or if it is several ids, write them as [\"a\", \"b\"]."
                    .formatted(name.id()));
          }
        });
  }

  private void follow(String zone, Batch.Row row, Set<Name> unsent, BadRows bad) {
    NewTask task = row.task();
    for (String id : task.getAfterList()) {
      if (unsent.contains(new Name(zone, id))) {
        outside.putIfAbsent(new Name(zone, id), row.line());
      }
    }
    Name own = new Name(zone, task.getId());
    Long waitingLine = unsent.remove(own) ? outside.remove(own) : null;
    if (waitingLine != null) {
      bad.add(
          waitingLine,
          "`after` names '%s', which is on line %d. Put each row below those that it waits for."
              .formatted(task.getId(), row.line()));
    }
  }
}
