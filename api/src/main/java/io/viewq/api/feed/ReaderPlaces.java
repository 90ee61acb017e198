package io.viewq.api.feed;

import io.viewq.api.feed.ReaderAge.Beginning;
import io.viewq.api.gather.NodeMap;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.state.events.EventCursor;
import io.viewq.state.events.Place;
import io.viewq.state.events.Scope;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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

  // A cursor says more things, as its places in groups that no cluster has. Release 0.3.0
  // passes those on unread.

  /** While it has {@link Place#OLDEST}: the wall time at which the reader began. */
  private static final int BEGAN_AT = 60_000;

  /** While {@link #unjudged} has any groups: an index of {@link #DOUBTS}. */
  private static final int DOUBT = 60_001;

  /** The {@link NodeMap#clusterMark} of the cluster whose groups it names. */
  private static final int CLUSTER = 60_002;

  // With BEGAN_AT: a group's number plus one, and the time by its clock.
  private static final int BEGAN_BY_GROUP = 60_003;
  private static final int BEGAN_AT_GROUP_TIME = 60_004;

  /** The first of those that hold {@link #finished}, as a word of bits each. */
  private static final int FINISHED = 60_005;

  private static final List<Doubt> DOUBTS =
      List.of(Doubt.NONE, Doubt.UNDONE, Doubt.UNDONE_OR_DROPPED);

  private record LateStart(EventPage part, long wallMillis) {}

  private final Scope scope;

  /** With {@code after=now}, a group has none until it has answered. */
  private final SortedMap<Integer, Place> places;

  /** The places at which the page began, but past the events that have turned out to be gone. */
  private final SortedMap<Integer, Place> pastGone;

  /** The place in a group that the cursor lacks. */
  private final @Nullable Place initial;

  private final ReaderAge age;

  /** The first answers of the groups that have dropped events, and missed the first page. */
  private final Map<Integer, LateStart> lateStarts = new HashMap<>();

  /** The groups that have yet to judge the reader's place, since there is a doubt. */
  private final Set<Integer> unjudged = new HashSet<>();

  /** The groups that the reader's zones have left, and in which it has had all their events. */
  private final BitSet finished;

  /** The groups that the cursor lacked. */
  private final BitSet added = new BitSet();

  private Doubt doubt;
  private long cluster;
  private boolean isAheadOfMap;

  private ReaderPlaces(
      Scope scope, SortedMap<Integer, Place> given, @Nullable Place initial, ReaderAge age) {
    this.scope = scope;
    this.doubt = DOUBTS.get(Math.clamp(takeNote(given, DOUBT), 0, DOUBTS.size() - 1));
    this.cluster = takeNote(given, CLUSTER);
    long[] words = new long[given.tailMap(FINISHED).size()];
    Arrays.setAll(words, word -> takeNote(given, FINISHED + word));
    this.finished = BitSet.valueOf(words);
    this.places = given;
    this.pastGone = new TreeMap<>(given);
    this.initial = initial;
    this.age = age;
  }

  /** Returns null if the read's cursor is not one of this feed. */
  static @Nullable ReaderPlaces of(Scope scope, ReadEvents read, long wallMillis) {
    if (!read.hasAfter() || read.getAfter().equals(EventCursor.NOW)) {
      return new ReaderPlaces(
          scope,
          new TreeMap<>(),
          read.hasAfter() ? null : Place.OLDEST,
          new ReaderAge(Beginning.at(wallMillis), wallMillis));
    }
    SortedMap<Integer, Place> given = EventCursor.parse(scope, read.getAfter());
    if (given == null) {
      return null;
    }

    Beginning began =
        new Beginning(
            takeNote(given, BEGAN_AT),
            (int) takeNote(given, BEGAN_BY_GROUP) - 1,
            takeNote(given, BEGAN_AT_GROUP_TIME));
    // A group that the cursor lacks has been made since, so all its events are to come.
    return new ReaderPlaces(scope, given, Place.ORIGIN, new ReaderAge(began, wallMillis));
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
      finished.clear();
      // After several restores, even a group of the backup may have another split behind it.
      places.replaceAll((_, place) -> beforeSplit(place));
      pastGone.replaceAll((_, place) -> beforeSplit(place));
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
    if (initial != null && !has(group)) {
      added.set(group);
      putIfAbsent(group, initial);
    }
  }

  void putIfAbsent(int group, Place place) {
    places.putIfAbsent(group, place);
    pastGone.putIfAbsent(group, place);
  }

  boolean isNew(int group) {
    return added.get(group);
  }

  void compareWith(NodeMap map) {
    isAheadOfMap = !places.keySet().stream().allMatch(map::hasGroup);
  }

  /** Whether the cursor named a group that the node's map lacked. */
  boolean isAheadOfMap() {
    return isAheadOfMap;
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

  void setFinished(int group, boolean isFinished) {
    finished.set(group, isFinished);
  }

  boolean isFinished(int group) {
    return finished.get(group);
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
    return place == null ? EventCursor.NOW : EventCursor.format(scope, beforeSplit(place));
  }

  /** Undoes {@link #passSplitOf}. */
  private static Place beforeSplit(Place place) {
    if (place.equals(Place.OLDEST_PAST_SPLIT)) {
      return Place.OLDEST;
    }
    return place.equals(Place.PAST_SPLIT) ? Place.ORIGIN : place;
  }

  /** Whether a group's first answer begins behind events that it had when the reader began. */
  boolean missesEventsIn(int group, EventPage part, long wallMillis) {
    if (part.hasClockMs()) {
      age.noteClock(group, part.getClockMs(), wallMillis);
    }
    if (!part.hasDroppedAgoMs() || Place.OLDEST.equals(initial)) {
      return false;
    } else if (part.getDroppedAgoMs() <= age.millisAt(wallMillis)) {
      return true;
    }
    lateStarts.put(group, new LateStart(part.toBuilder().clearEvents().build(), wallMillis));
    return false;
  }

  /** Returns the answers that may do so, as only the end of the page shows. */
  Map<Integer, EventPage> partsThatMissEvents() {
    Map<Integer, EventPage> parts = new HashMap<>();
    lateStarts.forEach(
        (group, late) -> {
          if (age.isUnknown() || late.part().getDroppedAgoMs() <= age.millisAt(late.wallMillis())) {
            parts.put(group, late.part());
          }
        });
    return parts;
  }

  /** Takes a cursor from the group's answer. */
  void moveTo(int group, String cursor) {
    unjudged.remove(group);
    Place given = placeIn(cursor);
    Place place = given.equals(Place.ORIGIN) ? Place.BEGUN_EMPTY : given;
    places.put(group, place);
    pastGone.putIfAbsent(group, place);
  }

  /** Later pages then ask the child in their first round, even if this one has no room for it. */
  void passSplitOf(int child) {
    places.replace(child, Place.ORIGIN, Place.PAST_SPLIT);
    places.replace(child, Place.OLDEST, Place.OLDEST_PAST_SPLIT);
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
    return format(places, age.beginning());
  }

  /** The reader begins afresh, and the events that have been gathered come again. */
  String nextAfterExpiry() {
    return format(pastGone, age.present());
  }

  void clear() {
    places.clear();
    pastGone.clear();
  }

  private String format(SortedMap<Integer, Place> byGroup, Beginning began) {
    SortedMap<Integer, Place> all = new TreeMap<>(byGroup);
    if (isAheadOfMap) {
      // It means the same without those, and a newer map does not take them for former owners.
      all.keySet().removeIf(group -> isNew(group) && Place.ORIGIN.equals(byGroup.get(group)));
    }
    if (all.containsValue(Place.OLDEST) || all.containsValue(Place.OLDEST_PAST_SPLIT)) {
      all.put(BEGAN_AT, noteOf(began.wallMillis()));
      all.put(BEGAN_BY_GROUP, noteOf(began.group() + 1L));
      all.put(BEGAN_AT_GROUP_TIME, noteOf(began.groupMillis()));
    }
    if (!unjudged.isEmpty()) {
      all.put(DOUBT, noteOf(DOUBTS.indexOf(doubt)));
    }
    all.put(CLUSTER, noteOf(cluster));
    long[] words = finished.toLongArray();
    for (int word = 0; word < words.length; word++) {
      all.put(FINISHED + word, noteOf(words[word]));
    }
    return EventCursor.format(scope, all);
  }

  private Place placeIn(String cursorOfGroup) {
    return Objects.requireNonNull(EventCursor.parseOne(scope, cursorOfGroup));
  }
}
