package io.viewq.state.tasks;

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

  // By place. Searches read these arrays alone, since each task would be a miss in the processor's
  // cache.
  private @Nullable Task[] tasks = {};
  private long[] sinceMillis = {};
  private long[] dueMillis = {};
  private int[] holderHashes = {};

  /** The places without a task are those from {@link #size} on. */
  private int[] freePlaces = {};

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
      if (size == MOST_CLAIMS || nowMillis - sinceMillis[sweptPlace] > FRESH_MILLIS) {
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
    freePlaces[--size] = task.freshPlace;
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
  void settleHeldBy(String worker, Runnable afterEach) {
    int hash = worker.hashCode();
    settleIf(place -> holderHashes[place] == hash, afterEach);
  }

  void settleDueBy(long millis, Runnable afterEach) {
    if (firstDueMillis > millis) {
      return;
    }
    settleIf(place -> dueMillis[place] <= millis, afterEach);
    firstDueMillis = Long.MAX_VALUE;
    for (int place = 0; place < tasks.length; place++) {
      if (tasks[place] != null) {
        firstDueMillis = Math.min(firstDueMillis, dueMillis[place]);
      }
    }
  }

  private void put(Task task, long nowMillis) {
    int place = freePlaces[size++];
    task.freshPlace = place;
    tasks[place] = task;
    sinceMillis[place] = nowMillis;
    dueMillis[place] = task.dueMillis;
    holderHashes[place] = Objects.hashCode(task.holder);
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
    sinceMillis = Arrays.copyOf(sinceMillis, places);
    dueMillis = Arrays.copyOf(dueMillis, places);
    holderHashes = Arrays.copyOf(holderHashes, places);
    freePlaces = new int[places];
    Arrays.setAll(freePlaces, place -> place);
  }
}
