package io.viewq.storage.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Makes the store durable. Those who ask while one flush runs share the next. */
final class Flusher {
  private final Database database;
  private final Executor thread;
  private @Nullable CompletableFuture<Void> waiting;

  Flusher(Database database, Executor thread) {
    this.database = database;
    this.thread = thread;
  }

  synchronized CompletableFuture<Void> flush() {
    if (waiting == null) {
      waiting = CompletableFuture.runAsync(this::run, thread);
    }
    return waiting.copy();
  }

  private void run() {
    synchronized (this) {
      waiting = null;
    }
    database.flush();
  }
}
