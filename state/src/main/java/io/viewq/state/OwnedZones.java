package io.viewq.state;

import io.viewq.group.Checkpoint;
import io.viewq.group.Invariant;
import io.viewq.protocol.wire.Reply;
import io.viewq.rows.Changes;
import io.viewq.rows.Name;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.state.zones.SplitCounters;
import io.viewq.state.zones.SplitHistory;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSource;
import io.viewq.state.zones.ZoneSplit;
import io.viewq.state.zones.ZonesRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Which zones a group owns. It is a row of the group's state, so it goes with snapshots and
 * backups, and no node with another idea of the sites can give a zone a second owner. A group
 * without the row has the share with which it was founded.
 *
 * <p>A recovery may lose the entry in which the group gave zones up. So in each later era, the
 * share is in doubt until the directory's map has been added to it.
 */
public final class OwnedZones {
  /**
   * The zones that an entry has taken away. Each has one of the prefixes.
   *
   * @param splitThatTook gives the version of the split that has taken a zone, if one has
   * @param servedEra the last in which the group has served with those zones
   */
  record Loss(
      Set<String> prefixes,
      Predicate<String> zones,
      Function<String, Optional<Long>> splitThatTook,
      long servedEra) {
    Loss(Set<String> prefixes, Predicate<String> zones) {
      this(prefixes, zones, _ -> Optional.empty(), /* servedEra= */ 0);
    }
  }

  private ZoneSet first = ZoneSet.ALL;
  private ZoneSet share = first;
  private ObjLongConsumer<ZoneSet> listener = (_, _) -> {};
  private SplitCounters lineage = SplitCounters.NONE;

  /** The split that the present entry has asked for. It is made at the entry's end. */
  private @Nullable ZoneSplit dueFork;

  /** The rows of the children whose splits the present entry has repeated, by their numbers. */
  private final Map<Integer, byte[]> dueBackups = new TreeMap<>();

  /** The {@link SurrenderedZones} of the present entry, if it may have any. */
  private @Nullable Loss surrendered;

  /** Whether the tasks have yet to hear that a split has taken zones away. */
  private boolean isPurgeDue;

  private long confirmedEra;
  private boolean isWritten = true;

  /** Takes the share with which the group was founded. A stored one outranks it. */
  void begin(ZoneSet founded, Store store, ObjLongConsumer<ZoneSet> onChange) {
    first = founded;
    listener = onChange;
    load(store);
  }

  void load(Store store) {
    byte[] row = store.get(Table.ROWS, ZonesRow.KEY.bytes());
    RowReader in = row == null ? null : new RowReader(row);
    share = in == null ? first : ZoneSet.read(in);
    confirmedEra = in == null ? 0 : in.unsigned();
    lineage = in == null ? SplitCounters.NONE : SplitCounters.read(in);
    isPurgeDue = in != null && in.flag();
    isWritten = row != null || !share.involvesSites();
    listener.accept(share, store.checkpoint().position());
  }

