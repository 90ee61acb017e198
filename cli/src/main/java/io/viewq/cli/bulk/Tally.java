package io.viewq.cli.bulk;

import static java.util.Comparator.comparingLong;

import io.viewq.cli.text.Terminal;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.TaskState;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Counts what became of the rows that the cluster has answered for. Any thread may call it. */
final class Tally {
  private static final int LISTED = 10;

  /**
   * A row for which there is no task to pick, since another has its id.
   *
   * @param state of that other task
   */
  record LeftOut(long line, String zone, String id, String state, boolean conflict) {}

  /**
   * It is also part of what {@code --json} prints.
   *
   * @param existing the harmless repeats, some of which are {@code completed} or {@code dead}
   * @param leftOut the first few of those that are {@code cancelled} or {@code conflicting}
   */
  record Totals(
      long created,
      long existing,
      @Nullable Long firstExistingLine,
      long completed,
      long dead,
      long cancelled,
      long conflicting,
      List<LeftOut> leftOut) {}

  private final Map<TaskState, Long> existingByState = new EnumMap<>(TaskState.class);
  private final TreeSet<LeftOut> leftOut = new TreeSet<>(comparingLong(LeftOut::line));
  private long created;
  private long existing;
  private long firstExistingLine = Long.MAX_VALUE;
  private long cancelled;
  private long conflicting;

  synchronized void add(String zone, List<Batch.Row> rows, List<EnqueuedTask> answers) {
    for (int i = 0; i < answers.size(); i++) {
      EnqueuedTask answer = answers.get(i);
      long line = rows.get(i).line();
      if (answer.getCreated()) {
        created++;
      } else if (answer.getConflict()) {
        conflicting++;
        list(line, zone, answer);
      } else if (answer.getState() == TaskState.CANCELLED) {
        cancelled++;
        list(line, zone, answer);
      } else {
        existing++;
        existingByState.merge(answer.getState(), 1L, Long::sum);
        firstExistingLine = Math.min(firstExistingLine, line);
      }
    }
  }

  /** Returns how many rows have their task in the cluster. */
  synchronized long present() {
    return created + existing;
  }

  synchronized long answered() {
    return present() + cancelled + conflicting;
  }

  synchronized Totals totals() {
    return new Totals(
        created,
        existing,
        existing == 0 ? null : firstExistingLine,
        existingByState.getOrDefault(TaskState.COMPLETED, 0L),
        existingByState.getOrDefault(TaskState.DEAD, 0L),
        cancelled,
        conflicting,
        List.copyOf(leftOut));
  }

  private void list(long line, String zone, EnqueuedTask answer) {
    String state = Terminal.word(answer.getState());
    leftOut.add(new LeftOut(line, zone, answer.getId(), state, answer.getConflict()));
    if (leftOut.size() > LISTED) {
      leftOut.removeLast();
    }
  }
}
