package io.viewq.api.http;

import io.viewq.protocol.wire.Request;
import java.util.concurrent.CompletableFuture;

/** Where an HTTP request's response comes from. */
sealed interface HttpRoute {
  /** From the zone's group. The request is not yet validated. */
  record Call(Request request) implements HttpRoute {}

  /** The same for a write, as the frame that the native port would get. */
  @SuppressWarnings("ArrayRecordComponent")
  record Write(byte[] frame) implements HttpRoute {}

  /** From this node, at once. */
  record Done(Response response) implements HttpRoute {}

  /** From this node's other threads. The future always completes, and never with an exception. */
  record Pending(CompletableFuture<Response> response) implements HttpRoute {}

  /** The same, but not soon. It is cancelled if its connection ends first. */
  record LongPoll(CompletableFuture<Response> response, Response atItsEnd) implements HttpRoute {}
}
