package io.viewq.service;

import io.viewq.group.MemoryPool;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One replica's calls that wait for room in a pool, in turn with those of the node's other groups.
 * A call that needs no room passes, unless it would overtake one of its own session.
 */
final class PoolQueue {
  /** Other dispatchers use it on other threads, so it is also the lock of {@link #account}. */
  private final MemoryPool pool;

  private final MemoryPool.Account account;
  private final ToIntFunction<Call> roomFor;
  private final Predicate<Call> mayLeave;
  private final FairQueue waiting = new FairQueue();
  private final Map<Call, Integer> roomInUse = new HashMap<>();
  private volatile boolean mayHaveTurn;

  /**
   * Makes an empty queue.
   *
   * @param mayLeave whether a call that needs room could be sent now, if it had that
   * @param wake has the dispatcher drained, from any thread
   */
  PoolQueue(MemoryPool pool, ToIntFunction<Call> roomFor, Predicate<Call> mayLeave, Runnable wake) {
    this.mayLeave = mayLeave;
    this.pool = pool;
    this.roomFor = roomFor;
    synchronized (pool) {
      this.account =
          pool.open(
              () -> {
                mayHaveTurn = true;
                wake.run();
              });
    }
  }

  /** Returns whether the call may go now. If not, {@link #poll} returns it when it may. */
  boolean offer(Call call, long nowMillis) {
    if (laneOf(call) == null) {
      int room = roomFor.applyAsInt(call);
      if (room == 0 || (waiting.isEmpty() && tryToBegin(call, room))) {
        return true;
      }
    }
    add(call, nowMillis);
    return false;
  }

  void add(Call call, long nowMillis) {
    waiting.add(call, nowMillis);
  }

  /** For the times, see {@link SessionQueue#remove}. */
  @Nullable Call poll(long nowMillis, long resumedMillis) {
    if (waiting.isEmpty()) {
      return null;
    }
    Call next = waiting.next();
    int room = roomFor.applyAsInt(next);
    return room == 0 || tryToBegin(next, room) ? waiting.remove(nowMillis, resumedMillis) : null;
  }

  /** See {@link FairQueue#laneOf}. */
  @Nullable SessionQueue laneOf(Call call) {
    return waiting.laneOf(call);
  }

  /** See {@link FairQueue#hasOthersLike}. */
  boolean hasOthersLike(Call call) {
    return waiting.hasOthersLike(call);
  }

  /**
   * Lets the next call go. That is due when this one has been delivered or parked, and also when it
   * has been given up, since a group without a quorum must not hold the others up for good.
   */
  void end(Call call) {
    Integer room = roomInUse.isEmpty() ? null : roomInUse.remove(call);
    if (room != null) {
      synchronized (pool) {
        account.giveBack(room);
      }
    }
  }

  /** Passes on a turn that came when there was nothing to send, or no way to send it. */
  void endIdleTurn(boolean isServing) {
    if (mayHaveTurn && (waiting.isEmpty() || !isServing)) {
      mayHaveTurn = false;
      synchronized (pool) {
        account.endTurn();
      }
    }
  }

  void removeIf(Predicate<Call> matches, Consumer<Call> removed) {
    waiting.removeIf(matches, removed);
  }

  void close() {
    synchronized (pool) {
      account.close();
    }
  }

  private boolean tryToBegin(Call call, int room) {
    boolean isHeldBack = !mayLeave.test(call);
    synchronized (pool) {
      if (isHeldBack) {
        account.endTurn(); // The node's other groups may have better links.
        return false;
      }
      if (!account.askFor(room)) {
        return false;
      }
      account.take(room);
    }
    roomInUse.put(call, room);
    return true;
  }
}
