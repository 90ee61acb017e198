package io.viewq.state.tasks;

import io.viewq.state.events.EventLog;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;

/**
 * The zones of forgotten queues, for as long as events of those queues may be kept. Events have no
 * index by zone, and a zone that has any must not pass to a new site.
 *
 * <p>Replicas may keep events for different times, but must agree on these zones. So a zone is
 * dropped only by a timer message, which says where its sender's events begin.
 */
final class FormerZones {
  private final WatchedIndex byEvent;

  private final Indexes indexes;
  private final EventLog log;
  private final Ledger ledger;
  private final HeapRoom room;

  FormerZones(Indexes indexes, EventLog log, Ledger ledger, HeapRoom room) {
    this.ledger = ledger;
    this.byEvent = new WatchedIndex(Keys.formerZonesByEvent(), indexes);
    this.indexes = indexes;
    this.log = log;
    this.room = room;
  }

  /** The queue replaces the zone's last forgotten one, so that listing zones stays cheap. */
  void add(TaskQueue forgotten) {
    IndexEntry former = indexes.ceiling(Keys.formerZones(), rank(forgotten.zone.text(), 0));
    if (former != null && zoneOf(former).equals(forgotten.zone.text())) {
      indexes.remove(Keys.formerZones(), former.rank());
    }
    indexes.add(Keys.formerZones(), rank(forgotten.zone.text(), forgotten.number), forgotten.key);
    byEvent.add(Rank.of(log.end(), forgotten.number), forgotten.key);
  }

  /** Whether this replica has dropped all the events of some forgotten queue. */
  boolean hasAnyToDrop() {
    return hasAnyBefore(log.first());
  }

  /** Drops a bounded number of the queues whose events all came before that one. */
  void dropSome(long firstKeptEvent) {
    for (int left = Timers.ALARMS_PER_RUN; left > 0 && hasAnyBefore(firstKeptEvent); left--) {
      IndexEntry oldest = Linked.row(byEvent.first(), byEvent.key);
      byEvent.remove(oldest.rank());
      ledger.eventsOfDroppedZonesEnd = oldest.rank().value();
      Rank rank = rank(zoneOf(oldest), oldest.rank().ticket());
      if (indexes.contains(Keys.formerZones(), rank)) {
        indexes.remove(Keys.formerZones(), rank);
      }
      room.make();
    }
  }

  /**
   * A new site takes the zones that have been dropped, and feeds then look for their events there.
   * A replica that has kept those for longer must now drop them too, so that it tells their
   * readers.
   */
  void noteSites(ZoneSet zones) {
    long sites =
        zones.cessions().values().stream()
            .filter(it -> it.state() == ZoneHandover.State.MADE)
            .count();
    if (sites > ledger.sitesGivenTo) {
      log.dropBefore(ledger.eventsOfDroppedZonesEnd);
    }
    ledger.sitesGivenTo = sites;
  }

  private boolean hasAnyBefore(long event) {
    IndexEntry oldest = byEvent.first();
    return oldest != null && oldest.rank().value() <= event;
  }

  /** The hash parts the zones whose names begin alike. */
  private static Rank rank(String zone, long queueNumber) {
    return ZoneOrder.rank(zone, queueNumber).readyAt(Integer.toUnsignedLong(zone.hashCode()));
  }

  private static String zoneOf(IndexEntry queue) {
    return queue.target().fields().text();
  }
}
