package io.viewq.dispatch;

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
  private record Read(long barrier, Call call, Supplier<Reply> answer) {}

  private final Group group;
  private final ArrayDeque<Read> waiting = new ArrayDeque<>();

  private long requested;
  private long passed;

  Reads(Group group) {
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

  void answerPassed() {
    while (!waiting.isEmpty() && waiting.getFirst().barrier() <= passed) {
      Read read = waiting.removeFirst();
      read.call().finish(read.answer().get());
    }
  }

  void giveUp(Predicate<Call> hopeless) {
    Call.giveUpIn(waiting, Read::call, hopeless);
  }
}
