package io.viewq.protocol;

import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Site;
import io.viewq.protocol.wire.SplitGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says which group has a zone: one that is named for it, else one of its site's, else a shared one.
 * Each split of that group may then pass it on. The shared groups count from 0, the directory has
 * the next number, and all others lie above that. So a cluster can gain groups without renumbering
 * any. It is immutable.
 */
public final class ZoneTable {
  /** Some groups with consecutive numbers, over which zones are hashed. */
  public static final class Range {
    private final int first;
    private final int count;

    private final boolean isOfRemovedSite;

    public Range(int first, int count) {
      this(first, count, /* isOfRemovedSite= */ false);
    }

    /** The groups of a removed site keep their zones, and live as the shared ones do. */
    public Range(int first, int count, boolean isOfRemovedSite) {
      this.first = first;
      this.count = count;
      this.isOfRemovedSite = isOfRemovedSite;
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

  /** A group that a split makes. Its number is above its parent's. */
  public static final class Child {
    private final int group;
    private final int parent;
    private final ZoneChoice zones;
    private final String site;
    private final boolean isFounded;

    /**
     * Describes one.
     *
     * @param site on whose nodes it lives, or empty if it lives as the shared groups do
     * @param isFounded whether it is known to exist. Until then the parent may still have the zones
     */
    public Child(int group, int parent, ZoneChoice zones, String site, boolean isFounded) {
      this.group = group;
      this.parent = parent;
      this.zones = zones;
      this.site = site;
      this.isFounded = isFounded;
    }
  }

  private final Range shared;
  private final SortedMap<Integer, Child> children = new TreeMap<>();
  private final Map<Integer, List<Child>> childrenByParent = new HashMap<>();
  private final Map<String, Range> sites;
  private final Map<String, Integer> namedZones;
  private final List<Integer> groups;

  /** Makes the table of a cluster in which no group has been split. */
  public ZoneTable(int sharedGroups, Map<String, Range> sites, Map<String, Integer> namedZones) {
    this(sharedGroups, sites, namedZones, List.of());
  }

  /**
   * Makes a table.
   *
   * @param sites each one's groups, by its name
   * @param namedZones the group of each zone that is not where its name would put it
   * @param splits in the order of their numbers
   */
  public ZoneTable(
      int sharedGroups,
      Map<String, Range> sites,
      Map<String, Integer> namedZones,
      List<Child> splits) {
    for (Child child : splits) {
      children.put(child.group, child);
      childrenByParent.computeIfAbsent(child.parent, parent -> new ArrayList<>()).add(child);
    }
    this.shared = new Range(0, sharedGroups);
    this.sites = Collections.unmodifiableMap(new LinkedHashMap<>(sites));
    this.namedZones = Map.copyOf(namedZones);
    this.groups = groupsWithPrefix(ZonePrefix.of(""));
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
      sites.put(
          site.getName(),
          new Range(site.getFirstGroup(), site.getGroupsCount(), site.getNodesCount() == 0));
    }
    List<Child> children = new ArrayList<>();
    for (SplitGroup it : map.getSplitGroupsList()) {
      ZoneChoice zones = new ZoneChoice(it.getZonesList(), it.getSalt());
      children.add(new Child(it.getGroup(), it.getParent(), zones, it.getSite(), it.getFounded()));
    }
    return new ZoneTable(map.getGroupsCount(), sites, namedZones, children);
  }

  public int groupOf(String zone) {
    return afterSplits(zone, groupBeforeSplits(zone));
  }

  /**
   * Returns the group that would have the zone if it belonged to that site, if there is such a
   * site. The empty name stands for the shared groups.
   */
  public OptionalInt groupWithin(String site, String zone) {
    Range range = site.isEmpty() ? shared : sites.get(site);
    return range == null
        ? OptionalInt.empty()
        : OptionalInt.of(afterSplits(zone, range.groupOf(zone)));
  }

