package io.viewq.client.engine;

import io.viewq.client.io.Connection;
import io.viewq.client.io.EventLoop;
import io.viewq.protocol.wire.Abandon;
import io.viewq.protocol.wire.Request;

/** One sending of an exchange's request. */
final class Copy {
  final Request request;
  final Route route;
  final Link link;
  final long sentAt = EventLoop.now();
  private final Connection connection;
  private boolean abandoned;

  private Copy(Request request, Route route, Link link, Connection connection) {
    this.request = request;
    this.route = route;
    this.link = link;
    this.connection = connection;
  }

  static Copy send(Request request, Route route, Link link) {
    return new Copy(request, route, link, link.send(request));
  }

  long waitMillis() {
    return Math.max(0, request.getWrite().getWaitMs());
  }

  /** Whether its connection has closed, so that no answer can come. */
  boolean isLost() {
    return !link.uses(connection);
  }

  /** Ends the copy's wait for a task, if it is waiting. */
  void abandon() {
    if (waitMillis() > 0 && !abandoned && !isLost()) {
      abandoned = true;
      connection.send(
          Request.newBuilder().setAbandon(Abandon.newBuilder().setId(request.getId())).build());
    }
  }
}
