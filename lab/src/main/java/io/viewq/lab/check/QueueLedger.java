package io.viewq.lab.check;

import static java.util.Objects.requireNonNull;

import io.viewq.lab.link.Answer.State;
import io.viewq.lab.link.Counts;
import io.viewq.lab.link.Grant;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Numbers one queue's tasks, counts them by state, and knows what each must be like. Threads may
 * use it at once for different tasks.
 */
final class QueueLedger {
  /** What a claim takes from {@link #claimable}: its task, and those that its lock may hide. */
  private static final int TAKEN_BY_A_HOLD = 1 + Catalog.LARGEST_PALLET;

  private final Catalog catalog;
  private final int ownSeries;
  private final Map<Integer, Series> seriesByNumber = new ConcurrentHashMap<>();
  private final ClaimOrder order = new ClaimOrder();
  private final LongAdder ready = new LongAdder();
  private final LongAdder held = new LongAdder();
  private final LongAdder completed = new LongAdder();
  private final LongAdder cancelled = new LongAdder();
  // Not worked out from the counts, since it must be exact while they change.
  private final AtomicLong claimable = new AtomicLong();
  private volatile Counts inherited = Counts.ZERO;

  /** One of the queue's tasks. */
  final class Task {
    private final String id;
    private final TaskNumber number;
    private final Series series;

    private Task(String id, TaskNumber number, Series series) {
      this.id = id;
      this.number = number;
      this.series = series;
    }

    String id() {
      return id;
    }

    long updatedPriority() {
      return catalog.updatedPriority(number);
    }

    boolean isFinished() {
      return series.isFinished(number.index());
    }

    boolean isNextAttempt(int attempt) {
      return series.isNextAttempt(number.index(), attempt);
    }

    /** Whether an earlier run may have left it in that state. */
    boolean mayHaveBeenLeft(State state) {
      return series.isInherited()
          && switch (state) {
            case COMPLETED -> inherited.completed() > 0;
            case CANCELLED -> inherited.cancelled() > 0;
            case NOT_FOUND -> inherited.completed() + inherited.cancelled() > 0;
            case READY, HELD, OTHER -> false;
          };
    }

    boolean isIntact(Grant seen, boolean updateIsInFlight) {
      Catalog.Traits original = catalog.traits(number);
      boolean wasUpdated = series.isUpdated(number.index());
      boolean hasItsPriority =
          seen.priority() == original.priority()
              ? !wasUpdated
              : (wasUpdated || updateIsInFlight || series.isInherited())
                  && seen.priority() == updatedPriority();
      return hasItsPriority
          && seen.id().equals(id)
          && seen.queue().equals(catalog.queue())
          && catalog.isPayloadOf(original, seen.payload())
          && Objects.equals(seen.lock(), original.lock())
          && Objects.equals(seen.aisle(), catalog.aisleOf(original.lock()));
    }

    /** Returns false if a task that should have come after this one was claimed before it. */
    boolean isInTurn(Grant seen, long position) {
      boolean keptItsPlace =
          number.series() == TaskNumber.BACKLOG
              && seen.attempt() == 1
              && seen.lock() == null
              && seen.priority() != updatedPriority();
      if (!keptItsPlace) {
        order.claimedAnother(seen.priority(), position);
        return true;
      }
      return order.claimed(seen.priority(), number.index(), position);
    }

    void claimed() {
      move(ready, held, -TAKEN_BY_A_HOLD);
    }

    void requeued(int attempt) {
      move(held, ready, TAKEN_BY_A_HOLD);
      series.requeued(number.index(), attempt);
    }

    void completed() {
      move(held, completed, TAKEN_BY_A_HOLD - 1);
      foundFinished();
    }

    void cancelled() {
      move(ready, cancelled, -1);
      foundFinished();
    }

    void foundFinished() {
      series.finished(number.index());
    }

    void updated() {
      series.updated(number.index());
    }
  }

  QueueLedger(Catalog catalog, int ownSeries) {
    this.catalog = catalog;
    this.ownSeries = ownSeries;
    seriesByNumber.put(TaskNumber.BACKLOG, Series.fresh());
    seriesByNumber.put(ownSeries, Series.fresh());
  }

  Catalog catalog() {
    return catalog;
  }

  void inherit(Counts counts, long backlog) {
    inherited = counts;
    addClaimable(counts.ready() - counts.held() * Catalog.LARGEST_PALLET);
    seriesByNumber.put(TaskNumber.BACKLOG, Series.inherited(backlog));
  }

  void backlogIsWhole() {
    order.begin();
  }

  /** Returns the first number of a new batch. */
  TaskNumber issue(boolean forBacklog, int count) {
    int series = forBacklog ? TaskNumber.BACKLOG : ownSeries;
    ready.add(count);
    return new TaskNumber(series, series(series).issue(count));
  }

  void enqueued(String firstId, int count) {
    Task first = requireNonNull(task(firstId));
    first.series.enqueued(first.number.index(), count);
    addClaimable(count);
  }

  /** Returns null if nobody has enqueued a task with that id here. */
  @Nullable Task task(String id) {
    TaskNumber number = catalog.numberOf(id);
    if (number == null) {
      return null;
    }
    if (inherited.total() > 0) {
      seriesByNumber.computeIfAbsent(number.series(), _ -> Series.inherited(Long.MAX_VALUE));
    }
    Series series = seriesByNumber.get(number.series());
    return series != null && series.wasIssued(number.index()) ? new Task(id, number, series) : null;
  }

  /** Draws a task that should be unfinished, from the backlog or from those of this run. */
  @Nullable Task draw(RandomGenerator random) {
    long inBacklog = series(TaskNumber.BACKLOG).unfinished();
    long all = inBacklog + series(ownSeries).unfinished();
    int series = all > 0 && random.nextLong(all) < inBacklog ? TaskNumber.BACKLOG : ownSeries;
    OptionalLong index = series(series).draw(random);
    if (index.isEmpty()) {
      return null;
    }
    TaskNumber number = new TaskNumber(series, index.getAsLong());
    return new Task(catalog.id(number), number, series(series));
  }

  /**
   * Returns how many tasks a claim could surely take, if nothing else were in flight. That is none
   * unless its locks are pallets.
   */
  long claimable() {
    return claimable.get();
  }

  /** They are exact while nothing is sent or answered. */
  Counts counts() {
    return inherited.plus(new Counts(ready.sum(), held.sum(), completed.sum(), cancelled.sum(), 0));
  }

  private void move(LongAdder from, LongAdder to, int moreClaimable) {
    from.decrement();
    to.increment();
    addClaimable(moreClaimable);
  }

  private void addClaimable(long tasks) {
    if (catalog.hidesFewTasks()) {
      claimable.addAndGet(tasks);
    }
  }

  private Series series(int number) {
    return requireNonNull(seriesByNumber.get(number));
  }
}
