package io.viewq.importer;

import static io.viewq.admin.CommandException.usage;

import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds new rows that their label has already put into a queue which the file does not name. A
 * count cannot tell, since a file of picks and a file of packs may share a label. So each row is
 * looked up under the id that it would have had there.
 */
final class ChangedQueues {
  /** These take about a minute. */
  private static final long MOST_READS = 2_000_000;

  private final TaskReader reader;
  private final MadeUpIds ids;
  private final Map<String, List<Destination>> leftOutByZone = new HashMap<>();
  private long reads;

  ChangedQueues(TaskReader reader, MadeUpIds ids) {
    this.reader = reader;
    this.ids = ids;
  }

  /** Refuses the file if it has such a row. Needs level 2. */
  void refuse(Spool spool, Set<Destination> queues) throws IOException, InterruptedException {
    findLeftOut(queues);
    if (leftOutByZone.isEmpty()) {
      return;
    }
    spool.forEachRow((to, row) -> reads += othersFor(to, row).size());
    if (reads > MOST_READS) {
      throw tooManyQueues();
    }
    spool.forEachRow((to, row) -> othersFor(to, row).forEach(other -> lookUp(other, to, row)));
    reader.finish();
  }

  private List<Destination> othersFor(Destination to, Batch.Row row) {
    return row.task().hasId() ? List.of() : leftOutByZone.getOrDefault(to.zone(), List.of());
  }

  private void findLeftOut(Set<Destination> queues) {
    try {
      for (String zone : queues.stream().map(Destination::zone).distinct().toList()) {
        reader.ask(
            zone,
            Zone::queues,
            all ->
                all.stream()
                    .map(queue -> new Destination(zone, queue.getQueue()))
                    .filter(other -> !queues.contains(other))
                    .forEach(this::askForLabel));
      }
      reader.finish();
    } catch (ViewqException e) {
      throw e.code() == ErrorCode.TOO_LARGE ? tooManyQueues() : e;
    }
  }

  private void askForLabel(Destination other) {
    reader.ask(
        other.zone(),
        zone -> zone.label(other.queue(), ids.labelHash()),
        label -> {
          if (label.getTasks() > 0) {
            leftOutByZone.computeIfAbsent(other.zone(), _ -> new ArrayList<>()).add(other);
          }
        });
  }

  private void lookUp(Destination other, Destination to, Batch.Row row) {
    reader.read(
        to.zone(),
        ids.named(other, row).getId(),
        found ->
            found
                .filter(task -> task.getState() != TaskState.CANCELLED)
                .ifPresent(task -> refuseIfNew(to, row, task)));
  }

  private void refuseIfNew(Destination to, Batch.Row row, TaskInfo earlier) {
    reader.read(
        to.zone(),
        ids.named(to, row).getId(),
        found -> {
          if (found.isEmpty()) {
            throw usage(
                "nothing was imported, since rows might be added twice. Line %d goes to the queue '%s', but the label '%s' has already added it as the task '%s' in '%s'. If that queue was a mistake, cancel such tasks first. Then, or if the rows belong in both queues, give --add-changed-rows."
                    .formatted(
                        row.line(), to.queue(), ids.label(), earlier.getId(), earlier.getQueue()));
          }
        });
  }

  private RuntimeException tooManyQueues() {
    return usage(
        "nothing was imported, since there are too many queues in which to look for rows of the label '%s'. If no row has changed its queue, give --add-changed-rows."
            .formatted(ids.label()));
  }
}
