package io.viewq.protocol;

import io.viewq.protocol.wire.Request;

/** What can be told from a request alone. */
public final class Requests {
  private Requests() {}

  /** Whether the request gets a place in its group's order. All others are reads. */
  public static boolean mayChangeState(Request request) {
    return request.hasWrite() || request.hasResolve() || request.hasOpenSession();
  }
}
