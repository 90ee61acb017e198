package io.viewq.server.api.survey;

import static java.util.Comparator.comparingLong;

import io.viewq.server.api.survey.Report.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Folds view changes into events, since one failure changes the views of many groups. */
final class Timeline {
  private static final int MAX_EVENTS = 100;
  private static final long SAME_EVENT_MILLIS = 5_000;

  /** Groups whose views changed for one reason, within a few seconds from {@code atMs}. */
  record Event(long atMs, String cause, String reason, SortedSet<Integer> groups) {}

  private Timeline() {}

  /** Returns the newest events first. A view counts from when the first replica delivered it. */
  static List<Event> of(Stream<Change> sightings) {
    Set<List<Number>> viewsSeen = new HashSet<>();
    Map<List<String>, Event> latestByReason = new HashMap<>();
    List<Event> events = new ArrayList<>();
    for (Change change : sightings.sorted(comparingLong(Change::atMs)).toList()) {
      if (!viewsSeen.add(List.of(change.group(), change.view()))) {
        continue;
      }
      List<String> why = List.of(change.cause(), change.reason());
      Event event = latestByReason.get(why);
      if (event == null || change.atMs() - event.atMs() > SAME_EVENT_MILLIS) {
        event = new Event(change.atMs(), change.cause(), change.reason(), new TreeSet<>());
        latestByReason.put(why, event);
        events.add(event);
      }
      event.groups().add(change.group());
    }
    return events.reversed().stream().limit(MAX_EVENTS).toList();
  }
}
