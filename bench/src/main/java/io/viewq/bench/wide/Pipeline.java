package io.viewq.bench.wide;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Keeps a bounded number of calls in flight, and passes on the first failure. */
final class Pipeline {
  private final int depth;
  private final Deque<CompletableFuture<?>> inFlight = new ArrayDeque<>();

  Pipeline(int depth) {
    this.depth = depth;
  }

  void add(CompletableFuture<?> started) {
    inFlight.add(started);
    awaitAllBut(depth - 1);
  }

  void finish() {
    awaitAllBut(0);
  }

  private void awaitAllBut(int calls) {
    while (inFlight.size() > calls) {
      inFlight.remove().orTimeout(Site.PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    }
  }
}
