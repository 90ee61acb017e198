package io.viewq.client;

import io.viewq.client.io.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Daemon threads that any number of clients share. Each client stays on one of them. */
public final class IoThreads implements AutoCloseable {
  private final List<EventLoop> loops = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();

  /** Starts that many threads. */
  public IoThreads(int count) {
    if (count < 1) {
      throw new IllegalArgumentException("there must be at least one thread");
    }
    for (int i = 0; i < count; i++) {
      loops.add(EventLoop.start("viewq-io-" + i));
    }
  }

  EventLoop next() {
    return loops.get(Math.floorMod(turn.getAndIncrement(), loops.size()));
  }

  /** Closes the clients that are still on these threads, and ends the threads. */
  @Override
  public void close() {
    loops.forEach(EventLoop::stop);
  }
}
