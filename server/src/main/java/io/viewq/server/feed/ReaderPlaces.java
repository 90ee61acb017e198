package io.viewq.server.feed;

import io.viewq.dispatch.events.EventCursor;
import io.viewq.dispatch.events.Place;
import io.viewq.dispatch.events.Scope;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.server.gather.NodeMap;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where the reader of one {@link FeedPage} stands in each group. */
final class ReaderPlaces {
  /** What may have become of the reader's places in groups that it no longer needs. */
  enum Doubt {
    NONE,
    /** A restore may have undone events that it has passed. */
    UNDONE,
    /** A new site has taken its zones, whose last events it may also have missed. */
    UNDONE_OR_DROPPED
  }

  // A cursor says three more things, as its places in groups that no cluster has. Release 0.3.0
  // passes those on unread.

  /** While it has {@link Place#OLDEST}: the wall time at which the reader began. */
  private static final int BEGAN_AT = 60_000;

  /** While {@link #unjudged} has any groups: an index of {@link #DOUBTS}. */
  private static final int DOUBT = 60_001;

  /** The {@link NodeMap#clusterMark} of the cluster whose groups it names. */
  private static final int CLUSTER = 60_002;

  private static final List<Doubt> DOUBTS =
      List.of(Doubt.NONE, Doubt.UNDONE, Doubt.UNDONE_OR_DROPPED);

  private final Scope scope;

  /** With {@code after=now}, a group has none until it has answered. */
  private final SortedMap<Integer, Place> places;

  /** The places at which the page began, but past the events that have turned out to be gone. */
  private final SortedMap<Integer, Place> pastGone;

  /** The place in a group that the cursor lacks. */
  private final @Nullable Place initial;

  private final long beganWallMillis;

  /** The groups that have yet to judge the reader's place, since there is a doubt. */
  private final Set<Integer> unjudged = new HashSet<>();

  private Doubt doubt;
  private long cluster;

  private ReaderPlaces(
      Scope scope, SortedMap<Integer, Place> given, @Nullable Place initial, long beganWallMillis) {
    this.scope = scope;
    this.doubt = DOUBTS.get(Math.clamp(takeNote(given, DOUBT), 0, DOUBTS.size() - 1));
    this.cluster = takeNote(given, CLUSTER);
    this.places = given;
    this.pastGone = new TreeMap<>(given);
    this.initial = initial;
    this.beganWallMillis = beganWallMillis;
  }

  /** Returns null if the read's cursor is not one of this feed. */
  static @Nullable ReaderPlaces of(Scope scope, ReadEvents read, long wallMillis) {
    if (!read.hasAfter() || read.getAfter().equals(EventCursor.NOW)) {
      return new ReaderPlaces(
          scope, new TreeMap<>(), read.hasAfter() ? null : Place.OLDEST, wallMillis);
    }
    SortedMap<Integer, Place> given = EventCursor.parse(scope, read.getAfter());
    if (given == null) {
      return null;
    }

    // A group that the cursor lacks has been made since, so all its events are to come.
    return new ReaderPlaces(scope, given, Place.ORIGIN, takeNote(given, BEGAN_AT));
  }

  private static long takeNote(SortedMap<Integer, Place> given, int key) {
    Place note = given.remove(key);
    return note == null ? 0 : note.mark();
  }

  private static Place noteOf(long value) {
    return new Place(value, Place.ORIGIN.start(), Place.ORIGIN.next());
  }

  /**
   * A restore undoes the groups that were made after its backup, and their numbers are given out
   * again. Forgets the places in those, and returns whether the reader had passed events there.
   */
  boolean dropGroupsOfOtherCluster(NodeMap map) {
    int present = map.clusterMark();
    boolean hadPassedEvents = false;
    if (present != 0 && cluster != 0 && cluster != present) {
      raise(Doubt.UNDONE);
      for (int group : List.copyOf(places.keySet())) {
        if (!map.isFirstGroup(group)) {
          hadPassedEvents |= hasPassedEvents(group);
          places.remove(group);
          pastGone.remove(group);
        } else if (isPassedOver(group)
            && !map.childrenOf(group).stream().allMatch(map::isFirstGroup)) {
          // The zones may have been back in it, until this cluster's split.
          hadPassedEvents = true;
          places.remove(group);
          pastGone.remove(group);
        }
      }
    }
    cluster = present == 0 ? cluster : present;
    return hadPassedEvents;
  }

