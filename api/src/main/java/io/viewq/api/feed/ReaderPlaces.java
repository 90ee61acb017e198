package io.viewq.api.feed;

import io.viewq.api.gather.NodeMap;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.state.events.CursorFormat;
import io.viewq.state.events.EventCursor;
import io.viewq.state.events.GroupPlace;
import io.viewq.state.events.Place;
import io.viewq.state.events.Scope;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where the reader of one {@link FeedPage} stands in each group. On its first page it has no place
 * in a group until that has answered.
 */
final class ReaderPlaces {
  private enum Start {
    OLDEST,
    NOW,
    CURSOR
  }

  private final Scope scope;
  private final CursorFormat format;
  private final Start start;
  private final SortedMap<Integer, GroupPlace> places;

  /** The places at which the page began, but past the events that have turned out to be gone. */
  private final SortedMap<Integer, GroupPlace> pastGone;

  /** The groups that the cursor lacked. */
  private final Set<Integer> added = new HashSet<>();

  /** Where a new reader has left the parents of the children in which it has no place yet. */
  private final Map<Integer, Place> inherited = new HashMap<>();

  private int cluster;
  private boolean isFromOtherCluster;
  private boolean isAheadOfMap;

  private ReaderPlaces(Scope scope, CursorFormat format, Start start, EventCursor.InGroups given) {
    this.scope = scope;
    this.format = format;
    this.start = start;
    this.cluster = given.cluster();
    this.places = new TreeMap<>(given.places());
    this.pastGone = new TreeMap<>(given.places());
  }

  /** Returns null if the read's cursor is not one of this feed. */
  static @Nullable ReaderPlaces of(Scope scope, ReadEvents read) {
    CursorFormat format = CursorFormat.of(read);
    if (!read.hasAfter() || read.getAfter().equals(EventCursor.NOW)) {
      Start start = read.hasAfter() ? Start.NOW : Start.OLDEST;
      return new ReaderPlaces(scope, format, start, new EventCursor.InGroups(0, new TreeMap<>()));
    }
    return CursorFormat.parse(scope, read.getAfter()) instanceof EventCursor.InGroups given
        ? new ReaderPlaces(scope, format, Start.CURSOR, given)
        : null;
  }

  boolean hasCursor() {
    return start == Start.CURSOR;
  }

  boolean beginsNow() {
    return start == Start.NOW;
  }

  /**
   * A restore undoes the groups that were made after its backup, and their numbers are given out
   * again. Forgets the places in those, and returns whether the reader had passed events there.
   */
  boolean dropGroupsOfOtherCluster(NodeMap map) {
    int present = map.clusterMark();
    isFromOtherCluster = present != 0 && cluster != 0 && cluster != present;
    cluster = present == 0 ? cluster : present;
    boolean hadPassedEvents = false;
    for (int group : isFromOtherCluster ? groups() : List.<Integer>of()) {
      // After several restores, even a group of the backup may have another split behind it.
      update(group, it -> it.place().isInherited() ? it.withPlace(Place.ORIGIN) : it);
      update(group, it -> it.withBegun(it.isBegun() && it.place().isBegun()));
      // The zones are back in such a group, or may have been until this cluster's split.
      boolean isNeededAgain =
          map.isFirstGroup(group)
              && isPassedOver(group)
              && (map.presentGroupsWithPrefix(scope.asPrefix()).contains(group)
                  || !map.childrenOf(group).stream().allMatch(map::isFirstGroup));
      if (isNeededAgain || !map.isFirstGroup(group)) {
        hadPassedEvents |= isNeededAgain || hasPassedEvents(group);
        forget(group);
      }
    }
    return hadPassedEvents;
  }

  void forget(int group) {
    places.remove(group);
    pastGone.remove(group);
  }

  boolean isFromOtherCluster() {
    return isFromOtherCluster;
  }

  /** A group that the cursor lacks has been made since, so all its events are to come. */
  void include(int group) {
    if (hasCursor() && !has(group)) {
      added.add(group);
      placeAtOrigin(group);
    }
  }

  void placeAtOrigin(int group) {
    fix(group, GroupPlace.unbegunAt(Place.ORIGIN));
  }

  /** Takes the first answer of a group in which the reader has no place. */
  void placeBy(int group, EventPage answer) {
    String cursor = beginsNow() ? answer.getNext() : answer.getStart();
    // A replica of release 0.4.0 gives no start once it has passed many events of other zones.
    Place asked = inherited.getOrDefault(group, Place.ORIGIN);
    fix(group, GroupPlace.unbegunAt(cursor.isEmpty() ? asked : placeIn(cursor)));
  }

