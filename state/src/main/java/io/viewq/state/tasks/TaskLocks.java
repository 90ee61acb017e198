package io.viewq.state.tasks;

import io.viewq.protocol.Limits;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code locks} of a task that was given a list, and its <em>path</em>: those of them under
 * which {@link LockBranches} has filed it, outermost first.
 */
final class TaskLocks {
  private static final int BITS_PER_STEP = 4;
  private static final int STEP_MASK = (1 << BITS_PER_STEP) - 1;

  /** Where {@link #isByPriority} is stored, above the longest path. */
  private static final long BY_PRIORITY = 1L << (BITS_PER_STEP * Limits.LOCKS_PER_TASK);

  /** In the order given. The first is also the task's {@link Task#lock}. */
  final List<Name> names;

  /** Not stored: see {@link Locks#allOf}. */
  @Nullable List<Locks.Lock> handles;

  /** Whether its branches are those for the tasks of its own priority that came delayed. */
  boolean isByPriority;

  /** For each step, one more than a place in {@link #names}. */
  private long path;

  TaskLocks(List<Name> names) {
    this.names = names;
  }

  int pathLength() {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(path), BITS_PER_STEP);
  }

  /** Returns the place in {@link #names} of the lock at that depth of the path. */
  int placeAt(int depth) {
    return (int) ((path >>> (depth * BITS_PER_STEP)) & STEP_MASK) - 1;
  }

  /** Returns the depth of the lock at that place, or the path's length if that lacks it. */
  int depthOf(int place) {
    int depth = 0;
    while (depth < pathLength() && placeAt(depth) != place) {
      depth++;
    }
    return depth;
  }

  void extendPath(int place) {
    path |= (place + 1L) << (pathLength() * BITS_PER_STEP);
  }

  void clearPath() {
    path = 0;
    isByPriority = false;
  }

  /** Writes a list of locks but for its first, which every format has a field for. */
  static RowWriter writeRest(List<Name> names, RowWriter out) {
    out.unsigned(names.size() - 1L);
    for (int i = 1; i < names.size(); i++) {
      out.name(names.get(i));
    }
    return out;
  }

  static List<Name> readRest(@Nullable Name first, RowReader in) {
    List<Name> names = new ArrayList<>();
    names.add(RowReader.present(first));
    names.addAll(in.list(RowReader::name));
    return List.copyOf(names);
  }

  void write(RowWriter out) {
    writeRest(names, out).unsigned(isByPriority ? path | BY_PRIORITY : path);
  }

  static TaskLocks read(@Nullable Name first, RowReader in) {
    TaskLocks locks = new TaskLocks(readRest(first, in));
    long stored = in.unsigned();
    locks.path = stored & ~BY_PRIORITY;
    locks.isByPriority = locks.path != stored;
    int length = locks.pathLength();
    for (int depth = 0; depth < length; depth++) {
      if (locks.placeAt(depth) < 0 || locks.placeAt(depth) >= locks.names.size()) {
        throw RowReader.malformed("a task is filed under a lock that it lacks");
      }
    }
    return locks;
  }
}
