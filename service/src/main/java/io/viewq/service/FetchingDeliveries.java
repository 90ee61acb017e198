package io.viewq.service;

import io.viewq.group.Delivery;
import io.viewq.protocol.wire.Write;
import io.viewq.state.LogReader;
import io.viewq.state.LoggedWrite;
import io.viewq.state.StateMachine;
import io.viewq.state.tasks.LoggedCommand;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Deliveries that wait for a {@link Fetch}, and those behind them, in their order. The thread
 * serves other groups meanwhile, and the reads of several deliveries overlap.
 */
final class FetchingDeliveries {
  /** No share of the heap allows for these deliveries. */
  private static final int MOST_BYTES = 64 << 10;

  private record Waiting(List<Fetch> fetches, long bytes, Runnable event) {}

  private final StateMachine state;
  private final Runnable wake;
  private final BiConsumer<Delivery, LogReader> apply;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private long bytes;

  FetchingDeliveries(StateMachine state, Runnable wake, BiConsumer<Delivery, LogReader> apply) {
    this.state = state;
    this.wake = wake;
    this.apply = apply;
  }

  void add(Delivery delivery) {
    LogReader reader = new LogReader();
    long addedBytes = delivery.sizeBytes();
    boolean isTooLarge = bytes + addedBytes > MOST_BYTES;
    if (isTooLarge) {
      applyAll();
    }
    // Its own rows were fetched before it was sent.
    List<Fetch> fetches = prepare(delivery.messages(), reader, !isTooLarge && !delivery.local());
    if (fetches.isEmpty() && waiting.isEmpty()) {
      apply.accept(delivery, reader);
    } else {
      bytes += addedBytes;
      waiting.add(new Waiting(fetches, addedBytes, () -> apply.accept(delivery, reader)));
    }
  }

  /** Runs an event once all deliveries so far have been applied. */
  void runBehind(Runnable event) {
    if (waiting.isEmpty()) {
      event.run();
    } else {
      waiting.add(new Waiting(new ArrayList<>(), 0, event));
    }
  }

  void applyFetched() {
    if (waiting.isEmpty()) {
      return;
    }
    waiting.forEach(each -> each.fetches().removeIf(Fetch::advance));
    while (!waiting.isEmpty() && waiting.element().fetches().isEmpty()) {
      applyFirst();
    }
  }

  /** Waits for the disk if it must. */
  void applyAll() {
    while (!waiting.isEmpty()) {
      applyFirst();
    }
  }

  private void applyFirst() {
    Waiting first = waiting.remove();
    bytes -= first.bytes();
    first.event().run();
  }

  /** Returns the fetches that have yet to end. */
  private List<Fetch> prepare(List<ByteBuffer> messages, LogReader reader, boolean mayFetch) {
    List<Fetch> fetches = new ArrayList<>();
    boolean looksAhead = messages.size() > 1;
    for (int i = 0; i < messages.size() && (mayFetch || looksAhead); i++) {
      LoggedWrite write = reader.readHead(messages.get(i));
      if (write == null) {
        continue;
      }
      LoggedCommand command = write.readIfAboutTask();
      if (looksAhead) {
        state.lookahead().add(write, command);
      }
      Fetch fetch =
          mayFetch && command instanceof LoggedCommand.Other(Write other)
              ? fetchFor(write, other)
              : null;
      if (fetch != null && !fetch.advance()) {

        fetches.add(fetch);
      }
    }
    if (looksAhead) {
      state.lookahead().finish();
    }
    return fetches;
  }

  private @Nullable Fetch fetchFor(LoggedWrite write, Write command) {
    String task = Fetch.taskNamedBy(command);
    if (task.isEmpty()) {
      return null;
    }
    String zone = write.zone().text();
    return new Fetch(state, () -> state.lookFor(zone, task), wake);
  }
}
