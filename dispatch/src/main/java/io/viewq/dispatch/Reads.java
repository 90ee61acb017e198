package io.viewq.dispatch;

import io.viewq.group.Clock;
import io.viewq.group.Group;
import io.viewq.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Calls to be answered from the local state, once it has caught up with all that was finished when
 * they arrived. Those that arrive together share a barrier; none may use one that began earlier.
 */
final class Reads {
  /** Small reads can have large answers, and a run of them must not hold up ticks or deliveries. */
  private static final long TURN_MILLIS = 10;

  private record Read(long barrier, Call call, Supplier<Reply> answer) {}

  private final Group group;
  private final Clock clock;
  private final ArrayDeque<Read> waiting = new ArrayDeque<>();

  private long requested;
  private long passed;

  Reads(Group group, Clock clock) {
    this.clock = clock;
    this.group = group;
  }

  void add(Call call, Supplier<Reply> answer) {
    waiting.add(new Read(requested + 1, call, answer));
  }

  /** Asks for one barrier for the reads that were added since the last. */
  void requestBarrier() {
    if (!waiting.isEmpty() && waiting.getLast().barrier() > requested) {
      group.barrier(++requested);
    }
  }

  void barrierPassed(long barrier) {
    passed = Math.max(passed, barrier);
  }

  boolean hasPassed() {
    return !waiting.isEmpty() && waiting.getFirst().barrier() <= passed;
  }

  /** Answers the reads whose barrier has passed, for one turn. */
  void answerPassed() {
    if (!hasPassed()) {
      return;
    }
    long endMillis = clock.monotonicMillis() + TURN_MILLIS;
    do {
      Read read = waiting.removeFirst();
      if (read.call().isAbandoned()) {
        read.call().end();
      } else {
        read.call().finish(read.answer().get());
      }
    } while (hasPassed() && clock.monotonicMillis() < endMillis);
  }

  void giveUp(Predicate<Call> hopeless) {
    Call.giveUpIn(waiting, Read::call, hopeless);
  }
}
