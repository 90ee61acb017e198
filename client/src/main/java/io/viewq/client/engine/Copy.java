package io.viewq.client.engine;

import io.viewq.client.io.Connection;
import io.viewq.client.io.EventLoop;
import io.viewq.client.io.Frame;
import io.viewq.protocol.Limits;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Abandon;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;

/** One sending of an exchange's request. */
final class Copy {
  // It belongs to no exchange, and differs from a ping's, so that its refusal is not taken for
  // one's.
  private static final long ABANDON_ID = 2;

  final long id;
  final Request request;
  final int bytes;
  final Route route;
  final Link link;
  final long sentAt = EventLoop.now();
  private final Connection connection;
  private final long number;
  private boolean abandoned;

  private Copy(Frame frame, Route route, Link link, Connection connection) {
    this.id = frame.id();
    this.request = frame.request();
    this.bytes = frame.size();
    this.route = route;
    this.link = link;
    this.connection = connection;
    this.number = connection.lastSent();
  }

  static Copy send(Frame frame, Route route, Link link) {
    return new Copy(frame, route, link, link.send(frame));
  }

  long waitMillis() {
    return Math.max(0, Requests.waitMillis(request));
  }

  /** Returns how many tasks it asks for beyond the first, each of which the node must fetch. */
  int extraTasks() {
    Write write = request.getWrite();
    int most =
        Math.max(
            Math.max(write.getClaim().getMax(), write.getComplete().getNext().getMax()),
            request.getListTasks().getLimit());
    return Math.max(1, Math.min(most, Limits.TASKS_PER_REQUEST)) - 1;
  }

  /** Whether its connection has closed, so that no answer can come. */
  boolean isLost() {
    return !link.uses(connection);
  }

  /** Whether its node may have taken it, or may yet. */
  boolean mayArrive() {
    return connection.mayDeliver(number);
  }

  /** Ends the copy's wait for a task, if it is waiting. */
  void abandon() {
    if (waitMillis() > 0) {
      callOff();
    }
  }

  /**
   * Spares a silent node a write that another has answered. When it wakes it has one from nearly
   * every device. The ping is then all that it answers, and shows that it is back.
   */
  void callOffIfUnheard() {
    if (request.hasWrite() && !isLost() && link.isSilent()) {
      callOff();
      link.ping();
    }
  }

  private void callOff() {
    if (!abandoned && !isLost()) {
      abandoned = true;
      Request abandon = Request.newBuilder().setAbandon(Abandon.newBuilder().setId(id)).build();
      connection.send(new Frame(abandon).withId(ABANDON_ID));
    }
  }
}
