package io.viewq.importer;

import static java.util.Comparator.comparingLong;

import io.viewq.admin.text.Terminal;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Counts what became of the rows that the cluster has answered for. Any thread may call it. */
public final class Tally {
  private static final int LISTED = 10;

  /**
   * A row that will not be done as things are.
   *
   * @param state of the task that has its id, or "not added" if none has
   * @param after the task that it waits for in vain, if that is the cause
   */
  public record LeftOut(
      long line, String zone, String id, String state, boolean conflict, @Nullable String after) {}

  /**
   * It is also part of what {@code --json} prints.
   *
   * @param existing the repeats, some of which are {@code completed}, {@code dead}, or held with
   *     {@code cancelRequested}
   * @param stalled the rows, among any of the others, that wait for a task which will not be done
   * @param behindConflicting the rows that were not added, as they wait for a conflicting one
   * @param leftOut the first few of all those that will not be done
   */
  public record Totals(
      long created,
      long existing,
      @Nullable Long firstExistingLine,
      long completed,
      long dead,
      long cancelled,
      long conflicting,
      long cancelRequested,
      long stalled,
      long behindConflicting,
      List<LeftOut> leftOut) {}

  /** A row whose task is held. Only a read tells whether its holder has been asked to stop. */
  private record Held(long line, String zone, String id) {}

  /** Hears of each row's task that is dead, cancelled or about to be. */
  interface StallListener {
    void stalled(String zone, String id, TaskState state);
  }

  private final StallListener onStalled;
  private final List<Held> held = new ArrayList<>();
  private final Map<TaskState, Long> existingByState = new EnumMap<>(TaskState.class);
  private final TreeSet<LeftOut> leftOut = new TreeSet<>(comparingLong(LeftOut::line));
  private final BitSet blockedRepeatLines = new BitSet();
  private final BitSet stalledLines = new BitSet();
  private long created;
  private long existing;
  private long firstExistingLine = Long.MAX_VALUE;
  private long cancelled;
  private long conflicting;
  private long cancelRequested;
  private long behindConflicting;

  Tally(StallListener onStalled) {
    this.onStalled = onStalled;
  }

  synchronized void add(String zone, List<Batch.Row> rows, List<EnqueuedTask> answers) {
    for (int i = 0; i < answers.size(); i++) {
      EnqueuedTask answer = answers.get(i);
      long line = rows.get(i).line();
      TaskState state = answer.getState();
      if (answer.getCreated()) {
        created++;
      } else if (answer.getConflict() && state != TaskState.CANCELLED) {
        conflicting++;
        list(new LeftOut(line, zone, answer.getId(), Terminal.word(state), true, null));
      } else if (state == TaskState.CANCELLED) {
        cancelled++;
        listAsStalling(line, zone, answer.getId(), state);
      } else {
        addExisting(line, zone, answer.getId(), state);
      }
    }
  }

  /** Once all rows are in, counts those whose holders have been asked to stop. */
  public synchronized void findCalledOff(TaskReader reader) {
    for (Held row : held) {
      reader.read(
          row.zone(),
          row.id(),
          found -> found.filter(TaskReader::isCalledOff).ifPresent(it -> addCalledOff(row, it)));
    }
    reader.finish();
  }

  synchronized void addStalled(String zone, long line, TaskInfo task, String after) {
    stalledLines.set(Math.toIntExact(line));
    list(new LeftOut(line, zone, task.getId(), Terminal.word(task.getState()), false, after));
  }

  synchronized void addBehindConflict(String zone, long line, String id, String after) {
    behindConflicting++;
    list(new LeftOut(line, zone, id, "not added", false, after));
  }

  synchronized boolean hasBlockedRepeats() {
    return !blockedRepeatLines.isEmpty();
  }

  synchronized boolean isBlockedRepeat(long line) {
    return blockedRepeatLines.get(Math.toIntExact(line));
  }

  /** Returns how many rows have their task in the cluster. */
  public synchronized long present() {
    return created + existing;
  }

  synchronized long answered() {
    return present() + cancelled + conflicting + behindConflicting;
  }

  public synchronized Totals totals() {
    return new Totals(
        created,
        existing,
        existing == 0 ? null : firstExistingLine,
        existingByState.getOrDefault(TaskState.COMPLETED, 0L),
        existingByState.getOrDefault(TaskState.DEAD, 0L),
        cancelled,
        conflicting,
        cancelRequested,
        stalledLines.cardinality(),
        behindConflicting,
        List.copyOf(leftOut));
  }

  private void addExisting(long line, String zone, String id, TaskState state) {
    existing++;
    existingByState.merge(state, 1L, Long::sum);
    firstExistingLine = Math.min(firstExistingLine, line);
    if (state == TaskState.DEAD) {
      listAsStalling(line, zone, id, state);
    } else if (state == TaskState.CLAIMED || state == TaskState.OVERDUE) {
      held.add(new Held(line, zone, id));
    } else if (state == TaskState.BLOCKED) {
      blockedRepeatLines.set(Math.toIntExact(line));
    }
  }

  private void addCalledOff(Held row, TaskInfo task) {
    cancelRequested++;
    listAsStalling(row.line(), row.zone(), row.id(), task.getState());
  }

  private void listAsStalling(long line, String zone, String id, TaskState state) {
    onStalled.stalled(zone, id, state);
    list(new LeftOut(line, zone, id, Terminal.word(state), false, null));
  }

  private void list(LeftOut row) {
    leftOut.remove(row); // What is found later about a line says more.
    leftOut.add(row);
    if (leftOut.size() > LISTED) {
      leftOut.removeLast();
    }
  }
}
