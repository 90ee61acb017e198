package io.viewq.server.api.survey;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.viewq.server.api.survey.Report.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** Returns the newest events first. */
  static List<Event> of(Stream<Change> sightings) {
    Map<List<String>, Event> latestByReason = new HashMap<>();
    List<Event> events = new ArrayList<>();
    for (Change change : oneForEachView(sightings)) {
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

  /** Takes the median of the replicas' times, so that one wrong clock moves no view. */
  private static List<Change> oneForEachView(Stream<Change> sightings) {
    return sightings
        .sorted(comparingLong(Change::atMs))
        .collect(groupingBy(change -> List.<Number>of(change.group(), change.view())))
        .values()
        .stream()
        .map(times -> times.get((times.size() - 1) / 2))
        .sorted(comparingLong(Change::atMs).thenComparingLong(Change::view))
        .toList();
  }
}
