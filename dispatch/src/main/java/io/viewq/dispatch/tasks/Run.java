package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCodec;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ready tasks of one queue and priority, in claim order, as one row that never changes. It stays in
 * its stored form, since most of the time only one of its tasks is wanted.
 */
final class Run {
  static final RowCodec<Run> CODEC = new Codec();

  /** One for each bit of the number that says which have left. */
  static final int MOST_TASKS = Long.SIZE;

  /** A look-up by id reads the whole run, so the task that reaches this size is the last. */
  static final int FULL_BYTES = 16 << 10;

  final String zone;

  /** Where it stands among its queue's runs. None of its tasks ranks higher. */
  final Rank end;

  private final byte[] bytes;
  private final long[] readyMillis;
  private final long[] tickets;

  /** Where each task's id and then its row are in the bytes, and where the last ends. */
  private final int[] offsets;

  private Run(byte[] bytes) {
    this.bytes = bytes;
    RowReader in = new RowReader(bytes);
    zone = in.text();
    end = new Rank(0, in.signed(), in.unsigned(), in.unsigned());
    int size = in.upTo(MOST_TASKS);
    readyMillis = new long[size];
    tickets = new long[size];
    offsets = new int[size + 1];
    for (int i = 0; i < size; i++) {
      readyMillis[i] = end.readyMillis() - in.unsigned();
      tickets[i] = end.ticket() - in.signed();
      offsets[i + 1] = offsets[i] + in.upTo(bytes.length);
    }
    if (offsets[size] != in.remaining()) {
      throw RowReader.malformed("a run's tasks do not fill it");
    }
    int start = bytes.length - in.remaining();
    Arrays.setAll(offsets, i -> start + offsets[i]);
  }

  /** Makes a run of as many of the first tasks as fit. */
  static Run ofFirst(List<Task> tasks) {
    return ofFirst(tasks, null);
  }

  /** Returns a run with the same end that has only these of its tasks. */
  Run with(List<Task> tasks) {
    return ofFirst(tasks, end);
  }

  private static Run ofFirst(List<Task> tasks, @Nullable Rank givenEnd) {
    RowWriter rows = new RowWriter();
    int[] lengths = new int[Math.min(tasks.size(), MOST_TASKS)];
    int size = 0;
    while (size < lengths.length && (givenEnd != null || rows.size() < FULL_BYTES)) {
      int start = rows.size();
      Task task = tasks.get(size);
      Task.CODEC.write(task, rows.text(task.id()));
      lengths[size++] = rows.size() - start;
    }
    Rank end = givenEnd != null ? givenEnd : tasks.get(size - 1).claimRank();
    RowWriter out = new RowWriter().text(tasks.getFirst().zone);
    out.signed(end.value()).unsigned(end.readyMillis()).unsigned(end.ticket()).unsigned(size);
    for (int i = 0; i < size; i++) {
      Task task = tasks.get(i);
      out.unsigned(end.readyMillis() - task.dueMillis).signed(end.ticket() - task.ticket);
      out.unsigned(lengths[i]);
    }
    return new Run(out.take(rows).finish());
  }

  int size() {
    return tickets.length;
  }

  Rank rank(int slot) {
    return new Rank(0, end.value(), readyMillis[slot], tickets[slot]);
  }

  String id(int slot) {
    return reader(slot).text();
  }

  /** Returns a new object at each call. */
  Task task(int slot) {
    RowReader in = reader(slot);
    return Task.CODEC.read(Keys.task(zone, in.text()), in);
  }

  private RowReader reader(int slot) {
    return new RowReader(bytes, offsets[slot], offsets[slot + 1]);
  }

  private static final class Codec implements RowCodec<Run> {
    @Override
    public void write(Run run, RowWriter out) {
      out.raw(run.bytes, 0, run.bytes.length);
    }

    @Override
    public byte[] encode(Run run, RowWriter out) {
      return run.bytes;
    }

    @Override
    public Run read(Key key, RowReader in) {
      return new Run(in.rest());
    }

    @Override
    public int heapBytes(Run run) {
      return 200 + run.zone.length() + run.bytes.length + 20 * run.size();
    }
  }
}
