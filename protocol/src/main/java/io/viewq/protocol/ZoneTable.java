package io.viewq.protocol;

import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Says which group has a zone: one that is named for it, else one of its site's, else a shared one.
 * The shared groups count from 0, the directory has the next number, and all others lie above that.
 * So a cluster can gain groups without renumbering any. It is immutable.
 */
public final class ZoneTable {
  /** Some groups with consecutive numbers, over which zones are hashed. */
  public static final class Range {
    private final int first;
    private final int count;

    public Range(int first, int count) {
      this.first = first;
      this.count = count;
    }

    public int first() {
      return first;
    }

    public int count() {
      return count;
    }

    int groupOf(String zone) {
      return first + Zones.groupOf(zone, count);
    }

    boolean contains(int group) {
      return group >= first && group < first + count;
    }

    void addTo(SortedSet<Integer> groups) {
      for (int group = first; group < first + count; group++) {
        groups.add(group);
      }
    }
  }

  private final Range shared;
  private final Map<String, Range> sites;
  private final Map<String, Integer> namedZones;
  private final List<Integer> groups;

  /**
   * Makes a table.
   *
   * @param sites each one's groups, by its name
   * @param namedZones the group of each zone that is not where its name would put it
   */
  public ZoneTable(int sharedGroups, Map<String, Range> sites, Map<String, Integer> namedZones) {
    this.shared = new Range(0, sharedGroups);
    this.sites = Collections.unmodifiableMap(new LinkedHashMap<>(sites));
    this.namedZones = Map.copyOf(namedZones);
    this.groups = groupsWithPrefix("");
  }

  /** Returns the table of a cluster that has only shared groups. */
  public static ZoneTable of(int sharedGroups) {
    return new ZoneTable(sharedGroups, Map.of(), Map.of());
  }

  /** Takes a whole map, not an excerpt. */
  public static ZoneTable of(ClusterMap map) {
    Map<String, Range> sites = new LinkedHashMap<>();
    Map<String, Integer> namedZones = new LinkedHashMap<>();
    for (Site site : map.getSitesList()) {
      namedZones.putAll(site.getKeptZonesMap());
      sites.put(site.getName(), new Range(site.getFirstGroup(), site.getGroupsCount()));
    }
    return new ZoneTable(map.getGroupsCount(), sites, namedZones);
  }

  public int groupOf(String zone) {
    Integer named = namedZones.get(zone);
    if (named != null) {
      return named;
    }
    Range site = siteRangeOf(zone);
    return (site == null ? shared : site).groupOf(zone);
  }

  /** Returns the group that a request is for. A search or feed that names none is for the first. */
  public int groupOf(Request request) {
    OptionalInt named = groupNamedIn(request);
    if (named.isEmpty()) {
      return groupOf(request.getZone());
    }
    return hasGroup(named.getAsInt()) ? named.getAsInt() : 0;
  }

  /** Whether it is part of a search or feed, for a group that is newer than this table. */
  public boolean lacksGroupNamedIn(Request request) {
    OptionalInt named = groupNamedIn(request);
    return named.isPresent() && !hasGroup(named.getAsInt());
  }

  private static OptionalInt groupNamedIn(Request request) {
    if (request.hasReadEvents() && request.getZone().isEmpty()) {
      return OptionalInt.of(request.getReadEvents().getGroup());
    }
    return request.hasSearch()
        ? OptionalInt.of(request.getSearch().getGroup())
        : OptionalInt.empty();
  }

  /** Returns the groups that have zones, in ascending order. The directory is not among them. */
  public List<Integer> groups() {
    return groups;
  }

  public boolean hasGroup(int group) {
    return Collections.binarySearch(groups, group) >= 0;
  }

  /**
   * Returns the groups that can have a zone whose name begins so, in ascending order. A search
   * within one site thus needs no other.
   */
  public List<Integer> groupsWithPrefix(String prefix) {
    SortedSet<Integer> found = new TreeSet<>();
    Range enclosing = enclosingSite(prefix);
    (enclosing == null ? shared : enclosing).addTo(found);
    sites.forEach(
        (name, range) -> {
          if (name.startsWith(prefix)) {
            range.addTo(found);
          }
        });
    namedZones.forEach(
        (zone, group) -> {
          if (zone.startsWith(prefix)) {
            found.add(group);
          }
        });
    return Collections.unmodifiableList(new ArrayList<>(found));
  }

  public int sharedGroups() {
    return shared.count;
  }

  /** Returns each site's groups, by its name. */
  public Map<String, Range> sites() {
    return sites;
  }

  public Map<String, Integer> namedZones() {
    return namedZones;
  }

  /** Returns the site on whose nodes the group lives, unless it is shared. */
  public Optional<String> siteOf(int group) {
    return sites.entrySet().stream()
        .filter(site -> site.getValue().contains(group))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private @Nullable Range siteRangeOf(String zone) {
    return sites.isEmpty() ? null : Zones.ofLongestSite(zone, sites::get);
  }

  /** Returns the groups of the longest site whose name and a dash begin the text. */
  private @Nullable Range enclosingSite(String text) {
    return siteRangeOf(text.substring(0, Math.max(0, text.lastIndexOf('-'))));
  }
}
