package io.viewq.lab.audit;

import io.viewq.lab.audit.Findings.Evidence;
import io.viewq.lab.audit.model.Objection;
import io.viewq.lab.audit.model.Rule;
import io.viewq.lab.audit.model.ZoneModel;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.lab.history.Text;
import io.viewq.protocol.wire.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks that each reader of events got each of a zone's events once, and in order. */
final class Feeds {
  /** A run has at most one reader of each kind for a zone. */
  private record Reader(boolean isJava, boolean hasAllZones) {
    @Override
    public String toString() {
      return "the %s reader of %s"
          .formatted(isJava ? "Java" : "HTTP", hasAllZones ? "all zones" : "one zone");
    }
  }

  private final Findings findings;
  private final Map<String, Map<Reader, List<Event>>> feedsByZone = new HashMap<>();

  Feeds(Findings findings) {
    this.findings = findings;
  }

  /** Adds a zone's part of a page, which was asked for after those before it. */
  void add(Exchange page) {
    boolean hasAllZones = !page.request().getReadEvents().getZonePrefix().isEmpty();
    feedsByZone
        .computeIfAbsent(page.request().getZone(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(
            new Reader(page.node() == Exchange.JAVA_CLIENT, hasAllZones), _ -> new ArrayList<>())
        .addAll(page.reply().getEvents().getEventsList());
  }

  /** Takes a model that has followed the zone to the end, and how many readers it must have had. */
  void check(String zone, ZoneModel model, int readers) {
    Map<Reader, List<Event>> feeds = feedsByZone.getOrDefault(zone, Map.of());
    if (feeds.size() < readers) {
      check(zone, model, "a reader that got nothing", List.of());
    }
    feeds.forEach(
        (reader, feed) -> {
          check(zone, model, reader.toString(), feed);
          compare(feeds.values().iterator().next(), feed);
        });
  }

  private void check(String zone, ZoneModel model, String reader, List<Event> feed) {
    try {
      model.checkFeed(feed);
      feed.forEach(_ -> findings.saw(Evidence.EVENTS_READ));
    } catch (Objection objection) {
      findings.violation(
          objection.rule(), "in %s, for %s, %s".formatted(zone, reader, objection.getMessage()));
    }
  }

  /** The one that was read last may have the ends of further leases. */
  private void compare(List<Event> one, List<Event> other) {
    IntStream.range(0, Math.min(one.size(), other.size()))
        .filter(i -> !one.get(i).equals(other.get(i)))
        .findFirst()
        .ifPresent(
            i ->
                findings.violation(
                    Rule.EVENTS,
                    "one reader got %s where another got %s"
                        .formatted(Text.of(one.get(i)), Text.of(other.get(i)))));
  }
}