  /** Gives the group its first place, unless the cursor had one. */
  void include(int group) {
    if (initial != null) {
      putIfAbsent(group, initial);
    }
  }

  void putIfAbsent(int group, Place place) {
    places.putIfAbsent(group, place);
    pastGone.putIfAbsent(group, place);
  }

  Doubt doubt() {
    return doubt;
  }

  void raise(Doubt raised) {
    doubt = Collections.max(List.of(doubt, raised));
  }

  /** Keeps the doubt in the cursor until the group has answered. */
  void awaitJudgement(int group) {
    unjudged.add(group);
  }

  Set<Integer> groups() {
    return Collections.unmodifiableSet(places.keySet());
  }

  boolean has(int group) {
    return places.containsKey(group);
  }

  boolean isBegun(int group) {
    return places.getOrDefault(group, Place.ORIGIN).isBegun();
  }

  boolean isPassedOver(int group) {
    return Place.OF_LOST_GROUP.equals(places.get(group));
  }

  boolean hasPassedEvents(int group) {
    return places.getOrDefault(group, Place.ORIGIN).next() > Place.ORIGIN.next()
        && !isPassedOver(group);
  }

  /** Returns the {@code after} with which to ask the group. */
  String cursorFor(int group) {
    Place place = places.get(group);
    return place == null
        ? EventCursor.NOW
        : EventCursor.format(scope, place.equals(Place.PAST_SPLIT) ? Place.ORIGIN : place);
  }

  /** Whether a group's first answer begins behind events that it had when the reader began. */
  boolean missesEventsIn(EventPage part, long wallMillis) {
    boolean isFirstPage = Place.OLDEST.equals(initial);
    return !isFirstPage
        && part.hasDroppedAgoMs()
        && wallMillis - part.getDroppedAgoMs() >= beganWallMillis;
  }

  /** Takes a cursor from the group's answer. */
  void moveTo(int group, String cursor) {
    unjudged.remove(group);
    Place given = placeIn(cursor);
    Place place = given.equals(Place.ORIGIN) ? Place.BEGUN_EMPTY : given;
    places.put(group, place);
    pastGone.putIfAbsent(group, place);
  }

  void passSplitOf(int child) {
    places.put(child, Place.PAST_SPLIT);
  }

  /** Takes the cursor with which the group has said that events are gone. */
  void noteGone(int group, String cursor) {
    unjudged.remove(group);
    pastGone.put(group, placeIn(cursor));
  }

  /** Takes a group that does not exist. */
  void noteUndone(int group) {
    pastGone.remove(group);
  }

  String next() {
    return format(places, beganWallMillis);
  }

  /** The reader begins afresh, and the events that have been gathered come again. */
  String nextAfterExpiry(long wallMillis) {
    return format(pastGone, wallMillis);
  }

  void clear() {
    places.clear();
    pastGone.clear();
  }

  private String format(SortedMap<Integer, Place> byGroup, long beganMillis) {
    SortedMap<Integer, Place> all = new TreeMap<>(byGroup);
    if (all.containsValue(Place.OLDEST)) {
      all.put(BEGAN_AT, noteOf(beganMillis));
    }
    if (!unjudged.isEmpty()) {
      all.put(DOUBT, noteOf(DOUBTS.indexOf(doubt)));
    }
    all.put(CLUSTER, noteOf(cluster));
    return EventCursor.format(scope, all);
  }

  private Place placeIn(String cursorOfGroup) {
    return Objects.requireNonNull(EventCursor.parseOne(scope, cursorOfGroup));
  }
}
