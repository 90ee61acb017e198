package io.viewq.group.log;

import io.viewq.group.Checkpoint;
import io.viewq.group.Checkpoint.DeliveredView;
import io.viewq.group.Epoch;
import io.viewq.group.View;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a log. Every epoch begins with a view, so the views tell each entry's epoch.
 *
 * @param floor the entries up to here are gone
 * @param views in order, from one at or before {@code stable} to the last
 */
public record LogOutline(long floor, long stable, long last, List<View> views) {
  /** Stands for an index that cannot be told from the views at hand. */
  public static final long UNKNOWN = -1;

  /** Returns the shape of the log that led to a checkpoint. */
  public static LogOutline of(Checkpoint checkpoint) {
    long index = checkpoint.index();
    return new LogOutline(
        index, index, index, checkpoint.views().stream().map(DeliveredView::view).toList());
  }

  public @Nullable View lastView() {
    return views.isEmpty() ? null : views.getLast();
  }

  public Optional<View> stableView() {
    return viewsFrom(stable).stream().findFirst().filter(view -> view.index() <= stable);
  }

  public Mark end() {
    return markAt(last);
  }

  /** Whether the group had been founded or restored by the log's end, and so may have a state. */
  public boolean holdsData() {
    View view = lastView();
    return view != null && (view.founded() || view.epoch().era() > 0);
  }

  /** Whether it is as a restore wrote it. Any further entry would follow a view of its own. */
  public boolean isAsRestored() {
    View view = lastView();
    return view != null && view.cause() == View.Cause.RESTORED;
  }

  /** Whether the group itself wrote some of it, so that it is more than a backup. */
  public boolean isOwnHistory() {
    return holdsData() && !isAsRestored();
  }

  /**
   * Returns the last entry that may have changed the state, or {@link Mark#ORIGIN} if none has. The
   * oldest view at hand stands for all that went before it.
   */
  public Mark lastOperation() {
    long index = last;
    for (View view : views.reversed()) {
      boolean standsForMore =
          view.cause() == View.Cause.RESTORED
              || view.cause() == View.Cause.SPLIT
              || (view.id() > 1 && view.equals(views.getFirst()));
      if (view.index() != index || standsForMore) {
        break;
      }
      index--;
    }
    return markAt(index);
  }

  /** Returns the mark at an index that the views cover. */
  public Mark markAt(long index) {
    for (int i = views.size() - 1; i >= 0; i--) {
      if (views.get(i).index() <= index) {
        return new Mark(views.get(i).epoch(), index);
      }
    }
    return Mark.ORIGIN;
  }

  /** Whether the log is known to hold the entry, or to have held it before it was trimmed. */
  public boolean holds(Mark mark) {
    return mark.index() <= last && markAt(mark.index()).equals(mark);
  }

  /** Returns the last view at or before the index and all later ones. */
  public List<View> viewsFrom(long index) {
    int first = views.size() - 1;
    while (first > 0 && views.get(first).index() > index) {
      first--;
    }
    return views.subList(Math.max(first, 0), views.size());
  }

  /**
   * Returns the index after which this log's entries would continue the other, or {@link #UNKNOWN}
   * if only a snapshot can.
   */
  public long resumePoint(LogOutline other) {
    long common = commonPrefix(other);
    return common >= floor && common >= other.stable ? common : UNKNOWN;
  }

  /** Returns up to which index the two logs are known to be the same. */
  public long commonPrefix(LogOutline other) {
    for (View view : other.views.reversed()) {
      long end = endOf(view.epoch());
      if (end != UNKNOWN) {
        return Math.min(end, other.endOf(view.epoch()));
      }
    }
    return 0;
  }

  private long endOf(Epoch epoch) {
    long end = last;
    for (View view : views.reversed()) {
      if (view.epoch().equals(epoch)) {
        return end;
      }
      end = view.index() - 1;
    }
    return UNKNOWN;
  }
}
