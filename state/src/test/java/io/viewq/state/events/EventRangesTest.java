package io.viewq.state.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(CursorFormat.class)
class EventRangesTest {
  private static final Scope ZONE = new Scope("z", /* isPrefix= */ false);
  private static final long MONDAY = 300;
  private static final long TUESDAY = 400;
  private static final Scope ALL = new Scope("", /* isPrefix= */ true);

  @Parameter private CursorFormat format;

  @Test
  void historiesPartAtTheEarlierBackupWhateverWasRestoredSince() {
    EventRanges fromMonday = history(1, MONDAY);
    fromMonday.note(EventRanges.markOf(3, 3), 500);
    EventRanges fromTuesday = history(2, TUESDAY);

    assertThat(fromTuesday.firstUnread(readerAtTheEndOf(fromMonday), 600)).isEqualTo(MONDAY);
    assertThat(fromMonday.firstUnread(readerAtTheEndOf(fromTuesday), 600)).isEqualTo(MONDAY);
  }

  @Test
  void earlierStretchesMakeNoCursorTooLongForAUrl() {
    assertThat(cursorOfManyGroups()).hasSizeLessThan(6_100);
  }

  @Test
  void aReaderOfHundredsOfGroupsIsToldWhereTheHistoriesPartToo() {
    SortedMap<Integer, Place> places = placesIn(cursorOfManyGroups());

    assertThat(places.values())
        .hasSize(500)
        .allMatch(place -> history(1, MONDAY).firstUnread(place, 600) == MONDAY);
  }

  @Test
  void aReaderWhoseCursorHasNoRoomForItsPastIsNeverSentTooFar() {
    EventRanges past = history(2, TUESDAY);
    past.note(EventRanges.markOf(3, 3), 500);
    SortedMap<Integer, Place> all = new TreeMap<>();
    for (int group = 0; group < 500; group++) {
      all.put(group, past.placeBefore(600));
    }

    assertThat(placesIn(cursorOf(all)).values())
        .allMatch(place -> history(1, MONDAY).firstUnread(place, 600) <= MONDAY)
        .allMatch(place -> past.firstUnread(place, 600) == 600);
  }

  @Test
  void noGroupTakesOnTheFirstStretchOfAnother() {
    SortedMap<Integer, Place> all = new TreeMap<>();
    all.put(0, history(1, MONDAY).placeBefore(600));
    all.put(1, new Place(EventRanges.markOf(1, 1), MONDAY, 600));
    all.put(2, history(1, MONDAY).placeBefore(600));
    all.put(3, Place.ORIGIN);
    all.put(4, history(1, TUESDAY).placeBefore(600));

    assertThat(placesIn(cursorOf(all))).isEqualTo(all);
  }

  private String cursorOfManyGroups() {
    SortedMap<Integer, Place> all = new TreeMap<>();
    for (int group = 0; group < 500; group++) {
      all.put(group, history(1_800_000_000, TUESDAY).placeBefore(600));
    }
    return cursorOf(all);
  }

  private static EventRanges history(long era, long restoredAt) {
    EventRanges stretches = new EventRanges();
    stretches.note(EventRanges.markOf(0, 0), EventLog.FIRST);
    stretches.note(EventRanges.markOf(era, era), restoredAt);
    return stretches;
  }

  private Place readerAtTheEndOf(EventRanges history) {
    return CursorFormat.parseOne(
            ZONE, format.format(ZONE, new EventCursor.InGroup(history.placeBefore(600))))
        .place();
  }

  private String cursorOf(SortedMap<Integer, Place> places) {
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
