package io.viewq.lab.traffic;

import io.viewq.client.ViewqClient;
import io.viewq.lab.history.Text;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Follows one feed from its start, in pages of many sizes, and over HTTP at any node. */
final class FeedReader {
  private static final int[] LIMITS = {1, 7, 1_000, 10_000};
  private static final int WAIT_MILLIS = 500;
  private static final long LONGEST_PAUSE_NANOS = 200_000_000;

  private final Wire wire;
  private final @Nullable ViewqClient client;
  private final SplittableRandom dice;
  private final String zone;
  private final ReadEvents.Builder read;

  /** Takes a read of the feed's first page. It uses plain HTTP if it is given no client. */
  FeedReader(Wire wire, @Nullable ViewqClient client, Request first, SplittableRandom dice) {
    this.wire = wire;
    this.client = client;
    this.dice = dice;
    zone = first.getZone();
    read = first.getReadEvents().toBuilder();
  }

  void follow(DeviceThreads crew) throws InterruptedException {
    while (crew.awaitTime(crew.nowNanos() + dice.nextInt(2) * dice.nextLong(LONGEST_PAUSE_NANOS))) {
      readPage(dice.nextInt(2) * WAIT_MILLIS);
    }
  }

  void catchUp() throws InterruptedException {
    EventPage page;
    do {
      page = readPage(0);
    } while (page.getMore() || page.getUnavailableGroupsCount() > 0);
  }

  private EventPage readPage(int waitMillis) throws InterruptedException {
    read.setLimit(LIMITS[dice.nextInt(LIMITS.length)]).setWaitMs(waitMillis);
    Request request = Request.newBuilder().setZone(zone).setReadEvents(read).build();
    Reply reply = wire.ask(client, 1 + dice.nextInt(wire.nodes()), request).reply();
    if (reply.hasFailure()) {
      throw new IllegalStateException(Text.of(request) + " got " + Text.of(reply));
    }
    read.setAfter(reply.getEvents().getNext());
    return reply.getEvents();
  }
}
