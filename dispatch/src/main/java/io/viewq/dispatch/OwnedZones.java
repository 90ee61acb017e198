package io.viewq.dispatch;

import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;
import io.viewq.dispatch.store.Store;
import io.viewq.dispatch.store.Table;
import io.viewq.dispatch.zones.Cession;
import io.viewq.dispatch.zones.ZoneSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * Which zones a group owns. It is a row of the group's state, so it goes with snapshots and
 * backups, and no node with another idea of the sites can give a zone a second owner. A group
 * without the row has the share with which it was founded.
 *
 * <p>A recovery may lose the entry in which the group gave zones up. So in each later era, the
 * share is in doubt until the directory's map has been added to it.
 */
final class OwnedZones {
  /** Its tag is clear of those of tasks and of sessions. */
  private static final Key ROW = Key.tagged(0xF1).build();

  private ZoneSet first = ZoneSet.ALL;
  private ZoneSet share = first;
  private ObjLongConsumer<ZoneSet> listener = (_, _) -> {};
  private long confirmedEra;
  private boolean isWritten = true;

  /** Takes the share with which the group was founded. A stored one outranks it. */
  void begin(ZoneSet founded, Store store, ObjLongConsumer<ZoneSet> onChange) {
    first = founded;
    listener = onChange;
    load(store);
  }

  void load(Store store) {
    byte[] row = store.get(Table.ROWS, ROW.bytes());
    RowReader in = row == null ? null : new RowReader(row);
    share = in == null ? first : ZoneSet.read(in);
    confirmedEra = in == null ? 0 : in.unsigned();
    isWritten = row != null || !share.involvesSites();
    listener.accept(share, store.checkpoint().position());
  }

  ZoneSet share() {
    return share;
  }

  /** Whether a request is for another group's zone. A search has none. */
  boolean excludes(String zone) {
    return share.involvesSites() && !zone.isEmpty() && !share.owns(zone);
  }

  boolean isConfirmedIn(long era) {
    return confirmedEra == era;
  }

  /** See {@link ZoneSet#following}. */
  Outcome apply(
      Ordered.Zones message, long position, Function<String, Stream<String>> zonesWithState) {
    share = share.following(message.wanted(), zonesWithState);
    confirmedEra = Math.max(confirmedEra, message.confirmsEra());
    isWritten = false;
    listener.accept(share, position);
    return Outcome.NONE;
  }

  /**
   * Fits a backup's share to the cluster that is made from it, in which all sites are first ones.
   * The zones of a site that was still being added come back.
   */
  void revive(ZoneSet founded) {
    Map<String, Cession> cessions = new HashMap<>(founded.cessions());
    cessions.replaceAll(
        (name, it) -> new Cession(0, it.state(), share.cessions().getOrDefault(name, it).kept()));
    share =
        new ZoneSet(
            founded.site(), founded.index(), founded.count(), share.keptByOthers(), cessions);
    isWritten = !share.involvesSites();
  }

  void writeBack(Changes changes) {
    if (!isWritten) {
      byte[] row = share.write(new RowWriter()).unsigned(confirmedEra).finish();
      changes.put(Table.ROWS, ROW.bytes(), row);
      isWritten = true;
    }
  }
}