  void passOver(int group) {
    fix(group, GroupPlace.unbegunAt(Place.OF_LOST_GROUP).withBegun(true));
  }

  boolean isNew(int group) {
    return added.contains(group);
  }

  boolean hasNewGroups() {
    return !added.isEmpty();
  }

  /** See {@link Place#isInRecoveredEraBelow}. */
  boolean hasAnyInRecoveredEraBelow(long era) {
    return places.values().stream().anyMatch(it -> it.place().isInRecoveredEraBelow(era));
  }

  void compareWith(NodeMap map) {
    isAheadOfMap = !places.keySet().stream().allMatch(map::hasGroup);
  }

  /** Whether the cursor named a group that the node's map lacked. */
  boolean isAheadOfMap() {
    return isAheadOfMap;
  }

  List<Integer> groups() {
    return List.copyOf(places.keySet());
  }

  boolean has(int group) {
    return places.containsKey(group);
  }

  /** Returns what holds for a group without events if the reader has no place there. */
  GroupPlace in(int group) {
    return places.getOrDefault(group, GroupPlace.unbegunAt(Place.ORIGIN));
  }

  /** Changes what holds whether the page ends with events or with an expiry. */
  void update(int group, UnaryOperator<GroupPlace> change) {
    places.computeIfPresent(group, (_, it) -> change.apply(it));
    pastGone.computeIfPresent(group, (_, it) -> change.apply(it));
  }

  boolean isPassedOver(int group) {
    return in(group).isPassedOver();
  }

  boolean hasPassedEvents(int group) {
    return in(group).isBegun() && in(group).place().hasEra();
  }

  /** Returns the read of the group's next events. */
  ReadEvents.Builder readOf(int group) {
    ReadEvents.Builder read =
        scope
            .asPrefix()
            .setIn(ReadEvents.newBuilder())
            .setGroup(group)
            .setProtobufCursors(format == CursorFormat.PROTOBUF);
    Place place = has(group) ? in(group).place() : inherited.get(group);
    if (place != null) {
      return read.setAfter(format.format(scope, new EventCursor.InGroup(place)));
    }
    return beginsNow() ? read.setAfter(EventCursor.NOW) : read;
  }

  /** Takes a cursor from the group's answer. */
  void moveTo(int group, String cursor) {
    update(group, it -> it.withConfirmed(true));
    Place given = placeIn(cursor);
    Place place = given.equals(Place.ORIGIN) ? Place.BEGUN_EMPTY : given;
    places.put(group, in(group).withPlace(place).withBegun(true));
  }

  /** Later pages then ask the group in their first round, even if this one has no room for it. */
  void begin(int group) {
    places.computeIfPresent(group, (_, it) -> it.withBegun(true));
  }

  /**
   * Takes the parent's cursor for a child that the reader begins, which may be empty. A reader that
   * has a place in the child is owed none of its earlier events, and goes on from that place.
   */
  void inherit(int group, String cursor) {
    if (cursor.isEmpty() || !in(group).place().equals(Place.ORIGIN)) {
      return;
    } else if (has(group)) {
      places.put(group, in(group).withPlace(placeIn(cursor)));
    } else if (!beginsNow()) {
      inherited.put(group, placeIn(cursor));
    }
  }

  /** Takes the cursor with which the group has said that events are gone. */
  void noteGone(int group, String cursor) {
    Place place = placeIn(cursor);
    pastGone.put(group, in(group).withPlace(place).withBegun(place.isBegun()).withConfirmed(true));
  }

  /** Takes a group that does not exist. */
  void noteUndone(int group) {
    pastGone.remove(group);
  }

  String next() {
    return format(places);
  }

  /** The events that have been gathered then come again. */
  String nextAfterExpiry() {
    return format(pastGone);
  }

  void clear() {
    places.clear();
    pastGone.clear();
    inherited.clear();
  }

  private void fix(int group, GroupPlace first) {
    places.put(group, first);
    pastGone.put(group, first);
  }

  private String format(SortedMap<Integer, GroupPlace> byGroup) {
    SortedMap<Integer, GroupPlace> all = new TreeMap<>(byGroup);
    if (isAheadOfMap) {
      // It means the same without those, and a newer map does not take them for former owners.
      all.entrySet()
          .removeIf(it -> isNew(it.getKey()) && it.getValue().place().equals(Place.ORIGIN));
    }
    return format.format(scope, new EventCursor.InGroups(cluster, all));
  }

  private Place placeIn(String cursorOfGroup) {
    return Objects.requireNonNull(CursorFormat.parseOne(scope, cursorOfGroup)).place();
  }
}
