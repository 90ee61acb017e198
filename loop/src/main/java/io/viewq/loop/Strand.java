package io.viewq.loop;

import io.viewq.loop.Workers.Haste;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Work that runs as if on one thread, in turns that any of the {@link Workers} may give it. A turn
 * runs the events that have been added, and ends with one fixed step. Any thread may call it, and
 * must keep what it adds within bounds.
 */
public final class Strand {
  private static final int EVENTS_PER_TURN = 64;

  private final Workers workers;
  private final Runnable endOfTurn;
  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();

  // Both are changed only under the lock of the WorkerThreads.
  volatile @Nullable Haste wanted;
  boolean isRunning;

  volatile boolean isAhead;

  private boolean takesEvents;

  public Strand(Workers workers, Runnable endOfTurn) {
    this.workers = workers;
    this.endOfTurn = endOfTurn;
  }

  /** Adds an event, which waits until somebody asks for a turn. */
  public void addEvent(Runnable event) {
    events.add(event);
  }

  public boolean hasEvents() {
    return !events.isEmpty();
  }

  /**
   * Leaves the other events for the next turn. Only for an event, which calls it after long work,
   * so that the fixed step does not wait for a whole run of such.
   */
  public void putOffOtherEvents() {
    takesEvents = false;
  }

  /** Puts its turns ahead of other strands', whatever their haste. It must not stay so for long. */
  public void setAhead(boolean isAhead) {
    this.isAhead = isAhead;
  }

  /** Has all that was added so far run. */
  public void askForTurn(Haste haste) {
    // An urgent turn that has not begun will see it. The workers must still hear of that turn now
    // and then, lest it be overdue unnoticed, and the leisurely calls see to that.
    if (haste != Haste.URGENT || wanted != Haste.URGENT) {
      workers.schedule(this, haste);
    }
  }

  /** For the workers. What a turn leaves over is as urgent as the turn was. */
  public void takeTurn(Haste haste, ThreadProgress progress) {
    boolean hasMore = runEvents(progress);

    endOfTurn.run();
    progress.step();
    if (hasMore) {
      askForTurn(haste);
    }
  }

  private boolean runEvents(ThreadProgress progress) {
    takesEvents = true;
    for (int i = 0; i < EVENTS_PER_TURN && takesEvents; i++) {
      Runnable event = events.poll();
      if (event == null) {
        return false;
      }
      event.run();
      progress.step();
    }
    return true;
  }
}
