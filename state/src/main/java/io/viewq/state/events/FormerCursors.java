package io.viewq.state.events;

import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The bytes of {@link CursorFormat#FORMER}. They are only a list of places by number, so all else
 * is disguised as one. No other class knows of that.
 *
 * <p>Readers store cursors, so {@link #decode} stays for ever. {@link #encode} goes with level 2.
 */
final class FormerCursors {
  /** The number of a read of one group is this plus the length of its site's name. */
  private static final int ONE_GROUP = -1;

  // Numbers that no group has. The marks of their places hold other values. Those in between held
  // the time at which the reader began, which is not believed.
  static final int FIRST_VALUE = 60_000;
  private static final int UNCONFIRMED = 60_001;
  private static final int CLUSTER = 60_002;
  private static final int FIRST_WORD_OF_FINISHED = 60_005;

  // The values of UNCONFIRMED.
  private static final int ONLY_FINISHED_GROUPS = 1;
  private static final int ANY_GROUPS = 2;

  /** {@link Place#ORIGIN} in a child whose split the reader has passed. */
  private static final Place ORIGIN_PAST_SPLIT = valueOf(2);

  /** The same for {@link Place#OLDEST}. */
  private static final Place OLDEST_PAST_SPLIT = valueOf(3);

  private FormerCursors() {}

  static byte[] encode(EventCursor cursor, int mostEarlier) {
    return write(
        switch (cursor) {
          case EventCursor.InGroup one ->
              new TreeMap<>(Map.of(ONE_GROUP + one.site().length(), one.place()));
          case EventCursor.InGroups many -> listOf(many);
        },
        mostEarlier);
  }

  /** Throws {@link IllegalArgumentException} if no release can have made the bytes. */
  static EventCursor decode(Scope scope, byte[] bytes) {
    SortedMap<Integer, Place> list = read(new RowReader(bytes));
    if (scope.isPrefix() && !list.containsKey(ONE_GROUP)) {
      return groupsIn(list);
    }
    if (list.size() != 1 || list.firstKey() - ONE_GROUP > scope.name().length()) {
      throw new IllegalArgumentException("not a cursor of one group");
    }
    String site = scope.name().substring(0, list.firstKey() - ONE_GROUP);
    return new EventCursor.InGroup(site, list.firstEntry().getValue());
  }

  /**
   * It cannot give a place in a group that is not begun. From its origin instead, the reader gets
   * the same events, or a needless 410 if the group had dropped some before the reader began.
   */
  private static SortedMap<Integer, Place> listOf(EventCursor.InGroups cursor) {
    SortedMap<Integer, Place> list = new TreeMap<>();
    BitSet finished = new BitSet();
    int unconfirmed = 0;
    for (Map.Entry<Integer, GroupPlace> entry : cursor.places().entrySet()) {
      GroupPlace it = entry.getValue();
      Place begun = it.place().equals(Place.ORIGIN) ? ORIGIN_PAST_SPLIT : it.place();
      list.put(entry.getKey(), it.isBegun() ? begun : Place.ORIGIN);
      finished.set(entry.getKey(), it.isFinished());
      if (!it.isConfirmed()) {
        unconfirmed = Math.max(unconfirmed, it.isDoneWith() ? ONLY_FINISHED_GROUPS : ANY_GROUPS);
      }
    }
    if (unconfirmed != 0) {
      list.put(UNCONFIRMED, valueOf(unconfirmed));
    }
    list.put(CLUSTER, valueOf(cursor.cluster()));
    long[] words = finished.toLongArray();
    for (int word = 0; word < words.length; word++) {
      list.put(FIRST_WORD_OF_FINISHED + word, valueOf(words[word]));
    }
    return list;
  }

  /**
   * {@link Place#OLDEST} was left where a group had missed the reader's first page. Which events it
   * had then is not known, so the reader is owed all, and gets 410 if any are gone.
   */
  private static EventCursor groupsIn(SortedMap<Integer, Place> list) {
    long[] words = new long[list.tailMap(FIRST_WORD_OF_FINISHED).size()];
    Arrays.setAll(words, word -> valueIn(list, FIRST_WORD_OF_FINISHED + word));
    BitSet finished = BitSet.valueOf(words);
    long unconfirmed = valueIn(list, UNCONFIRMED);
    SortedMap<Integer, GroupPlace> places = new TreeMap<>();
    list.headMap(FIRST_VALUE)
        .forEach(
            (group, given) -> {
              boolean isPastSplit =
                  given.equals(ORIGIN_PAST_SPLIT) || given.equals(OLDEST_PAST_SPLIT);
              Place place = isPastSplit || !given.isBegun() ? Place.ORIGIN : given;
              GroupPlace it = new GroupPlace(place, given.isBegun(), finished.get(group), true);
              long least = it.isDoneWith() ? ONLY_FINISHED_GROUPS : ANY_GROUPS;
              places.put(group, it.withConfirmed(unconfirmed < least));
            });
    return new EventCursor.InGroups((int) valueIn(list, CLUSTER), places);
  }

  private static Place valueOf(long value) {
    return new Place(value, EventLog.FIRST, EventLog.FIRST);
  }

  private static long valueIn(SortedMap<Integer, Place> list, int number) {
    return list.getOrDefault(number, Place.ORIGIN).mark();
  }

  /**
   * Earlier eras repeat their group. Most groups' first eras have one mark, so such an era is
   * written only where that changes. {@link Place#ORIGIN} in its stead says that eras are left out.
   */
  private static byte[] write(SortedMap<Integer, Place> places, int mostEarlier) {
    RowWriter out = new RowWriter();
    int group = ONE_GROUP;
    long mark = 0;
    long firstMark = 0;
    for (Map.Entry<Integer, Place> entry : places.entrySet()) {
      List<Place> written = new ArrayList<>(entry.getValue().withEarlier(mostEarlier));
      if (entry.getValue().start() > EventLog.FIRST) {
        Place first =
            written.getFirst().start() == EventLog.FIRST ? written.removeFirst() : Place.ORIGIN;
        if (first.mark() != firstMark) {
          written.addFirst(first);
          firstMark = first.mark();
        }
      }
      for (Place place : written) {
        out.unsigned((long) entry.getKey() - group).signed(place.mark() - mark);
        out.signed(place.start() - EventLog.FIRST).unsigned(place.next() - place.start());
        group = entry.getKey();
        mark = place.mark();
      }
    }
    return out.finish();
  }

  private static SortedMap<Integer, Place> read(RowReader in) {
    SortedMap<Integer, Place> places = new TreeMap<>();
    int group = ONE_GROUP;
    long firstMark = 0;
    for (long mark = 0; in.hasMore(); ) {
      group += in.upTo(Character.MAX_VALUE);
      mark += in.signed();
      long start = EventLog.FIRST + in.signed();
      Place before = places.get(group);
      if (start > EventLog.FIRST && (before == null || before.start() == EventLog.FIRST)) {
        firstMark = before == null ? firstMark : before.mark();
        before = firstMark == 0 ? null : new Place(firstMark, EventLog.FIRST, start);
      }
      Place place = new Place(mark, start, start + in.unsigned(), before);
      boolean isInOrder = start >= EventLog.FIRST && place.next() >= start;
      if (group < ONE_GROUP
          || place.withEarlier(Place.MOST_BEFORE).getFirst().before() != null
          || !(isInOrder || place.equals(Place.OLDEST))) {
        throw new IllegalArgumentException("not a place");
      }
      places.put(group, place);
    }
    return places;
  }
}
