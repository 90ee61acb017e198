package io.viewq.loop;

import io.viewq.loop.Workers.Haste;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Work that runs as if on one thread, in turns that any of the {@link Workers} may give it. A turn
 * runs the events that have been added, then the requests, and ends with one fixed step. Any thread
 * may call it, and must keep what it adds within bounds.
 */
public final class Strand {
  private static final int EVENTS_PER_TURN = 64;
  private static final int REQUESTS_PER_TURN = 1_024;

  private final Workers workers;
  private final Runnable endOfTurn;
  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> requests = new ConcurrentLinkedQueue<>();

  // Both are changed only under the lock of the WorkerThreads.
  volatile @Nullable Haste wanted;
  boolean isRunning;

  private boolean takesEvents;

  public Strand(Workers workers, Runnable endOfTurn) {
    this.workers = workers;
    this.endOfTurn = endOfTurn;
  }

  /** Adds an event, which waits until somebody asks for a turn. */
  public void addEvent(Runnable event) {
    events.add(event);
  }

  /** Like {@link #addEvent}, but events go first, so no flood of these can hold them up. */
  public void addRequest(Runnable request) {
    requests.add(request);
  }

  public boolean hasEvents() {
    return !events.isEmpty();
  }

  /**
   * Leaves the other events for the next turn. Only for an event, which calls it after long work,
   * so that the requests and the fixed step do not wait for a whole run of such.
   */
  public void putOffOtherEvents() {
    takesEvents = false;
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
    hasMore |= run(requests, REQUESTS_PER_TURN, progress);
    endOfTurn.run();
    progress.step();
    if (hasMore) {
      askForTurn(haste);
    }
  }

  private boolean runEvents(ThreadProgress progress) {
    takesEvents = true;
    for (int i = 0; i < EVENTS_PER_TURN && takesEvents; i++) {
      if (!run(events, 1, progress)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether it stopped at the limit. */
  private static boolean run(Queue<Runnable> tasks, int most, ThreadProgress progress) {
    for (int i = 0; i < most; i++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return false;
      }
      task.run();
      progress.step();
    }
    return true;
  }
}
