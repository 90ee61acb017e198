package io.viewq.state.tasks;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a task was told to wait for. Unlike its {@link Prerequisites}, this never shrinks, and stays
 * with the finished task.
 *
 * @param added the further ids that updates have given it
 * @param areAllKnown is false for a task from below level 3, of which {@code after} has only what
 *     it still waited for at that level
 */
record EnqueuedWaits(
    long delayMillis, List<String> after, List<String> added, boolean areAllKnown) {
  static final EnqueuedWaits NONE = new EnqueuedWaits(0, List.of(), List.of(), true);
  static final EnqueuedWaits UNKNOWN = new EnqueuedWaits(0, List.of(), List.of(), false);

  private static final int ARE_ALL_KNOWN = 1;
  private static final int HAS_ADDED = 1 << 1;

  /** Returns null in place of {@link #NONE}, which takes no room in a row. */
  static @Nullable EnqueuedWaits of(LoggedTask given) {
    return given.delayMillis() == 0 && !given.hasAfter()
        ? null
        : new EnqueuedWaits(given.delayMillis(), given.after(), List.of(), true);
  }

  /** Returns a blocked task's. The row of one from below level 3 may have none. */
  static EnqueuedWaits ofBlocked(Task task, Prerequisites prerequisites) {
    return task.waits != null
        ? task.waits
        : new EnqueuedWaits(0, prerequisites.ids(), List.of(), /* areAllKnown= */ false);
  }

  /** Returns the ids of both lists, each once. */
  List<String> allIds() {
    return Stream.concat(after.stream(), added.stream()).distinct().toList();
  }

  EnqueuedWaits adding(List<String> ids) {
    Stream<String> further = ids.stream().filter(id -> !after.contains(id));
    return new EnqueuedWaits(
        delayMillis,
        after,
        Stream.concat(added.stream(), further).distinct().toList(),
        areAllKnown);
  }

  void write(RowWriter out) {
    out.unsigned(delayMillis).unsigned(after.size());
    after.forEach(out::text);
    out.unsigned((areAllKnown ? ARE_ALL_KNOWN : 0) | (added.isEmpty() ? 0 : HAS_ADDED));
    if (!added.isEmpty()) {
      out.unsigned(added.size());
      added.forEach(out::text);
    }
  }

  static EnqueuedWaits read(RowReader in) {
    long delayMillis = in.unsigned();
    List<String> after = in.list(RowReader::text);
    int bits = in.upTo(ARE_ALL_KNOWN | HAS_ADDED);
    List<String> added = (bits & HAS_ADDED) == 0 ? List.of() : in.list(RowReader::text);
    return new EnqueuedWaits(delayMillis, after, added, (bits & ARE_ALL_KNOWN) != 0);
  }

  int heapBytes() {
    return 56 + heapBytes(after) + heapBytes(added);
  }

  private static int heapBytes(List<String> ids) {
    int bytes = 0;
    for (String id : ids) {
      bytes += 48 + id.length();
    }
    return bytes;
  }
}
