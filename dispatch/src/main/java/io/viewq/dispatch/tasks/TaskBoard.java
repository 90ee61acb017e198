package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.Store;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.util.List;

/**
 * The tasks, queues, locks and holders of one group's zones. What it answers depends only on the
 * calls of {@link #apply}, {@link #runTimers} and {@link #holdLeasesUntil}, never on what is cached
 * or when it was written back. Its keys in the store start with a byte below 0x80.
 */
public final class TaskBoard {
  /** Hears, during a change, that a queue may have gained a task that can be claimed. */
  public interface Listener {
    void mayHaveWork(String zone, String queue);
  }

  /** Resumes from the store, with the heap for its cache roughly bounded by {@code cacheBytes}. */
  public TaskBoard(Store store, long keepFinishedMillis, long cacheBytes, Listener listener) {}

  /**
   * Applies a valid command and returns its result or refusal, without {@code position}. A claim
   * that finds nothing changes nothing.
   */
  public Reply.Builder apply(
      String zone, String worker, Write write, long position, long nowMillis) {
    throw new UnsupportedOperationException();
  }

  /** Answers a valid read, without {@code position}. */
  public Reply.Builder read(Request request, long nowMillis) {
    throw new UnsupportedOperationException();
  }

  /** Returns what the worker holds. */
  public List<ClaimedTask> held(String zone, String worker, long nowMillis) {
    throw new UnsupportedOperationException();
  }

  /** Whether the token is the task's current one. */
  public boolean isHeldWith(String zone, String task, long token) {
    throw new UnsupportedOperationException();
  }

  /** Returns about how many tasks claims on the queue could take now; 0 only if there is none. */
  public long claimable(String zone, String queue) {
    throw new UnsupportedOperationException();
  }

  /** Returns when {@link #runTimers} next has work, or {@link Long#MAX_VALUE}. */
  public long nextTimerMillis() {
    throw new UnsupportedOperationException();
  }

  /** Ends a bounded number of the delays and leases that are due, and drops old finished tasks. */
  public void runTimers(long position, long nowMillis) {}

  /** Lets no lease end before that group time. */
  public void holdLeasesUntil(long millis) {}

  /** Whether unwritten changes have outgrown the cache, so that it is time to write back. */
  public boolean needsWriteBack() {
    return false;
  }

  /** Hands over all unwritten changes. The store has them before the next call. */
  public void writeBack(Changes changes) {}
}
