package io.viewq.client;

import io.viewq.client.engine.Generations;
import io.viewq.protocol.wire.Request;
import java.util.function.Supplier;

/** The opening of a session in place of one that has expired. */
final class Reopening implements Supplier<Request> {
  private final Request request;
  private final long expiredGeneration;

  Reopening(Request request, String expiredId) {
    this.request = request;
    this.expiredGeneration = Generations.of(expiredId).orElse(Long.MAX_VALUE);
  }

  @Override
  public Request get() {
    return request;
  }

  /** A newer session is a successor's. An older one has been brought back by a recovery. */
  boolean mayReplace(long generation) {
    return generation <= expiredGeneration;
  }
}
