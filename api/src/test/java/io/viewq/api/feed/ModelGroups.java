package io.viewq.api.feed;

import com.google.protobuf.ByteString;
import io.viewq.protocol.ZoneChoice;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.rows.Key;
import io.viewq.rows.MemoryStore;
import io.viewq.rows.Name;
import io.viewq.rows.RowCache;
import io.viewq.state.events.EventDetails;
import io.viewq.state.events.EventLog;
import io.viewq.state.events.EventReads;
import io.viewq.state.events.EventSubject;
import io.viewq.state.events.Place;
import io.viewq.state.events.Scope;
import io.viewq.state.zones.SplitCounters;
import io.viewq.state.zones.SplitHistory;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSplit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** A cluster's groups, reduced to their real event logs and their shares of the zones. */
final class ModelGroups {
  static final long KEEP_MILLIS = 100_000;

  private static final int SHARED = 2;

  /** An event, and the cluster and era that made it. */
  record Made(String zone, String id, long atMillis, long cluster, long era) {}

  private static final class Group {
    final List<Made> history = new ArrayList<>();
    final Map<Made, Long> numbers = new HashMap<>();
    final EventLog log = new EventLog(new RowCache(new MemoryStore(), 1 << 20), 1, KEEP_MILLIS);
    ZoneSet share;
    SplitCounters lineage;
    long era;

    /** When its own clock, which begins again if it is started empty, showed 0. */
    long originMillis;

    Group(List<Made> events, ZoneSet share, SplitCounters lineage, long era) {
      this(events, share, lineage, era, 0);
    }

    Group(List<Made> events, ZoneSet share, SplitCounters lineage, long era, long originMillis) {
      this.originMillis = originMillis;
      this.share = share;
      this.lineage = lineage;
      this.era = era;
      events.forEach(this::add);
    }

    void add(Made event) {
      numbers.put(event, log.end());
      history.add(event);
      log.noteEra(event.cluster(), event.era());
      Key task = Key.of(2, event.zone(), event.id());
      log.add(
          new NewTask(task, Name.of(event.zone()), Name.of("q"), 0, null, null, null, 0),
          Event.Kind.ENQUEUED,
          event.atMillis(),
          history.size(),
          null,
          EventDetails.NONE,
          event.atMillis() - originMillis);
    }
  }

  private record NewTask(
      Key key, Name zone, Name queue, int attempt, Name holder, Name lock, Name tag, long lastEvent)
      implements EventSubject {
    @Override
    public List<Name> listedLocks() {
      return List.of();
    }
  }

  private final long cluster;
  private final TreeMap<Integer, Group> groups = new TreeMap<>();
  private final Map<String, ZoneTable.Range> sites = new TreeMap<>();
  private final Map<String, Integer> keptZones = new TreeMap<>();
  private final List<ZoneTable.Child> children = new ArrayList<>();

  ModelGroups() {
    this.cluster = 0;
    for (int group = 0; group < SHARED; group++) {
      groups.put(
          group,
          new Group(
              List.of(),
              new ZoneSet("", group, SHARED, Set.of(), Map.of()),
              SplitCounters.NONE,
              0));
    }
  }

  /** Makes the cluster that a backup of that one would be restored to. */
  ModelGroups(ModelGroups source, long era) {
    this.cluster = era;
    source.groups.forEach(
        (number, it) ->
            groups.put(number, new Group(it.history, it.share, it.lineage, era, it.originMillis)));
    sites.putAll(source.sites);
    keptZones.putAll(source.keptZones);
    children.addAll(source.children);
  }

  ZoneTable table() {
    return new ZoneTable(SHARED, sites, keptZones, children);
  }

  void add(String zone, String id, long nowMillis) {
    Group owner = groups.get(table().groupOf(zone));
    owner.add(new Made(zone, id, nowMillis, cluster, owner.era));
  }

  void split(String zone, boolean isInHalf) {
    int number = nextNumber();
    int parentNumber = table().groupOf(zone);
    Group parent = groups.get(parentNumber);
    ZoneChoice choice = new ZoneChoice(isInHalf ? List.of() : List.of(zone), number);
    SplitCounters.Point point = new SplitCounters.Point(parentNumber, 0, parent.log.end());
    ZoneSplit split = new ZoneSplit(number, choice, /* isChild= */ true, 0);
    groups.put(
        number,
        new Group(
            parent.history,
            parent.share.with(split),
            parent.lineage.ofChild(point),
            parent.era,
            parent.originMillis));
    parent.share = parent.share.with(split.made(/* isForChild= */ false));
    parent.lineage = parent.lineage.withChild(point);
    children.add(new ZoneTable.Child(number, parentNumber, choice, "", /* isFounded= */ true));
  }

