package io.viewq.state.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EventRangesTest {
  private static final Scope ZONE = new Scope("z", /* isPrefix= */ false);
  private static final long MONDAY = 300;
  private static final long TUESDAY = 400;
  private static final Scope ALL = new Scope("", /* isPrefix= */ true);

  @ParameterizedTest
  @EnumSource
  void historiesPartAtTheEarlierBackupWhateverWasRestoredSince(CursorFormat format) {
    EventRanges fromMonday = history(1, MONDAY);
    fromMonday.note(EventRanges.markOf(3, 3), 500);
    EventRanges fromTuesday = history(2, TUESDAY);

    assertThat(fromTuesday.firstUnread(readerAtTheEndOf(format, fromMonday), 600))
        .isEqualTo(MONDAY);
    assertThat(fromMonday.firstUnread(readerAtTheEndOf(format, fromTuesday), 600))
        .isEqualTo(MONDAY);
  }

  @ParameterizedTest
  @EnumSource
  void earlierStretchesMakeNoCursorTooLongForAUrl(CursorFormat format) {
    assertThat(cursorOfManyGroups(format)).hasSizeLessThan(6_100);
  }

  @ParameterizedTest
  @EnumSource
  void aReaderOfHundredsOfGroupsIsToldWhereTheHistoriesPartToo(CursorFormat format) {
    SortedMap<Integer, Place> places = placesIn(cursorOfManyGroups(format));

    assertThat(places.values())
        .hasSize(500)
        .allMatch(place -> history(1, MONDAY).firstUnread(place, 600) == MONDAY);
  }

  @ParameterizedTest
  @EnumSource
  void aReaderWhoseCursorHasNoRoomForItsPastIsNeverSentTooFar(CursorFormat format) {
    EventRanges past = history(2, TUESDAY);
    past.note(EventRanges.markOf(3, 3), 500);
    SortedMap<Integer, Place> all = new TreeMap<>();
    for (int group = 0; group < 500; group++) {
      all.put(group, past.placeBefore(600));
    }

    assertThat(placesIn(cursorOf(format, all)).values())
        .allMatch(place -> history(1, MONDAY).firstUnread(place, 600) <= MONDAY)
        .allMatch(place -> past.firstUnread(place, 600) == 600);
  }

  @ParameterizedTest
  @EnumSource
  void noGroupTakesOnTheFirstStretchOfAnother(CursorFormat format) {
    SortedMap<Integer, Place> all = new TreeMap<>();
    all.put(0, history(1, MONDAY).placeBefore(600));
    all.put(1, new Place(EventRanges.markOf(1, 1), MONDAY, 600));
    all.put(2, history(1, MONDAY).placeBefore(600));
    all.put(3, Place.ORIGIN);
    all.put(4, history(1, TUESDAY).placeBefore(600));

    assertThat(placesIn(cursorOf(format, all))).isEqualTo(all);
  }

  private static String cursorOfManyGroups(CursorFormat format) {
    SortedMap<Integer, Place> all = new TreeMap<>();
    for (int group = 0; group < 500; group++) {
      all.put(group, history(1_800_000_000, TUESDAY).placeBefore(600));
    }
    return cursorOf(format, all);
  }

  private static EventRanges history(long era, long restoredAt) {
    EventRanges stretches = new EventRanges();
    stretches.note(EventRanges.markOf(0, 0), EventLog.FIRST);
    stretches.note(EventRanges.markOf(era, era), restoredAt);
    return stretches;
  }

  private static Place readerAtTheEndOf(CursorFormat format, EventRanges history) {
    return CursorFormat.parseOne(
            ZONE, format.format(ZONE, new EventCursor.InGroup(history.placeBefore(600))))
        .place();
  }

  private static String cursorOf(CursorFormat format, SortedMap<Integer, Place> places) {
    SortedMap<Integer, GroupPlace> all = new TreeMap<>();
    places.forEach((group, it) -> all.put(group, GroupPlace.unbegunAt(it).withBegun(true)));
    return format.format(ALL, new EventCursor.InGroups(1, all));
  }

  private static SortedMap<Integer, Place> placesIn(String cursor) {
    SortedMap<Integer, Place> places = new TreeMap<>();
    ((EventCursor.InGroups) CursorFormat.parse(ALL, cursor))
        .places()
        .forEach((group, it) -> places.put(group, it.place()));
    return places;
  }
}
