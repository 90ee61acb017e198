package io.viewq.api.survey;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.viewq.api.survey.SurveyReport.Change;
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

  /**
   * Groups whose views changed for one reason, within a few seconds from {@code atMs}.
   *
   * @param partial whether a group may be missing, since no node remembers it so far back
   */
  record Event(
      long atMs, String cause, String reason, SortedSet<Integer> groups, boolean partial) {}

  private Timeline() {}

  /** Returns the newest events first. */
  static List<Event> of(Stream<Change> sightings, List<Integer> groups) {
    Map<Integer, Long> knownFromMs = new HashMap<>();
    groups.forEach(group -> knownFromMs.put(group, Long.MAX_VALUE));
    Map<List<String>, Event> latestByReason = new HashMap<>();
    List<Event> events = new ArrayList<>();
    for (Change change : oneForEachView(sightings)) {
      long fromMs = change.cause().equals("founded") ? Long.MIN_VALUE : change.atMs();
      knownFromMs.computeIfPresent(change.group(), (_, known) -> Math.min(known, fromMs));
      List<String> why = List.of(change.cause(), change.reason());
      Event event = latestByReason.get(why);
      if (event == null || change.atMs() - event.atMs() > SAME_EVENT_MILLIS) {
        event = new Event(change.atMs(), change.cause(), change.reason(), new TreeSet<>(), false);
        latestByReason.put(why, event);
        events.add(event);
      }
      event.groups().add(change.group());
    }
    return events.reversed().stream()
        .limit(MAX_EVENTS)
        .map(event -> judged(event, knownFromMs))
        .toList();
  }

  private static Event judged(Event event, Map<Integer, Long> knownFromMs) {
    boolean isPartial =
        knownFromMs.entrySet().stream()
            .anyMatch(it -> it.getValue() > event.atMs() && !event.groups().contains(it.getKey()));
    return new Event(event.atMs(), event.cause(), event.reason(), event.groups(), isPartial);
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
