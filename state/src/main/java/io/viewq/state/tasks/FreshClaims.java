package io.viewq.state.tasks;

import io.viewq.rows.Name;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The claims that are not in the indexes of {@link HeldTasks} yet. Most are completed within
 * seconds, and would be entered and removed without anyone having looked.
 *
 * <p>Whoever needs those indexes has {@link HeapRoom} <em>settle</em> the claims that concern it
 * first. Until then these tasks are unwritten rows, which stay in the cache. A write-back settles
 * them all, unless it carries them.
 */
final class FreshClaims {
  static final int NOWHERE = -1;

  /** Carrying a claim for longer would cost more than its indexes do. */
  private static final long FRESH_MILLIS = 30_000;

  /** Bounds the time that settling them all takes. */
  private static final int MOST_CLAIMS = 8_192;

  private final Consumer<Task> index;

  // Where a place's numbers are. A free place has only the next free one.
  private static final int SINCE_MILLIS = 0;
  private static final int DUE_MILLIS = 1;
  private static final int HOLDER_HASH = 2;
  private static final int NEXT_FREE = 2;
  private static final int FIELDS = 3;

  private @Nullable Task[] tasks = {};

  /** Searches read only these, since each task would be a miss in the processor's cache. */
  private long[] numbers = {};

  private int firstFree;

  private int size;
  private int sweptPlace;
  private long firstDueMillis = Long.MAX_VALUE;

  /** Takes what enters a task in its indexes. */
  FreshClaims(Consumer<Task> index) {
    this.index = index;
  }

  void add(Task task, long nowMillis) {
    if (size == tasks.length && size < MOST_CLAIMS) {
      resize(Math.max(4, 2 * size));
    }
    sweep(nowMillis);
    put(task, nowMillis);
  }

  /** Looks at one more place, and settles its claim if that is old or there is no room left. */
  void sweep(long nowMillis) {
    if (size > 0) {
      sweptPlace = (sweptPlace + 1) & (tasks.length - 1);
      if (size == MOST_CLAIMS
          || nowMillis - numbers[sweptPlace * FIELDS + SINCE_MILLIS] > FRESH_MILLIS) {
        settle(sweptPlace);
      }
    }
  }

  /** Takes the task out, and returns whether it was here rather than in the indexes. */
  boolean remove(Task task) {
    if (task.freshPlace == NOWHERE) {
      return false;
    }
    tasks[task.freshPlace] = null;
    numbers[task.freshPlace * FIELDS + NEXT_FREE] = firstFree;
    firstFree = task.freshPlace;
    size--;
    task.freshPlace = NOWHERE;
    if (size == 0) {
      firstDueMillis = Long.MAX_VALUE;
    }
    return true;
  }

  Stream<Task> stream() {
    return Arrays.stream(tasks).filter(Objects::nonNull);
  }

  int size() {
    return size;
  }

  /** Returns a time before which none of these leases ends. */
  long firstDueMillis() {
    return firstDueMillis;
  }

  /** Moves up to that many to the indexes. Like the next two, it runs the action after each. */
  void settleSome(int most, Runnable afterEach) {
    int sizeLeft = size - most;
    settleIf(_ -> size > sizeLeft, afterEach);
  }

  /** It may settle others' claims too. */
  void settleHeldBy(Name worker, Runnable afterEach) {
    int hash = worker.hashCode();
    settleIf(place -> numbers[place * FIELDS + HOLDER_HASH] == hash, afterEach);
  }

  void settleDueBy(long millis, Runnable afterEach) {
    if (firstDueMillis > millis) {
      return;
    }
    settleIf(place -> numbers[place * FIELDS + DUE_MILLIS] <= millis, afterEach);
    firstDueMillis = Long.MAX_VALUE;
    for (int place = 0; place < tasks.length; place++) {
      if (tasks[place] != null) {
        firstDueMillis = Math.min(firstDueMillis, numbers[place * FIELDS + DUE_MILLIS]);
      }
    }
  }

  private void put(Task task, long nowMillis) {
    int place = firstFree;
    firstFree = (int) numbers[place * FIELDS + NEXT_FREE];
    size++;
    task.freshPlace = place;
    tasks[place] = task;
    numbers[place * FIELDS + SINCE_MILLIS] = nowMillis;
    numbers[place * FIELDS + DUE_MILLIS] = task.dueMillis;
    numbers[place * FIELDS + HOLDER_HASH] = Objects.hashCode(task.holder);
    firstDueMillis = Math.min(firstDueMillis, task.dueMillis);
  }

  private void settleIf(IntPredicate isWanted, Runnable afterEach) {
    for (int place = 0; size > 0 && place < tasks.length; place++) {
      if (isWanted.test(place) && settle(place)) {
        afterEach.run();
      }
    }
    if (size == 0 && tasks.length > 0) {
      resize(0); // No share of the heap allows for the arrays of a group that was once busy.
    }
  }

  /** Returns whether the place had a claim. */
  private boolean settle(int place) {
    Task task = tasks[place];
    if (task != null) {
      remove(task);
      index.accept(task);
    }
    return task != null;
  }

  /** All places must be in use, or none. */
  private void resize(int places) {
    tasks = Arrays.copyOf(tasks, places);
    numbers = Arrays.copyOf(numbers, places * FIELDS);
    firstFree = size;
    for (int place = size; place < places; place++) {
      numbers[place * FIELDS + NEXT_FREE] = place + 1L;
    }
  }
}
