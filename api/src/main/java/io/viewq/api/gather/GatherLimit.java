package io.viewq.api.gather;

import io.viewq.api.backend.RoutingRefusals;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.service.ForwardingCaller;
import io.viewq.service.WaitingClaimLimit;
import java.util.function.Consumer;

/**
 * Bounds the requests that this node answers by asking many groups: searches, and reads of the feed
 * of many zones. A request for one zone is charged by the router, as is each part of these. But
 * these outlast their parts, and ask again for those that find no room.
 */
public final class GatherLimit {
  private static final int REQUEST_BYTES = 2 << 10;

  /** What a page of the feed keeps for each of its groups. */
  private static final int GROUP_BYTES = 320;

  /** What each character of a cursor turns into. A cursor may name groups that do not exist. */
  private static final int CURSOR_CHAR_BYTES = 24;

  /** Twice what the router charges, so that these requests' parts leave most of its room free. */
  private static final int RELAYED_PART_BYTES = 2 << 10;

  // Apart, since those that wait stay for a minute.
  private final WaitingClaimLimit waiting;
  private final WaitingClaimLimit prompt;

  public GatherLimit(MemoryPlan memory) {
    this.waiting = new WaitingClaimLimit(Integer.MAX_VALUE, memory.gatheringBytes());
    this.prompt = new WaitingClaimLimit(Integer.MAX_VALUE, memory.gatheringBytes());
  }

  /**
   * Refuses the request, or has it served. For any thread.
   *
   * @param groups how many it asks at once
   * @param relayed how many of those have no serving replica here
   * @param server must reply to the caller that it gets, also if that has gone
   */
  public void admit(
      Request request, int groups, int relayed, Caller caller, Consumer<Caller> server) {
    int cursorChars =
        request.getReadEvents().getAfter().length() + request.getSearch().getAfter().length();
    int bytes =
        REQUEST_BYTES
            + GROUP_BYTES * groups
            + RELAYED_PART_BYTES * relayed
            + CURSOR_CHAR_BYTES * cursorChars;
    WaitingClaimLimit room = Requests.waitMillis(request) > 0 ? waiting : prompt;
    // As no zone can take a whole share, no prefix can.
    String tenant =
        request.hasSearch()
            ? "search " + request.getSearch().getZonePrefix()
            : "feed " + request.getReadEvents().getZonePrefix();
    if (!room.hasRoomFor(tenant)) {
      caller.reply(RoutingRefusals.OVERLOADED);
      return;
    }
    room.take(tenant, bytes);
    server.accept(new Charged(caller, () -> room.giveBack(tenant, bytes)));
  }

  private record Charged(Caller caller, Runnable freeRoom) implements ForwardingCaller {
    @Override
    public void reply(Reply reply) {
      freeRoom.run();
      caller.reply(reply);
    }
  }
}
