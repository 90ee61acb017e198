package io.viewq.server.api.http;

import io.viewq.protocol.wire.Request;
import java.util.concurrent.CompletableFuture;

/** Where an HTTP request's response comes from. */
sealed interface Route {
  /** From the zone's group. The request is not yet validated. */
  record Call(Request request) implements Route {}

  /** From this node, at once. */
  record Done(Response response) implements Route {}

  /** From this node's other threads. The future always completes, and never with an exception. */
  record Pending(CompletableFuture<Response> response) implements Route {}

  /** The same, but not soon. It is cancelled if its connection ends first. */
  record LongPoll(CompletableFuture<Response> response, Response atItsEnd) implements Route {}
}
