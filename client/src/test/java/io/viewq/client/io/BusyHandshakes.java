package io.viewq.client.io;

import java.util.concurrent.CompletableFuture;

/** Keeps all of the process's handshake threads busy, as thousands of other clients would. */
public final class BusyHandshakes implements AutoCloseable {
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  public BusyHandshakes() {
    for (int i = 0; i < Runtime.getRuntime().availableProcessors(); i++) {
      Handshakes.SHARED.execute(Handshakes.Step.CONTINUE, end::join);
    }
  }

  @Override
  public void close() {
    end.complete(null);
  }
}
