package io.viewq.state.tasks;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a task was enqueued to wait for. Unlike its {@link Prerequisites}, this never changes, and
 * stays with the finished task.
 *
 * @param areAllKnown is false for a task from below level 3, of which {@code after} has only what
 *     it still waited for at that level
 */
record EnqueuedWaits(long delayMillis, List<String> after, boolean areAllKnown) {
  static final EnqueuedWaits NONE = new EnqueuedWaits(0, List.of(), true);
  static final EnqueuedWaits UNKNOWN = new EnqueuedWaits(0, List.of(), false);

  /** Returns null in place of {@link #NONE}, which takes no room in a row. */
  static @Nullable EnqueuedWaits of(LoggedTask given) {
    return given.delayMillis() == 0 && !given.hasAfter()
        ? null
        : new EnqueuedWaits(given.delayMillis(), given.after(), true);
  }

  void write(RowWriter out) {
    out.unsigned(delayMillis).unsigned(after.size());
    after.forEach(out::text);
    out.flag(areAllKnown);
  }

  static EnqueuedWaits read(RowReader in) {
    return new EnqueuedWaits(in.unsigned(), in.list(RowReader::text), in.flag());
  }

  int heapBytes() {
    int bytes = 56;
    for (String id : after) {
      bytes += 48 + id.length();
    }
    return bytes;
  }
}
