package io.viewq.state.events;

import com.google.protobuf.ByteString;
import io.viewq.group.Invariant;
import io.viewq.protocol.Limits;
import io.viewq.protocol.WireWriter;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.History;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.state.zones.SplitCounters;
import io.viewq.state.zones.SplitHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a task's history, or one page of a feed. The work of each is bounded. */
public record EventReads(EventLog log, LargeResults largeResults) {
  /** A page ends after this many blocks, which take a few milliseconds, whatever it has found. */
  static final int BLOCKS_PER_PAGE = 128;

  /** The event that takes a page to this size is its last. */
  static final int PAGE_BYTES = 1 << 20;

  /** Takes the number of a task's last event, or 0. */
  public History history(long last) {
    List<Event> events = new ArrayList<>();
    for (long number = last; number >= log.first() && events.size() < Limits.HISTORY_EVENTS; ) {
      BlockReader block = log.blockOf(number);
      while (block.number() < number) {
        Invariant.check(block.next(), "a task's event is not in its block");
      }

      events.add(block.message(largeResults));
      number = block.previous();
    }
    return History.newBuilder().addAllEvents(events.reversed()).build();
  }

  /**
   * Answers with this group's events after the request's cursor, which is of this group alone. Both
   * sides of a split have the events before it. A zone's feed gets those from the zone's owner, and
   * that of a prefix from the parent, but for any that a recovery has taken from the parent.
   */
  public Reply.Builder page(Scope scope, ReadEvents request, SplitHistory splits) {
    Place place = placeOf(scope, request, splits);
    if (place == null) {
      // A node asks a zone's former owner about the zone's own cursor in this way.
      return scope.isPrefix()
          ? page(new Scope(scope.name(), /* isPrefix= */ false), request, splits)
          : Reply.newBuilder().setFailure(EventRefusals.BAD_CURSOR);
    }
    if (!scope.isPrefix() && splits.zones().keptByOthers().contains(scope.name())) {
      // This group is asked as a former owner, but the zone has passed its site by.
      return Reply.newBuilder().setEvents(EventPage.newBuilder().setNext(request.getAfter()));
    }
    CursorFormat format = CursorFormat.of(request);
    if (place.isInherited() && scope.isPrefix() && !splits.lineage().ancestors().isEmpty()) {
      return pageAfterParent(scope, request, splits, place.plain());
    } else if (place.isInherited()) {
      place = Place.ORIGIN;
    }
    long unread =
        place.equals(Place.OLDEST) ? log.first() : log.stretches().firstUnread(place, log.end());
    long firstOwn = scope.isPrefix() ? splits.lineage().firstOwnEvent() : 0;
    boolean isUndone = unread < place.next();
    if (place.isBegun() && (isUndone ? unread <= firstOwn : unread < firstOwn)) {
      // The place may be in an earlier child with this number, which a restore has undone. The
      // reader has then yet to pass this one's split in the parent.
      return Reply.newBuilder()
          .setFailure(
              EventRefusals.LOST.toBuilder()
                  .setNext(format.format(scope, new EventCursor.InGroup(Place.ORIGIN))));
    }
    boolean isLost = isUndone || (scope.isPrefix() && isUnawareOfLoss(place, splits));
    unread = Math.max(unread, firstOwn);
    if (isLost || unread < log.first()) {
      Failure.Builder failure =
          isLost ? EventRefusals.LOST.toBuilder() : EventRefusals.DROPPED.toBuilder();
      return Reply.newBuilder()
          .setFailure(
              failure.setNext(cursorAt(format, scope, splits, Math.max(unread, log.first()))));
    }
    EventPage.Builder page = EventPage.newBuilder();
    if (scope.isPrefix() && place.equals(Place.OLDEST)) {
      // The child may have events from before the split that its parent has lost. A reader without
      // a place of its own is given those once it has passed the split.
      page.setStart(
          log.first() < firstOwn && format == CursorFormat.PROTOBUF
              ? format.format(scope, new EventCursor.InGroup(Place.ORIGIN))
              : cursorAt(format, scope, splits, unread));
      if (log.first() > Math.max(firstOwn, EventLog.FIRST) || splits.childrenBeforeLoss() > 0) {
        page.setDroppedAgoMs(0); // A node of 0.4.0 then gives 410, unless the reader is new.
      }
    }
    return filled(page, scope, request, splits, unread);
  }

  /**
   * Goes on from where the reader has left the parent. That is the split, unless one side has been
   * recovered to before it. The reader may then have had events that are undone here, and is owed
   * those that only this side has.
   */
  private Reply.Builder pageAfterParent(
      Scope scope, ReadEvents request, SplitHistory splits, Place inParent) {
    SplitCounters lineage = splits.lineage();
    long shared =
        Math.min(log.stretches().firstUnread(inParent, log.end()), lineage.firstOwnEvent());
    long unread = Math.max(shared, lineage.firstEventOfParent());
    boolean isUndone = shared < inParent.next();
    if (!isUndone && unread >= log.first()) {
      return filled(EventPage.newBuilder(), scope, request, splits, unread);
    }
    long next = Math.max(unread, log.first());
    CursorFormat format = CursorFormat.of(request);
    // With a cursor at the origin, the reader would pass the split again.
    String cursor =
        next == EventLog.FIRST
            ? format.format(scope, new EventCursor.InGroup(Place.ORIGIN.inherited()))
            : cursorAt(format, scope, splits, next);
    Failure failure = isUndone ? EventRefusals.LOST : EventRefusals.DROPPED;
    return Reply.newBuilder().setFailure(failure.toBuilder().setNext(cursor));
  }

