package io.viewq.simulator.clients;

import io.viewq.group.NodeId;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import org.jspecify.annotations.Nullable;

/** A client that writes on demand and waits for nothing, so that faults find writes under way. */
final class Feeder {
  private final Clients clients;
  private final String zone;
  private final Commands commands;
  private @Nullable String session;
  private long seq;

  Feeder(Clients clients, String zone, Commands commands) {
    this.clients = clients;
    this.zone = zone;
    this.commands = commands;
    Request.Builder open =
        Request.newBuilder()
            .setOpenSession(OpenSession.newBuilder().setWorker("feeder").setKey("k"));
    clients
        .call(open.setZone(zone).build(), clients.anyNode(zone))
        .whenDecided(answer -> session = answer.reply().getSessionOpened().getSession());
  }

  void feed(NodeId node) {
    if (session != null) {
      Write.Builder write = commands.any().setSession(session).setSeq(++seq);
      clients.call(Request.newBuilder().setZone(zone).setWrite(write).build(), node);
    }
  }
}
