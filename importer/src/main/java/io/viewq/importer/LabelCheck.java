package io.viewq.importer;

import static io.viewq.admin.CommandException.usage;

import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Label;
import io.viewq.protocol.wire.LabelInfo;
import io.viewq.protocol.wire.TaskInfo;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keeps an edited file from adding its rows a second time. A made-up id changes with its row, so
 * any edit shows as a new row together with a task of the label that no row matches. A file that
 * has only one of the two has merely gained or lost rows, and is safe.
 */
public final class LabelCheck {
  private final Spool spool;
  private final MadeUpIds ids;

  /** What each queue knew of the label before anything was sent. It is empty at level 1. */
  private final Map<Destination, LabelInfo> earlier = new HashMap<>();

  /** The label's tasks that no row has matched, in the queues that had it from another file. */
  private final Map<Destination, Long> unmatched = new HashMap<>();

  private long newRows;
  private long firstNewLine = Long.MAX_VALUE;

  public LabelCheck(Spool spool, MadeUpIds ids) {
    this.spool = spool;
    this.ids = ids;
  }

  /** Needs level 2. */
  public void readQueues(TaskReader reader, Set<Destination> queues) {
    for (Destination to : queues) {
      reader.ask(
          to.zone(), zone -> zone.label(to.queue(), ids.labelHash()), it -> earlier.put(to, it));
    }
    reader.finish();
  }

  /**
   * Refuses the file if its new rows may be tasks of the label in another form.
   *
   * @param namesQueues whether any row gives its own queue
   */
  public void refuseChanges(TaskReader reader, Set<Destination> queues, boolean namesQueues)
      throws IOException, InterruptedException {
    refuseChangedRows(reader, queues);
    // A whole file that --queue sends to a further queue is a new import, not an edit.
    boolean mayBeEdited =
        namesQueues
            || earlier.values().stream()
                .anyMatch(label -> label.getTasks() > 0 && label.getFile() != ids.fileHash());
    if (!earlier.isEmpty() && ids.queueCount() > 0 && mayBeEdited) {
      new ChangedQueues(reader, ids).refuse(spool, queues);
    }
  }

  private void refuseChangedRows(TaskReader reader, Set<Destination> queues)
      throws IOException, InterruptedException {
    long listed = new UncountedTasks(reader, ids).countUnmatched(queues);
    earlier.forEach(
        (to, label) -> {
          if (label.getTasks() > 0 && label.getFile() != ids.fileHash()) {
            unmatched.put(to, label.getTasks());
          }
        });
    if (unmatched.isEmpty() && listed == 0) {
      return;
    }
    spool.forEachRow(
        (to, row) -> reader.read(to.zone(), ids.named(to, row).getId(), it -> match(to, row, it)));
    reader.finish();
    // Tasks from level 1 were not counted, so more can match than a queue knows of.
    long counted =
        unmatched.values().stream().mapToLong(tasks -> Math.max(0, tasks)).sum() + queuesLeftOut();
    long lacking = Math.max(counted, listed);
    if (lacking > 0 && newRows > 0) {
      throw usage(
          "nothing was imported, since rows might be added twice. At least %s imported with the label '%s' that no row matches now, and %d of the rows would be new, the first on line %d. Rows or columns have changed, or finished tasks were forgotten. If the new rows really are new work, give --add-changed-rows, or another --label if all rows are. Otherwise import the rows as they were, if need be with --columns or --ignore."
              .formatted(TallyText.tasks(lacking), ids.label(), newRows, firstNewLine));
    }
  }

  /** Has the queue count these rows' tasks. Any thread may call this once the queues are read. */
  void addLabel(Enqueue.Builder enqueue, Destination to, List<Batch.Row> rows) {
    LabelInfo seen = earlier.get(to);
    List<Integer> ownIds =
        IntStream.range(0, rows.size()).filter(i -> rows.get(i).task().hasId()).boxed().toList();
    if (seen != null && ownIds.size() < rows.size()) {
      enqueue.setLabel(
          Label.newBuilder()
              .setName(ids.labelHash())
              .setFile(ids.fileHash())
              .setQueues(ids.queueCount())
              .setQueuesHash(ids.queuesHash())
              .setTasksSeen(seen.getTasks())
              .addAllOwnIds(ownIds));
    }
  }

  /**
   * Counts the queues of an earlier file that this one does not name, and so cannot ask. If both
   * name the same queues, any that lacks the label was only not reached before an interruption.
   */
  private long queuesLeftOut() {
    long reached = earlier.values().stream().filter(label -> label.getTasks() > 0).count();
    return earlier.values().stream()
        .filter(label -> label.getQueuesHash() != ids.queuesHash())
        .mapToLong(label -> label.getQueues() - reached)
        .reduce(0, Math::max);
  }

  private void match(Destination to, Batch.Row row, Optional<TaskInfo> task) {
    if (task.isPresent() && !row.task().hasId()) {
      unmatched.computeIfPresent(to, (_, tasks) -> tasks - 1);
    }
    if (task.isEmpty()) {
      newRows++;
      firstNewLine = Math.min(firstNewLine, row.line());
    }
  }
}