  private Reply.Builder filled(
      EventPage.Builder page, Scope scope, ReadEvents request, SplitHistory splits, long unread) {
    CursorFormat format = CursorFormat.of(request);
    long next =
        fill(
            page,
            scope,
            splits,
            unread,
            request.hasLimit() ? request.getLimit() : Limits.DEFAULT_EVENTS_PER_PAGE);
    if (scope.isPrefix()) {
      page.setChildren(splits.childrenBefore(next));
    }
    if (request.getWantsSplitCursors() && format == CursorFormat.PROTOBUF) {
      addSplitCursors(page, scope, splits);
    }
    return Reply.newBuilder()
        .setEvents(page.setNext(cursorAt(format, scope, splits, next)).setMore(next < log.end()));
  }

  private void addSplitCursors(EventPage.Builder page, Scope scope, SplitHistory splits) {
    for (int child = 0; child < page.getChildren(); child++) {
      int known = child - splits.childrenBeforeLoss();
      if (known < 0) {
        page.addSplitCursors("");
      } else {
        long split = splits.lineage().children().get(known).eventsEnd();
        Place place = log.stretches().placeBefore(split).inherited();
        page.addSplitCursors(CursorFormat.PROTOBUF.format(scope, new EventCursor.InGroup(place)));
      }
    }
  }

  /**
   * A group that was started empty concerns even a reader that had passed none of its events. In an
   * empty child, tasks are gone that the reader saw in the parent. An empty parent has lost the
   * events of tasks that its children still have.
   */
  private static boolean isUnawareOfLoss(Place place, SplitHistory splits) {
    if (splits.childrenBeforeLoss() > 0) {
      return place.next() == EventLog.FIRST && !place.equals(originIn(splits));
    }
    return place.equals(Place.ORIGIN) && splits.hasLostInheritance();
  }

  /** Returns the place before all events, for a reader that knows what the group has lost. */
  private static Place originIn(SplitHistory splits) {
    if (splits.childrenBeforeLoss() > 0) {
      return Place.emptiedAfter(splits.childrenBeforeLoss());
    }
    return splits.hasLostInheritance() ? Place.BEGUN_EMPTY : Place.ORIGIN;
  }

  private @Nullable Place placeOf(Scope scope, ReadEvents request, SplitHistory splits) {
    if (!request.hasAfter()) {
      return Place.OLDEST;
    }
    if (request.getAfter().equals(EventCursor.NOW)) {
      return log.stretches().placeBefore(log.end());
    }
    EventCursor.InGroup cursor = CursorFormat.parseOne(scope, request.getAfter());
    if (cursor == null) {
      return null;
    }
    String site = siteIn(scope, splits);
    if (cursor.site().equals(site)) {
      return cursor.place();
    }
    // A zone passes only inwards, from one site to a new one within it.
    return Zones.isWithin(site, cursor.site()) ? Place.ORIGIN : Place.OF_LOST_GROUP;
  }

  /** Returns the number of the first event that it has not looked at, or else the log's end. */
  private long fill(
      EventPage.Builder page, Scope scope, SplitHistory splits, long from, int limit) {
    Predicate<String> zones = scope.zones();
    WireWriter scratch = new WireWriter();
    long firstRecovered = log.stretches().firstAfterRecovery();
    int bytes = 0;
    long next = from;
    for (int blocks = 0; next < log.end() && blocks < BLOCKS_PER_PAGE; blocks++) {
      for (BlockReader block = log.blockOf(next); block.next(); ) {
        if (block.number() < from
            || !zones.test(block.zone())
            || splits.wasSplitOff(block.zone(), block.number())
            || (block.number() >= firstRecovered && splits.wasGivenBack(block.zone()))) {
          continue;
        } else if (page.getEncodedEventsCount() == limit || bytes >= PAGE_BYTES) {
          return block.number();
        }
        ByteString event = block.encode(largeResults, scratch);
        page.addEncodedEvents(event);
        bytes += event.size();
      }
      next = Math.min(log.end(), (next / Block.SLOTS + 1) * Block.SLOTS);
    }
    return next;
  }

  private String cursorAt(CursorFormat format, Scope scope, SplitHistory splits, long number) {
    Place place = log.stretches().placeBefore(number);
    Place known;
    if (scope.isPrefix() && number < splits.lineage().firstOwnEvent()) {
      known = place.inherited();
    } else {
      known = place.equals(Place.ORIGIN) ? originIn(splits) : place;
    }
    return format.format(scope, new EventCursor.InGroup(siteIn(scope, splits), known));
  }

  /** The cursor of a prefix names its groups instead. */
  private static String siteIn(Scope scope, SplitHistory splits) {
    return scope.isPrefix() ? "" : splits.zones().site();
  }
}
