package io.viewq.lab.check;

import static java.util.Objects.requireNonNull;

import io.viewq.lab.link.Answer.State;
import io.viewq.lab.link.Counts;
import io.viewq.lab.link.Grant;
import io.viewq.lab.link.Operation.NewTask;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Numbers one queue's tasks, counts them by state, and knows what each must be like. */
final class QueueLedger {
  private final Catalog catalog;
  private final int ownSeries;
  private final Map<Integer, Series> seriesByNumber = new HashMap<>();
  private final ClaimOrder order = new ClaimOrder();
  private Counts inherited = Counts.ZERO;
  private long issued;
  private long unanswered;
  private long held;
  private long completed;
  private long cancelled;

  /** One of the queue's tasks. */
  final class Task {
    private final TaskNumber number;
    private final Series series;

    private Task(TaskNumber number, Series series) {
      this.number = number;
      this.series = series;
    }

    String id() {
      return catalog.id(number);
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
      NewTask original = catalog.task(number);
      boolean wasUpdated = series.isUpdated(number.index());
      boolean hasItsPriority =
          seen.priority() == original.priority()
              ? !wasUpdated
              : (wasUpdated || updateIsInFlight || series.isInherited())
                  && seen.priority() == updatedPriority();
      return hasItsPriority
          && seen.id().equals(original.id())
          && seen.queue().equals(catalog.queue())
          && Arrays.equals(seen.payload(), original.payload())
          && Objects.equals(seen.lock(), original.lock());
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
      held++;
    }

    void requeued(int attempt) {
      held--;
      series.requeued(number.index(), attempt);
    }

    void completed() {
      held--;
      completed++;
      foundFinished();
    }

    void cancelled() {
      cancelled++;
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
    seriesByNumber.put(TaskNumber.BACKLOG, Series.inherited(backlog));
  }

  void backlogIsWhole() {
    order.begin();
  }

  /** Returns the first number of a new batch. */
  TaskNumber issue(boolean forBacklog, int count) {
    int series = forBacklog ? TaskNumber.BACKLOG : ownSeries;
    issued += count;
    unanswered += count;
    return new TaskNumber(series, series(series).issue(count));
  }

  void enqueued(String firstId, int count) {
    Task first = requireNonNull(task(firstId));
    first.series.enqueued(first.number.index());
    unanswered -= count;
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
    return series != null && series.wasIssued(number.index()) ? new Task(number, series) : null;
  }

  /** Draws a task that should be unfinished, from the backlog or from those of this run. */
  @Nullable Task draw(RandomGenerator random) {
    long inBacklog = series(TaskNumber.BACKLOG).unfinished();
    long all = inBacklog + series(ownSeries).unfinished();
    int series = all > 0 && random.nextLong(all) < inBacklog ? TaskNumber.BACKLOG : ownSeries;
    OptionalLong index = series(series).draw(random);
    return index.isEmpty()
        ? null
        : new Task(new TaskNumber(series, index.getAsLong()), series(series));
  }

  /** Returns how many tasks a claim could surely take, if nothing else were in flight. */
  long claimable() {
    Counts now = counts();
    return catalog.hasPallets()
        ? now.ready() - unanswered - now.held() * Catalog.LARGEST_PALLET
        : 0;
  }

  Counts counts() {
    return inherited.plus(
        new Counts(issued - held - completed - cancelled, held, completed, cancelled, 0));
  }

  private Series series(int number) {
    return requireNonNull(seriesByNumber.get(number));
  }
}
