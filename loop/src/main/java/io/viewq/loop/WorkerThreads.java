package io.viewq.loop;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Threads that give {@link Strand}s their turns, as few of them as keep up. Waking a thread costs
 * more than a small turn does, so a second is woken only for a turn that is overdue: because there
 * is too much work for one, or because that one is held up by a long turn or by the disk. Leisurely
 * turns come in bursts and are long, so they have a thread to themselves while they last.
 */
public final class WorkerThreads implements Workers, AutoCloseable {
  /** A strand that is ahead passes the leisurely turns too, unless they are this overdue. */
  private static final long LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Turn(Strand strand, Haste haste, long dueNanos) {}

  /** The turns of one haste that wait, oldest first, and how many are being taken. */
  private static final class Line {
    final Deque<Turn> turns = new ArrayDeque<>();
    int running;

    boolean needsWorker(long nowNanos) {
      Turn oldest = turns.peek();
      return oldest != null && (running == 0 || nowNanos - oldest.dueNanos >= 0);
    }
  }

  private final List<Worker> workers = new ArrayList<>();
  private final Runnable wakeup = this::wakeIfNeeded;

  // These are guarded by this object's lock. A strand has one turn in them at most.
  private final Line urgent = new Line();
  private final Line leisurely = new Line();

  /** The last to fall asleep is the first to be woken, since its core's cache is still warm. */
  private final Deque<Worker> asleep = new ArrayDeque<>();

  private boolean isWaking;
  private volatile boolean isClosed;

  public WorkerThreads(String name, int threads, Consumer<Throwable> failed) {
    for (int i = 0; i < threads; i++) {
      workers.add(new Worker(name + "-" + i, failed));
    }
  }

  public void start() {
    workers.forEach(worker -> worker.thread.start());
  }

  @Override
  public List<Activity> activities() {
    return List.copyOf(workers);
  }

  /** Ends the threads after their present turns. */
  @Override
  public void close() {
    isClosed = true;
    workers.forEach(worker -> LockSupport.unpark(worker.thread));
    workers.forEach(worker -> Threads.join(worker.thread));
  }

  @Override
  public void schedule(Strand strand, Haste asked) {
    Haste haste = strand.isAhead ? Haste.URGENT : asked;
    synchronized (this) {
      long nowNanos = System.nanoTime();
      Haste earlier = strand.wanted;
      if (earlier == null || earlier.compareTo(haste) < 0) {
        strand.wanted = haste;
        if (!strand.isRunning) {
          if (earlier != null) {
            leisurely.turns.removeIf(turn -> turn.strand == strand);
          }
          enqueue(strand, haste, nowNanos);
        }
      }
    }
    Wakeups.request(wakeup);
  }

  private void wakeIfNeeded() {
    Worker helper;
    synchronized (this) {
      helper = takeHelper(System.nanoTime());
    }
    wake(helper);
  }

  private void enqueue(Strand strand, Haste haste, long nowNanos) {
    if (strand.isAhead && haste == Haste.URGENT) {
      urgent.turns.addFirst(new Turn(strand, haste, nowNanos - LEAD_NANOS));
    } else {
      lineOf(haste).turns.add(new Turn(strand, haste, nowNanos + haste.patienceNanos));
    }
  }

  /** Ends the worker's turn, if it had one, and begins its next; null if it may sleep. */
  private @Nullable Turn next(Worker worker, @Nullable Turn finished) {
    Turn turn;
    Worker helper;
    synchronized (this) {
      long nowNanos = System.nanoTime();
      if (finished == null) {
        isWaking = false;
      } else {
        end(finished, nowNanos);
      }
      turn = choose(nowNanos);
      if (turn == null) {
        worker.isAsleep = true;
        asleep.push(worker);
        return null;
      }
      begin(turn);
      helper = takeHelper(nowNanos);
    }
    wake(helper);
    return turn;
  }

  private void begin(Turn turn) {
    Line line = lineOf(turn.haste);
    line.turns.remove();
    line.running++;
    turn.strand.wanted = null;
    turn.strand.isRunning = true;
  }

  private void end(Turn turn, long nowNanos) {
    lineOf(turn.haste).running--;
    turn.strand.isRunning = false;
    Haste again = turn.strand.wanted;
    if (again != null) {
      enqueue(turn.strand, again, nowNanos);
    }
  }

  private @Nullable Turn choose(long nowNanos) {
    Turn pressing = urgent.turns.peek();
    Turn other = leisurely.needsWorker(nowNanos) ? leisurely.turns.peek() : null;
    return pressing == null || (other != null && other.dueNanos - pressing.dueNanos < 0)
        ? other
        : pressing;
  }

  /** Returns a worker that must be woken. One wakes at a time, as one may well be enough. */
  private @Nullable Worker takeHelper(long nowNanos) {
    if (isWaking
        || asleep.isEmpty()
        || !(urgent.needsWorker(nowNanos) || leisurely.needsWorker(nowNanos))) {
      return null;
    }
    isWaking = true;
    return asleep.pop();
  }

  private Line lineOf(Haste haste) {
    return haste == Haste.URGENT ? urgent : leisurely;
  }

  private static void wake(@Nullable Worker helper) {
    if (helper != null) {
      helper.isAsleep = false;
      LockSupport.unpark(helper.thread);
    }
  }

  private final class Worker implements Activity {
    private final Thread thread;
    private final ThreadProgress progress = new ThreadProgress();
    private volatile boolean isAsleep;

    Worker(String name, Consumer<Throwable> failed) {
      thread = Threads.create(name, this::run, failed);
    }

    @Override
    public long progress() {
      return progress.steps();
    }

    @Override
    public boolean isBusy() {
      return !isAsleep;
    }

    private void run() {
      Wakeups wakeups = Wakeups.ofThisThread();
      Turn turn = null;
      while (!isClosed) {
        turn = next(this, turn);
        if (turn == null || turn.haste != Haste.URGENT) {
          wakeups.flush();
        } else {
          wakeups.flushIfDue();
        }
        if (turn != null) {
          turn.strand.takeTurn(turn.haste, progress);
        }
        while (turn == null && isAsleep && !isClosed) {
          LockSupport.park(this);
        }
      }
    }
  }
}