  void addSite(String site, List<String> allZones) {
    if (sites.containsKey(site)) {
      return;
    }
    ZoneTable before = table();
    Set<String> kept = new TreeSet<>(allZones);
    kept.removeIf(
        zone ->
            !Zones.isWithin(zone, site)
                || (eventsOf(zone, true).isEmpty() && eventsOf(zone, false).isEmpty()));
    keptZones.keySet().removeIf(zone -> Zones.isWithin(zone, site));
    kept.forEach(zone -> keptZones.put(zone, before.groupOf(zone)));
    for (Group group : groups.values()) {
      ZoneSet old = group.share;
      if (old.site().isEmpty()) {
        Map<String, ZoneHandover> cessions = new TreeMap<>(old.cessions());
        cessions.put(site, new ZoneHandover(1, ZoneHandover.State.MADE, kept));
        group.share = new ZoneSet("", old.index(), old.count(), Set.of(), cessions, old.splits());
      }
    }
    sites.put(site, new ZoneTable.Range(nextNumber(), 1));
    groups.put(
        nextNumber(),
        new Group(List.of(), new ZoneSet(site, 0, 1, kept, Map.of()), SplitCounters.NONE, 0));
  }

  /** Recovers a group that no split has made from empty disks. */
  void startEmpty(int group, long era, long nowMillis) {
    groups.put(
        group, new Group(List.of(), groups.get(group).share, SplitCounters.NONE, era, nowMillis));
  }

  /**
   * Recovers a group to before its last so many events, of which it has made none since a split.
   */
  void loseEventsBeforeSplit(int parent, int lost, long era, List<Made> beforeRepeat) {
    Group old = groups.get(parent);
    Group recovered =
        new Group(old.history.subList(0, old.history.size() - lost), old.share, old.lineage, era);
    beforeRepeat.forEach(recovered::add);
    recovered.lineage =
        SplitCounters.NONE.withChild(new SplitCounters.Point(parent, 0, recovered.log.end()));
    groups.put(parent, recovered);
  }

  /** Makes a child anew from its parent's state before the last so many events. */
  void restoreFromParent(int child, int parent, int lost, long era) {
    List<Made> history = groups.get(parent).history;
    Group restored =
        new Group(
            history.subList(0, history.size() - lost),
            groups.get(child).share,
            SplitCounters.NONE,
            era);
    restored.lineage =
        SplitCounters.NONE.ofChild(new SplitCounters.Point(parent, 0, restored.log.end()));
    groups.put(child, restored);
  }

  /** Returns what a feed should have of the zone, had nothing expired. */
  List<Made> eventsOf(String zone, boolean isByPrefix) {
    Stream<Made> events =
        isByPrefix
            ? groups.values().stream().flatMap(ModelGroups::ownEventsOf)
            : groups.get(table().groupOf(zone)).history.stream();
    return events.filter(event -> event.zone().equals(zone)).toList();
  }

  /** Returns the events that the groups from which a feed would get them no longer have. */
  List<Made> dropped(Scope scope, long nowMillis) {
    List<Made> dropped = new ArrayList<>();
    Group owner = scope.isPrefix() ? null : groups.get(table().groupOf(scope.name()));
    for (Group group : owner == null ? groups.values() : List.of(owner)) {
      group.log.dropExpired(nowMillis - group.originMillis);
      (owner == null ? ownEventsOf(group) : group.history.stream())
          .filter(event -> group.numbers.get(event) < group.log.first())
          .forEach(dropped::add);
    }
    return dropped;
  }

  /** Returns a number that rises whenever any group drops events, and also with new groups. */
  long firstEvents(long nowMillis) {
    groups.values().forEach(it -> it.log.dropExpired(nowMillis - it.originMillis));
    return groups.values().stream().mapToLong(it -> it.log.first() - Place.ORIGIN.next()).sum();
  }

  private static Stream<Made> ownEventsOf(Group group) {
    return group.history.stream()
        .skip(Math.max(0, group.lineage.firstOwnEvent() - Place.ORIGIN.next()));
  }

  Reply read(int number, Scope scope, ReadEvents read, long nowMillis) {
    Group group = groups.get(number);
    group.log.dropExpired(nowMillis - group.originMillis);
    SplitHistory splits = new SplitHistory(group.share, group.lineage);
    return new EventReads(group.log, (_, _, _) -> ByteString.EMPTY)
        .page(scope, read, splits)
        .setGivenAway(splits.givenAway(scope.asPrefix()))
        .build();
  }

  private int nextNumber() {
    return Math.max(groups.lastKey(), SHARED) + 1;
  }
}