  /** Leaves out a share that is in doubt, as release 0.4.0 does. */
  long digestIn(long era) {
    if (!isConfirmedIn(era) || !share.involvesSites()) {
      return 0;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(share.write(new RowWriter()).finish());
    return checksum.getValue();
  }

  public ZoneSet share() {
    return share;
  }

  SplitCounters lineage() {
    return lineage;
  }

  /** Whether a request is for another group's zone. A search has none. */
  public boolean excludes(String zone) {
    return share.involvesSites() && !zone.isEmpty() && !share.owns(zone);
  }

  /** Returns the answer to a request for another group's zone, and null for any other. */
  public @Nullable Reply refusalFor(String zone) {
    if (!excludes(zone)) {
      return null;
    }
    return share.isSplitOff(zone) ? Refusals.SPLIT_OFF_ZONE : Refusals.FOREIGN_ZONE;
  }

  /** The same, but it decodes the name only if it must. */
  @Nullable Reply refusalFor(Name zone) {
    return share.involvesSites() ? refusalFor(zone.text()) : null;
  }

  SplitHistory splits() {
    return new SplitHistory(share, lineage);
  }

  boolean isPurgeDue() {
    return isPurgeDue;
  }

  void notePurgeBegun() {
    isPurgeDue = false;
    isWritten = false;
  }

  public boolean isConfirmedIn(long era) {
    return confirmedEra == era;
  }

  /** See {@link ZoneSet#following}. */
  void apply(
      Ordered.Zones message,
      long position,
      long era,
      SplitCounters.Point now,
      Function<String, Stream<String>> zonesWithState) {
    ZoneSet before = share;
    noteRepeatedSplits(message.wanted(), now);
    changeTo(share.following(message.wanted(), zonesWithState), now);
    noteSurrender(before);
    dueFork = share.forkAskedBy(message.wanted()).orElse(dueFork);
    confirmedEra = Math.max(confirmedEra, message.confirmsEra());
    isWritten = false;
    // With a backup due, forkIfDue tells the listener.
    if (!share.equals(before) && dueBackups.isEmpty()) {
      listener.accept(share, position);
    }
  }

  /**
   * Without a recovery, a site takes only zones that have no tasks. And until a group has served
   * after some recovery, all that it has of a moved zone is from before the move.
   */
  private void noteSurrender(ZoneSet before) {
    boolean hasServed = confirmedEra > 0;
    if (!share.equals(before)) {
      Predicate<String> lost =
          zone -> before.owns(zone) && !share.owns(zone) && (hasServed || !share.isSplitOff(zone));
      Set<String> prefixes = prefixesOfChangeFrom(before);
      if (surrendered != null) {
        prefixes.addAll(surrendered.prefixes());
        lost = lost.or(surrendered.zones());
      }
      surrendered = new Loss(prefixes, lost, this::splitThatTook, confirmedEra);
    }
  }

  private Optional<Long> splitThatTook(String zone) {
    return share.splits().stream()
        .filter(it -> !it.keeps(zone))
        .map(ZoneSplit::version)
        .findFirst();
  }

  /** Only a split that a recovery had lost can concern any zone. */
  private Set<String> prefixesOfChangeFrom(ZoneSet before) {
    Set<String> prefixes = new TreeSet<>();
    if (!share.keptByOthers().equals(before.keptByOthers())) {
      prefixes.add(share.site());
    }
    share.cessions().entrySet().stream()
        .filter(it -> !it.getValue().equals(before.cessions().get(it.getKey())))
        .forEach(it -> prefixes.add(it.getKey()));
    if (!share.splits().equals(before.splits())) {
      prefixes.add("");
    }
    return prefixes;
  }

  Optional<Loss> takeSurrendered() {
    Optional<Loss> taken = Optional.ofNullable(surrendered);
    surrendered = null;
    return taken;
  }

  /** A recovery that has lost a split may hold the last copy of the tasks that it took. */
  private void noteRepeatedSplits(ZoneSet wanted, SplitCounters.Point now) {
    ZoneSet left = share;
    for (ZoneSplit split : wanted.splits()) {
      if (split.hasChildServed() && !left.has(split.version())) {
        dueBackups.put(split.forkInto(), rowOfChild(left, split, now, /* era= */ 0));
        left = left.with(split.made(/* isForChild= */ false));
      }
    }
  }

  private byte[] rowOfChild(ZoneSet parent, ZoneSplit split, SplitCounters.Point now, long era) {
    return encode(
        parent.with(split.made(/* isForChild= */ true)),
        era,
        lineage.ofChild(now),
        /* isPurgeDue= */ true);
  }

  /**
   * Makes the forks that the entry has asked for, if any, and returns whether it did. The state
   * must then be written back at once.
   */
  boolean forkIfDue(ZoneSource source, Checkpoint at, SplitCounters.Point now) {
    boolean hasForked = !dueBackups.isEmpty();
    dueBackups.forEach((child, row) -> source.forkBackup(child, at, putting(row)));
    dueBackups.clear();
    ZoneSplit split = dueFork;
    dueFork = null;
    if (split != null && !share.has(split.version())) {
      byte[] childRow = rowOfChild(share, split, now, confirmedEra);
      changeTo(share.with(split.made(/* isForChild= */ false)), now);
      isWritten = false;
      source.fork(split.forkInto(), at, putting(childRow));
      hasForked = true;
    }
    if (hasForked) {
      // Only now: a host that hears of a split without its fork starts the child empty.
      listener.accept(share, at.position());
    }
    return hasForked;
  }

  boolean isForkDue() {
    return dueFork != null || !dueBackups.isEmpty();
  }

  private static Consumer<Changes> putting(byte[] row) {
    return changes -> changes.put(Table.ROWS, ZonesRow.KEY.bytes(), row);
  }

  private void changeTo(ZoneSet next, SplitCounters.Point now) {
    int later = share.splits().size();
    for (ZoneSplit split : next.splits()) {
      if (share.lists(split)) {
        later--;
      } else {
        lineage = later == 0 ? lineage.withChild(now) : lineage.withChildBefore(later);
        isPurgeDue = true;
      }
    }
    share = next;
  }

  /**
   * Fits a backup's share to the cluster that is made from it, in which all sites and splits are
   * first ones. The zones of a site that was still being added come back. Any splits that had not
   * ended are made now.
   */
  void revive(ZoneSet founded, int splitsMade, long eventsEnd) {
    // A group without the row has begun with the founded share, and so with all its splits.
    List<ZoneSplit> made =
        share.splits().stream()
            .limit(splitsMade)
            .map(it -> new ZoneSplit(0, it.zones(), it.isChild(), 0))
            .toList();
    List<ZoneSplit> all = founded.splits();
    Invariant.check(
        made.equals(all.stream().limit(made.size()).toList()),
        "a group's splits are not those of its backup");
    countSplits(all.subList(made.size(), all.size()), eventsEnd);
    Map<String, ZoneHandover> cessions = new HashMap<>(founded.cessions());
    cessions.replaceAll(
        (name, it) ->
            new ZoneHandover(0, it.state(), share.cessions().getOrDefault(name, it).kept()));
    share =
        new ZoneSet(
            founded.site(),
            founded.index(),
            founded.count(),
            share.keptByOthers(),
            cessions,
            founded.splits());
    isWritten = !share.involvesSites();
  }

  /** Takes an ancestor's share from a backup through the later splits that led to that group. */
  void descendTo(ZoneSet founded, long eventsEnd) {
    List<ZoneSplit> all = founded.splits();
    int made = share.splits().size();
    if (made >= all.size() || !share.splits().equals(all.subList(0, made))) {
      throw new IllegalStateException(
          "a group of the backup has other splits than the cluster's map, as after a recovery of the directory");
    }
    List<ZoneSplit> later = all.subList(made, all.size());
    countSplits(later, eventsEnd);
    later.forEach(split -> share = share.with(split));
    confirmedEra = 0;
    isWritten = false;
  }

  private void countSplits(List<ZoneSplit> splits, long eventsEnd) {
    // No session outlasts a restore, so none needs the parent's number.
    SplitCounters.Point now =
        new SplitCounters.Point(/* group= */ 0, /* lastSession= */ 0, eventsEnd);
    for (ZoneSplit split : splits) {
      lineage = split.isChild() ? lineage.ofChild(now) : lineage.withChild(now);
      isPurgeDue = true;
    }
  }

  void writeBack(Changes changes) {
    if (!isWritten) {
      changes.put(
          Table.ROWS, ZonesRow.KEY.bytes(), encode(share, confirmedEra, lineage, isPurgeDue));
      isWritten = true;
    }
  }

  private static byte[] encode(
      ZoneSet zones, long confirmedEra, SplitCounters splits, boolean isPurgeDue) {
    RowWriter out = zones.write(new RowWriter()).unsigned(confirmedEra);
    return splits.write(out).flag(isPurgeDue).finish();
  }
}
