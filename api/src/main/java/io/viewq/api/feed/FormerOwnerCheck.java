package io.viewq.api.feed;

import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.service.ForwardingCaller;
import io.viewq.state.events.EventCursor;
import io.viewq.state.events.Place;
import io.viewq.state.events.Scope;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the first page that a zone's reader gets from a new site. A zone passes to a site only
 * once its events have been dropped, and only its former owner knows whether the reader had them.
 */
public final class FormerOwnerCheck implements ForwardingCaller {
  private final Request request;
  private final Scope scope;
  private final Caller caller;
  private final Supplier<ZoneTable> zones;
  private final BiConsumer<ValidRequest, Caller> router;
  private final Queue<Integer> unasked = new ArrayDeque<>(0);
  private @Nullable Reply held;
  private int siteLength;

  public FormerOwnerCheck(
      Request request,
      Caller caller,
      Supplier<ZoneTable> zones,
      BiConsumer<ValidRequest, Caller> router) {
    this.request = request;
    this.scope = Scope.of(request);
    this.caller = caller;
    this.zones = zones;
    this.router = router;
  }

  /** Takes the present owner's answer, and then each former one's. */
  @Override
  public void reply(Reply reply) {
    Failure failure = reply.getFailure();
    if (held == null) {
      held = reply;
      findFormerOwners(reply.getEvents().getNext());
      askNext(reply);
    } else if (failure.getCode() == ErrorCode.EVENTS_EXPIRED) {
      String next = EventCursor.format(scope, siteLength, Place.ORIGIN);
      caller.reply(Reply.newBuilder().setFailure(failure.toBuilder().setNext(next)).build());
    } else if (reply.hasEvents() || failure.getCode() == ErrorCode.INVALID_REQUEST) {
      askNext(held); // A replica of release 0.3.0 does not understand the question.
    } else {
      caller.reply(reply);
    }
  }

  @Override
  public Caller caller() {
    return caller;
  }

  private void findFormerOwners(String next) {
    String zone = scope.name();
    siteLength = EventCursor.siteLengthOf(scope, next).orElse(0);
    int readersLength =
        EventCursor.siteLengthOf(scope, request.getReadEvents().getAfter()).orElse(siteLength);
    for (int length = readersLength; length < siteLength; length++) {
      String site = zone.substring(0, length);
      if (Zones.isWithin(zone, site)) {
        zones.get().groupWithin(site, zone).ifPresent(unasked::add);
      }
    }
  }

  /** It asks as if for a prefix, since a group refuses any request for another's zone. */
  private void askNext(Reply page) {
    Integer group = unasked.poll();
    if (group == null) {
      caller.reply(page);
      return;
    }
    ReadEvents.Builder read =
        request.getReadEvents().toBuilder()
            .setZonePrefix(scope.name())
            .setGroup(group)
            .setLimit(1)
            .clearWaitMs();
    router.accept(
        new ValidRequest(request.toBuilder().clearZone().setReadEvents(read).build(), 0), this);
  }
}
