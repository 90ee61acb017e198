package io.viewq.dispatch;

import io.viewq.group.MemoryPool;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has calls that move many bytes take turns with those of the node's other groups. Every replica
 * copies such a call's payloads a dozen times, whether it admitted the call or not, so a few at
 * once make garbage faster than it can be collected. More in flight would not get more done.
 *
 * <p>Small calls pass, unless they would overtake one of their own session.
 */
final class LargeCalls {
  private final AnswerSizes answerSizes;

  /** Other dispatchers use it on other threads, so it is also the lock of {@link #account}. */
  private final MemoryPool pool;

  private final MemoryPool.Account account;
  private final Queue<Call> waiting = new ArrayDeque<>();
  private final Map<String, Integer> waitingBySession = new HashMap<>();
  private final Map<Call, Integer> bytesInFlight = new HashMap<>();
  private volatile boolean mayHaveTurn;

  /** Takes a way to have the dispatcher drained, from any thread. */
  LargeCalls(AnswerSizes answerSizes, RequestMemory memory, Runnable wake) {
    this.answerSizes = answerSizes;
    this.pool = memory.largeInFlight;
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
  boolean offer(Call call) {
    boolean isBehindItsOwn = !waiting.isEmpty() && waitingBySession.containsKey(sessionOf(call));
    if (!isBehindItsOwn) {
      int bytes = bytesOf(call);
      if (bytes == 0 || (waiting.isEmpty() && tryToBegin(call, bytes))) {
        return true;
      }
    }
    waiting.add(call);
    waitingBySession.merge(sessionOf(call), 1, Integer::sum);
    return false;
  }

  @Nullable Call poll() {
    Call first = waiting.peek();
    if (first == null) {
      return null;
    }
    int bytes = bytesOf(first);
    return bytes == 0 || tryToBegin(first, bytes) ? forget(waiting.remove()) : null;
  }

  /**
   * Lets the next call go. That is due when this one has been delivered or parked, and also when it
   * has been given up, since a group without a quorum must not hold the others up for good.
   */
  void end(Call call) {
    Integer bytes = bytesInFlight.isEmpty() ? null : bytesInFlight.remove(call);
    if (bytes != null) {
      synchronized (pool) {
        account.giveBack(bytes);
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
    Call.removeFrom(waiting, call -> call, matches, call -> removed.accept(forget(call)));
  }

  void close() {
    synchronized (pool) {
      account.close();
    }
  }

  /** Returns 0 for a small call. */
  private int bytesOf(Call call) {
    int bytes = call.request().getSerializedSize() + answerSizes.expectedFor(call.request());
    return bytes > RequestMemory.SMALL_BYTES ? bytes : 0;
  }

  private boolean tryToBegin(Call call, int bytes) {
    synchronized (pool) {
      if (!account.askFor(bytes)) {
        return false;
      }
      account.take(bytes);
    }
    bytesInFlight.put(call, bytes);
    return true;
  }

  private Call forget(Call call) {
    waitingBySession.computeIfPresent(sessionOf(call), (_, count) -> count == 1 ? null : count - 1);
    return call;
  }

  private static String sessionOf(Call call) {
    return FairQueue.sessionOf(call.request());
  }
}
