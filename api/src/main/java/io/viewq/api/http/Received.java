package io.viewq.api.http;

import io.netty.handler.codec.http.HttpRequest;

/**
 * A whole HTTP request.
 *
 * @param isDiscarded whether its body was thrown away for lack of memory
 */
record Received(HttpRequest head, byte[] body, boolean isDiscarded) {
  Received(HttpRequest head, byte[] body) {
    this(head, body, false);
  }

  static Received discarded(HttpRequest head) {
    return new Received(head, new byte[0], true);
  }
}
