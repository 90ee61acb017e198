package io.viewq.state.tasks;

import io.viewq.protocol.wire.TaskState;
import io.viewq.rows.Name;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts a queue's or a tag's tasks as users see them. Those that a running recall has yet to reach
 * count as cancelled. They are all that match it, less those that it {@linkplain
 * BulkOperation#spared spares}.
 */
record Tallies(Tables tables) {
  private static final List<TaskState> UNHELD =
      List.of(TaskState.READY, TaskState.DELAYED, TaskState.BLOCKED, TaskState.DEAD);

  /** The name may be left empty if no running operation has it. */
  private record QueueName(String zone, long number, String name) {}

  Counts of(TaskQueue queue) {
    return filedIn(queue).cancel(recalledIn(queue));
  }

  /**
   * Refuses a tag whose tasks are in more queues than that. Reading each queue's row would stop the
   * group.
   */
  Counts of(String zone, String name, int mostQueues, long nowMillis) throws Refusal {
    Tag tag = tables.tags().peek(zone, name);
    if (tag == null) {
      return new Counts();
    }
    StateIndex tasks = tables.tags().tasksOf(tag);
    Counts all =
        new Counts()
            .add(TaskState.COMPLETED, tag.completed)
            .add(TaskState.CANCELLED, tag.cancelled);
    Counts recalled = new Counts();
    Map<Long, String> named = queuesNamedByOperations(zone);
    boolean hasRecall = tables.bulk().hasRecallIn(zone);
    boolean isWhole =
        tasks.countParts(
            mostQueues,
            tables.ledger().delaysEndedMillis,
            leaseEnds(zone, nowMillis),
            (part, counts) -> {
              tables.room().make();
              all.add(counts);
              if (hasRecall) {
                QueueName queue = new QueueName(zone, part, named.getOrDefault(part, ""));
                recalled.add(recalledAmong(counts, queue, tag, name));
              }
            });
    if (!isWhole) {
      throw Refusal.tagInTooManyQueues(mostQueues);
    }
    return all.cancel(recalled);
  }

  /** A lease that has not ended is a fresh claim's, or is no earlier than its queue's alarm. */
  private StateIndex.LeaseEnds leaseEnds(String zone, long nowMillis) {
    long firstRunningMillis =
        Stream.of(
                Stream.ofNullable(tables.leases().firstAlarm()),
                Stream.ofNullable(tables.leases().firstPostponed()),
                Stream.ofNullable(tables.leases().suspendedFrom(Rank.LOWEST)))
            .flatMap(alarms -> alarms)
            .mapToLong(alarm -> alarm.rank().value())
            .reduce(tables.held().fresh.firstDueMillis(), Math::min);
    return new StateIndex.LeaseEnds(
        firstRunningMillis,
        nowMillis,
        queue -> tables.queues().numbered(Name.of(zone), queue).passedMillis(TaskState.CLAIMED));
  }

  private Map<Long, String> queuesNamedByOperations(String zone) {
    return tables.bulk().in(zone).stream()
        .flatMap(
            it ->
                Stream.concat(
                    Stream.ofNullable(it.queue), Stream.of(it.command.getUpdate().getQueue())))
        .filter(name -> !name.isEmpty())
        .distinct()
        .flatMap(name -> Stream.ofNullable(tables.queues().peek(zone, name)))
        .collect(Collectors.toMap(queue -> queue.number, queue -> queue.name.text()));
  }

  /** Counts the queue's tasks that are cancelled in all but their rows. */
  Counts recalledIn(TaskQueue queue) {
    if (!tables.bulk().hasRecallIn(queue.zone.text())) {
      return new Counts();
    }
    QueueName named = new QueueName(queue.zone.text(), queue.number, queue.name.text());
    // First as if no task had a tag. Then each tag that an operation names is put right.
    Counts recalled = recalledAmong(unfinishedIn(queue), named, null, null);
    Set<String> seen = new HashSet<>();
    for (BulkOperation operation : tables.bulk().in(queue.zone.text())) {
      String name = operation.tag;
      Tag tag = name != null && seen.add(name) ? tables.tags().peek(queue.zone.text(), name) : null;
      if (tag != null) {
        Counts tagged = countIn(tables.tags().tasksOf(tag), queue);
        recalled
            .add(recalledAmong(tagged, named, tag, name))
            .subtract(recalledAmong(tagged, named, tag, null));
      }
    }
    return recalled;
  }

  /**
   * Each operation finds pending all that the one before it does, and those that came in between.
   * Those that first meet the same operation share their {@link BulkRule}.
   *
   * @param all the queue's tasks, or only those with the tag
   * @param judgedAs the tag that the operations take them to have
   */
  private Counts recalledAmong(
      Counts all, QueueName queue, @Nullable Tag tag, @Nullable String judgedAs) {
    List<BulkOperation> operations = tables.bulk().in(queue.zone);
    Counts recalled = new Counts();
    Counts judged = new Counts();
    for (int i = 0; i < operations.size(); i++) {
      BulkOperation first = operations.get(i);
      if (!first.takesTag(judgedAs) || !first.takesQueue(queue.name)) {
        continue;
      }
      Counts spared = sparedBy(first, tag != null && first.tag == null ? tag.number : queue.number);
      for (TaskState state : UNHELD) {
        long count = all.of(state) - spared.of(state) - judged.of(state);
        if (count > 0 && first.diverts(queue.name, state)) {
          judged.add(state, count);
          BulkRule fate =
              BulkRule.ofUnheld(judgedAs, queue.name, state)
                  .after(operations.subList(i, operations.size()));
          recalled.add(state, fate.isCancelRequested() ? count : 0);
        }
      }
    }
    return recalled;
  }

  /** Counts the queue's unfinished tasks that have the operation's tag, if it has one. */
  Counts matching(BulkOperation operation, TaskQueue queue) {
    if (operation.tag == null) {
      return unfinishedIn(queue);
    }
    Tag tag = tables.tags().peek(operation.zone, operation.tag);
    return tag == null ? new Counts() : countIn(tables.tags().tasksOf(tag), queue);
  }

  private Counts filedIn(TaskQueue queue) {
    return unfinishedIn(queue)
        .add(TaskState.COMPLETED, queue.count(TaskState.COMPLETED))
        .add(TaskState.CANCELLED, queue.count(TaskState.CANCELLED));
  }

  private Counts unfinishedIn(TaskQueue queue) {
    long ripe = tables.delays().countDueBy(queue, tables.ledger().delaysEndedMillis);
    long overdue = queue.count(TaskState.OVERDUE);
    return new Counts()
        .add(TaskState.READY, queue.count(TaskState.READY) + ripe)
        .add(TaskState.DELAYED, queue.count(TaskState.DELAYED) - ripe)
        .add(TaskState.CLAIMED, queue.count(TaskState.CLAIMED) - overdue)
        .add(TaskState.OVERDUE, overdue)
        .add(TaskState.BLOCKED, queue.count(TaskState.BLOCKED))
        .add(TaskState.DEAD, queue.count(TaskState.DEAD));
  }

  private Counts countIn(StateIndex ofTag, TaskQueue queue) {
    return ofTag.count(
        queue.number, tables.ledger().delaysEndedMillis, queue.passedMillis(TaskState.CLAIMED));
  }

  private Counts sparedBy(BulkOperation operation, long part) {
    return tables
        .bulk()
        .sparedBy(operation)
        .count(part, tables.ledger().delaysEndedMillis, /* leasesEndedMillis= */ 0);
  }
}