  private int afterSplits(String zone, int first) {
    int group = first;
    for (Child child = childWith(zone, group);
        child != null && child.isFounded;
        child = childWith(zone, group)) {
      group = child.group;
    }
    return group;
  }

  /** Returns the group to which that one has split the zone off, or is about to. */
  public OptionalInt nextOwner(String zone, int group) {
    Child child = childWith(zone, group);
    return child == null ? OptionalInt.empty() : OptionalInt.of(child.group);
  }

  /** Returns the groups that have been split off that one, or are about to be, oldest first. */
  public List<Integer> childrenOf(int group) {
    return childrenByParent.getOrDefault(group, List.of()).stream()
        .map(child -> child.group)
        .collect(Collectors.toList());
  }

  public OptionalInt parentOf(int group) {
    Child child = children.get(group);
    return child == null ? OptionalInt.empty() : OptionalInt.of(child.parent);
  }

  private @Nullable Child childWith(String zone, int parent) {
    if (!children.isEmpty()) {
      for (Child child : childrenByParent.getOrDefault(parent, List.of())) {
        if (child.zones.has(zone)) {
          return child;
        }
      }
    }
    return null;
  }

  private int groupBeforeSplits(String zone) {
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

  private static OptionalInt groupNamedIn(Request request) {
    if (request.hasReadEvents() && request.getZone().isEmpty()) {
      return OptionalInt.of(request.getReadEvents().getGroup());
    }
    if (request.hasResume()) {
      return OptionalInt.of(request.getResume().getGroup());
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
  public List<Integer> groupsWithPrefix(ZonePrefix prefix) {
    return groupsWithPrefix(prefix, zone -> rootOf(groupBeforeSplits(zone)));
  }

  /** Whether the group has a zone that stayed outside its site, and that passes the test. */
  public boolean keepsZone(int group, Predicate<String> test) {
    return namedZones.keySet().stream().anyMatch(zone -> test.test(zone) && groupOf(zone) == group);
  }

  /** A zone that moved before its site was added is named for a child, which lacks its past. */
  private int rootOf(int group) {
    Child child = children.get(group);
    return child == null ? group : rootOf(child.parent);
  }

  /** The same, without the groups outside a site from which all its kept zones have moved on. */
  public List<Integer> presentGroupsWithPrefix(ZonePrefix prefix) {
    return groupsWithPrefix(prefix, this::groupOf);
  }

  private List<Integer> groupsWithPrefix(ZonePrefix prefix, ToIntFunction<String> groupOfNamed) {
    SortedSet<Integer> found = new TreeSet<>();
    Range enclosing = enclosingSite(prefix.text());
    (enclosing == null ? shared : enclosing).addTo(found);
    sites.forEach(
        (name, range) -> {
          if (prefix.covers(name)) {
            range.addTo(found);
          }
        });
    namedZones.forEach(
        (zone, group) -> {
          if (prefix.covers(zone)) {
            found.add(groupOfNamed.applyAsInt(zone));
          }
        });
    for (Child child : children.values()) {
      if (found.contains(child.parent) && child.zones.mayHavePrefix(prefix)) {
        found.add(child.group);
      }
    }
    return Collections.unmodifiableList(new ArrayList<>(found));
  }

  /** Whether a group that was split off may have taken zones with that prefix. */
  public boolean mayHaveTaken(int child, ZonePrefix prefix) {
    Child split = children.get(child);
    return split != null && split.zones.mayHavePrefix(prefix);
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
    Child child = children.get(group);
    if (child != null) {
      Range site = sites.get(child.site);
      boolean isShared = child.site.isEmpty() || (site != null && site.isOfRemovedSite);
      return isShared ? Optional.empty() : Optional.of(child.site);
    }
    return sites.entrySet().stream()
        .filter(site -> site.getValue().contains(group) && !site.getValue().isOfRemovedSite)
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
