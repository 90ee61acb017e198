package io.viewq.service;

import io.viewq.protocol.wire.Reply;
import io.viewq.state.Outcome;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * This replica's calls that wait for a running operation to end: the write that began it, its
 * retries, and any {@code resolve}. The operation goes on without them. {@link Admission} bounds
 * them.
 */
final class AwaitedResults {

  private record Waiting(Call call, boolean isRetry) {}

  private final Map<OperationKey, Queue<Waiting>> waiting = new LinkedHashMap<>();
  private final Consumer<Call> sendAgain;

  /** Takes what to do with a call that must get its answer from the order. */
  AwaitedResults(Consumer<Call> sendAgain) {
    this.sendAgain = sendAgain;
  }

  void add(Call call, Outcome.Running running, boolean isRetry) {
    waiting
        .computeIfAbsent(OperationKey.of(running.session(), running.seq()), _ -> new ArrayDeque<>())
        .add(new Waiting(call, isRetry));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void answer(String session, long seq, Reply result) {
    Queue<Waiting> calls = waiting.remove(OperationKey.of(session, seq));
    if (calls == null) {
      return;
    }
    for (Waiting each : calls) {
      if (each.call().request().isWrite()) {
        each.call().finish(result.toBuilder().setReplayed(each.isRetry()).build());
      } else {
        sendAgain.accept(each.call());
      }
    }
  }

  /** For when a snapshot may have brought their results, or another group will have them. */
  void sendAgainIf(Predicate<Call> matches) {
    for (Queue<Waiting> calls : waiting.values()) {
      calls.stream().map(Waiting::call).filter(matches).forEach(sendAgain);
      calls.removeIf(each -> matches.test(each.call()));
    }
    waiting.values().removeIf(Queue::isEmpty);
  }

  void giveUp(Predicate<Call> hopeless) {
    waiting.values().forEach(calls -> Call.giveUpIn(calls, Waiting::call, hopeless));
    waiting.values().removeIf(Queue::isEmpty);
  }
}
