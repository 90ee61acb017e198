package io.viewq.simulator.clients;

import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.simulator.core.Dice;

/** A client that follows one zone's events, in pages of any size and through any node. */
final class FeedReader {
  private static final int LONGEST_REST_MILLIS = 2_000;

  private final Workload workload;
  private final String zone;
  private final Dice dice;
  private final ReadEvents.Builder read = ReadEvents.newBuilder();

  FeedReader(Workload workload, String zone, Dice dice) {
    this.workload = workload;
    this.zone = zone;
    this.dice = dice;
  }

  void readOn() {
    if (workload.isStopped()) {
      return;
    }
    Clients clients = workload.clients;
    read.setLimit(dice.spread(1, 100)).setWaitMs(dice.chance(0.5) ? 0 : dice.spread(1, 2_000));
    clients
        .call(Request.newBuilder().setZone(zone).setReadEvents(read).build(), clients.anyNode(zone))
        .whenDecided(
            answer -> {
              read.setAfter(answer.reply().getEvents().getNext());
              clients
                  .world
                  .scheduler()
                  .afterMillis(dice.spread(10, LONGEST_REST_MILLIS), this::readOn);
            });
  }
}
