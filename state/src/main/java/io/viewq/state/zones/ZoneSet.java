package io.viewq.state.zones;

import io.viewq.protocol.Zones;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.state.zones.ZoneHandover.State;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The zones that one group owns. It names no group, so it stays true in a restored cluster that
 * numbers them differently.
 *
 * @param site whose zones are hashed over {@code count} groups, of which this is the one at {@code
 *     index}. It is empty for the shared groups, which begin with all zones
 * @param keptByOthers the site's zones that stayed with their former owners
 * @param cessions by the names of the sites that have taken zones from this one. One under this
 *     site's own name takes them all
 * @param splits those of the group and of its ancestors, oldest first. The other fields are then
 *     the first ancestor's, wherever this group lives
 */
public record ZoneSet(
    String site,
    int index,
    int count,
    Set<String> keptByOthers,
    Map<String, ZoneHandover> cessions,
    List<ZoneSplit> splits) {
  public static final ZoneSet ALL = new ZoneSet("", 0, 1, Set.of(), Map.of());

  /** Their order is part of the stored format. */
  private static final List<State> STATES =
      List.of(State.ASKED, State.MADE, State.DECLINED, State.CALLED_OFF);

  /** Names are sorted, so that all replicas store the same bytes. */
  public ZoneSet {
    keptByOthers = Collections.unmodifiableSet(new TreeSet<>(keptByOthers));
    cessions = Collections.unmodifiableMap(new TreeMap<>(cessions));
    splits = List.copyOf(splits);
  }

  /** Makes the share of a group that has had no part in a split. */
  public ZoneSet(
      String site,
      int index,
      int count,
      Set<String> keptByOthers,
      Map<String, ZoneHandover> cessions) {
    this(site, index, count, keptByOthers, cessions, List.of());
  }

  /**
   * Whether any site or split has a bearing on it. If not, the hash alone settles a zone's group.
   */
  public boolean involvesSites() {
    return !site.isEmpty() || !cessions.isEmpty() || !splits.isEmpty();
  }

  public boolean owns(String zone) {
    return Zones.isWithin(zone, site)
        && Zones.groupOf(zone, count) == index
        && !isSplitOff(zone)
        && !isCeded(zone);
  }

  /** Whether the zone is with a site that took it from this group, or with its former owner. */
  boolean isCeded(String zone) {
    if (keptByOthers.contains(zone) || cessions.containsKey(site)) {
      return true;
    }
    ZoneHandover cession = cessions.isEmpty() ? null : Zones.ofLongestSite(zone, this::madeTo);
    return cession != null && !cession.kept().contains(zone);
  }

  /** Whether a split has left the zone to its other side. */
  public boolean isSplitOff(String zone) {
    for (int i = 0; i < splits.size(); i++) {
      if (!splits.get(i).keeps(zone)) {
        return true;
      }
    }
    return false;
  }

  /** Takes the version of a split of this group or of an ancestor. */
  public boolean has(long splitVersion) {
    return !splits.isEmpty() && splits.getLast().version() >= splitVersion;
  }

  /** Returns the splits that the group has made itself, oldest first. */
  public List<ZoneSplit> ownSplits() {
    return splits.reversed().stream().takeWhile(split -> !split.isChild()).toList().reversed();
  }

  /** Returns the split that is not here, and for which that share asks the group to be cloned. */
  public Optional<ZoneSplit> forkAskedBy(ZoneSet wanted) {
    return wanted.splits.stream().filter(it -> it.asksForFork() && !has(it.version())).findFirst();
  }

  public ZoneSet with(ZoneSplit split) {
    List<ZoneSplit> all = Stream.concat(splits.stream(), Stream.of(split)).toList();
    return new ZoneSet(site, index, count, keptByOthers, cessions, all);
  }

  /** Whether {@link #following} that share would change this one. */
  public boolean isBehind(ZoneSet wanted) {
    return !following(wanted, _ -> Stream.empty()).equals(this);
  }

  /**
   * Returns this share with all that is newer in the one that a map asks for, but for a fork.
   *
   * @param zonesWithState lists those whose names begin with a prefix, perhaps more than once
   */
  public ZoneSet following(ZoneSet wanted, Function<String, Stream<String>> zonesWithState) {
    Map<String, ZoneHandover> next = new TreeMap<>(cessions);
    wanted.cessions.forEach(
        (name, word) -> {
          ZoneHandover own = cessions.get(name);
          if (own == null || own.version() < word.version()) {

            next.put(
                name,
                word.state() == State.ASKED
                    ? cede(name, word.version(), zonesWithState.apply(name))
                    : word);
          } else if (own.version() == word.version() && word.state() == State.MADE) {
            // A restored cluster's map begins without the kept zones, and learns them from here.
            Set<String> kept = word.version() == 0 ? union(own.kept(), word.kept()) : word.kept();
            next.put(name, new ZoneHandover(word.version(), State.MADE, kept));
          }
        });
    Stream<ZoneSplit> missed =
        wanted.splits.stream()
            .filter(it -> !it.asksForFork() && (!has(it.version()) || wasPassedOver(it, wanted)))
            .map(it -> it.made(it.isChild()));
    return new ZoneSet(
        site,
        index,
        count,
        union(keptByOthers, wanted.keptByOthers),
        next,
        Stream.concat(splits.stream(), missed)
            .sorted(Comparator.comparingLong(ZoneSplit::version))
            .toList());
  }

  /**
   * Whether a recovery lost that split, and the directory learned it back only after later ones.
   */
  private boolean wasPassedOver(ZoneSplit split, ZoneSet wanted) {
    return !lists(split) && splits.stream().allMatch(wanted::lists);
  }

  /** Whether either side of that very split is among the {@link #splits}. */
  public boolean lists(ZoneSplit split) {
    return splits.stream().anyMatch(it -> it.version() == split.version());
  }

  /** Returns the cessions of which the map that asks for that share has yet to hear. */
  public Map<String, ZoneHandover> unreported(ZoneSet wanted) {
    Map<String, ZoneHandover> news = new TreeMap<>();
    cessions.forEach(
        (name, inherited) -> {
          ZoneHandover own = withoutSplitOff(inherited);
          ZoneHandover word = wanted.cessions.get(name);
          if (word != null
              && word.version() == own.version()
              && (word.state() == State.ASKED || !word.kept().containsAll(own.kept()))) {
            news.put(name, own);
          }
        });
    return news;
  }

  public RowWriter write(RowWriter out) {
    write(keptByOthers, out.text(site).unsigned(index).unsigned(count)).unsigned(cessions.size());
    cessions.forEach(
        (name, it) ->
            write(
                it.kept(),
                out.text(name).unsigned(it.version()).unsigned(STATES.indexOf(it.state()))));
    out.unsigned(splits.size());
    splits.forEach(split -> split.write(out));
    return out;
  }

  public static ZoneSet read(RowReader in) {
    return new ZoneSet(
        in.text(),
        in.unsignedInt(),
        in.unsignedInt(),
        readNames(in),
        readCessions(in),
        in.list(ZoneSplit::read));
  }

  private ZoneHandover withoutSplitOff(ZoneHandover cession) {
    Set<String> kept =
        cession.kept().stream().filter(zone -> !isSplitOff(zone)).collect(Collectors.toSet());
    return new ZoneHandover(cession.version(), cession.state(), kept);
  }

  private ZoneHandover cede(String name, long version, Stream<String> zonesWithState) {
    Set<String> kept =
        zonesWithState
            .filter(zone -> Zones.isWithin(zone, name) && owns(zone))
            .distinct()
            .limit(ZoneHandover.MAX_KEPT + 1)
            .collect(Collectors.toSet());
    return kept.size() > ZoneHandover.MAX_KEPT
        ? new ZoneHandover(version, State.DECLINED)
        : new ZoneHandover(version, State.MADE, kept);
  }

  private @Nullable ZoneHandover madeTo(String name) {
    ZoneHandover cession = cessions.get(name);
    return cession != null && cession.state() == State.MADE ? cession : null;
  }

  private static Set<String> union(Set<String> some, Set<String> others) {
    return Stream.concat(some.stream(), others.stream()).collect(Collectors.toSet());
  }

  private static RowWriter write(Set<String> names, RowWriter out) {
    out.unsigned(names.size());
    names.forEach(out::text);
    return out;
  }

  private static Set<String> readNames(RowReader in) {
    return Set.copyOf(in.list(RowReader::text));
  }

  private static Map<String, ZoneHandover> readCessions(RowReader in) {
    Map<String, ZoneHandover> cessions = new TreeMap<>();

    for (int left = in.unsignedInt(); left > 0; left--) {
      cessions.put(
          in.text(),
          new ZoneHandover(in.unsigned(), STATES.get(in.upTo(STATES.size() - 1)), readNames(in)));
    }
    return cessions;
  }
}
