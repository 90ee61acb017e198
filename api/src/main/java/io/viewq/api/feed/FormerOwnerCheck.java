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
import io.viewq.state.events.CursorFormat;
import io.viewq.state.events.EventCursor;
import io.viewq.state.events.EventRefusals;
import io.viewq.state.events.Place;
import io.viewq.state.events.Scope;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the first page that a zone's reader gets from a new site. A zone passes to a site only
 * once its events have been dropped, and only its former owner knows whether the reader had them. A
 * site that is adopted takes its zones back whatever a second owner has done with them.
 */
public final class FormerOwnerCheck implements ForwardingCaller {
  private final Request request;
  private final Scope scope;
  private final Caller caller;
  private final Supplier<ZoneTable> zones;
  private final IntToLongFunction eraAboveSecondOwnersOf;
  private final BiConsumer<ValidRequest, Caller> router;
  private final Queue<Integer> unasked = new ArrayDeque<>(0);
  private @Nullable Reply held;
  private String site = "";

  public FormerOwnerCheck(
      Request request,
      Caller caller,
      Supplier<ZoneTable> zones,
      IntToLongFunction eraAboveSecondOwnersOf,
      BiConsumer<ValidRequest, Caller> router) {
    this.request = request;
    this.scope = Scope.of(request);
    this.caller = caller;
    this.zones = zones;
    this.eraAboveSecondOwnersOf = eraAboveSecondOwnersOf;
    this.router = router;
  }

  /** Takes the present owner's answer, and then each former one's. */
  @Override
  public void reply(Reply reply) {
    Failure failure = reply.getFailure();
    if (held == null) {
      held = reply;
      findFormerOwners(reply);
    } else if (failure.getCode() == ErrorCode.EVENTS_EXPIRED) {
      refuse(failure);
    } else if (reply.hasEvents()) {
      askNext(held);
    } else {
      caller.reply(reply);
    }
  }

  @Override
  public Caller caller() {
    return caller;
  }

  private void findFormerOwners(Reply page) {
    EventCursor.InGroup readers = CursorFormat.parseOne(scope, request.getReadEvents().getAfter());
    EventCursor.InGroup present = CursorFormat.parseOne(scope, page.getEvents().getNext());
    if (readers == null || present == null || present.site().equals(readers.site())) {
      caller.reply(page);
      return;
    }
    site = present.site();
    ZoneTable table = zones.get();
    List<String> sites = Stream.concat(Stream.of(""), table.sites().keySet().stream()).toList();
    if (sites.contains(site) && !sites.contains(readers.site())) {
      refuse(EventRefusals.LOST); // A restore has undone the reader's site.
      return;
    } else if (readers
        .place()
        .isInRecoveredEraBelow(eraAboveSecondOwnersOf.applyAsLong(table.groupOf(scope.name())))) {
      refuse(EventRefusals.LOST);
      return;
    }
    sites.stream()
        .filter(it -> Zones.isWithin(it, readers.site()) && Zones.isWithin(site, it))
        .filter(it -> !it.equals(site))
        .forEach(it -> table.groupWithin(it, scope.name()).ifPresent(unasked::add));
    askNext(page);
  }

  private void refuse(Failure gone) {
    EventCursor origin = new EventCursor.InGroup(site, Place.ORIGIN);
    String next = CursorFormat.of(request.getReadEvents()).format(scope, origin);
    caller.reply(Reply.newBuilder().setFailure(gone.toBuilder().setNext(next)).build());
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
        ValidRequest.ofNode(request.toBuilder().clearZone().setReadEvents(read).build()), this);
  }
}
