package io.viewq.api.search;

import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.ZoneTable;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link Sweep} stands among the groups. It visits the children of a group just after that
 * group, and the newest first. So a child that is split off later, whose zones have been listed
 * with the parent's, is already behind the cursor.
 */
final class SearchCursor {
  /**
   * A group's number, its {@link #children} if any, and that group's own cursor unless it is to be
   * listed from its start.
   */
  private static final Pattern PLACE =
      Pattern.compile("([0-9]{1,9})(?:_([0-9]{1,9}))?(?:[.](.+))?");

  private static final String SEPARATOR = "~";

  /**
   * In the text, the place in this group is the number of the last group to be searched. A node
   * with an older map would end too soon. No group has this number, so release 0.3.0 passes it on
   * unread.
   */
  private static final int LAST_GROUP = 60_000;

  private static final Pattern NEWER_GROUP =
      Pattern.compile("^[0-9]{1,9}(?=_[0-9])|(?<=" + SEPARATOR + LAST_GROUP + "[.])[0-9]{1,9}$");

  private final ZonePrefix zonePrefix;
  private int group;
  private @Nullable String within;

  /** How many children the group had at its last answer. */
  private int children;

  /** The children that were split off in the middle of a group's listing, and where that stood. */
  private final SortedMap<Integer, String> begun = new TreeMap<>();

  private SearchCursor(ZonePrefix zonePrefix, int group) {
    this.zonePrefix = zonePrefix;
    this.group = group;
  }

  static SearchCursor first(ZoneTable zones, ZonePrefix zonePrefix) {
    return new SearchCursor(zonePrefix, zones.groupsWithPrefix(zonePrefix).getFirst());
  }

  /** Returns null unless {@link #format} could have made the text. */
  static @Nullable SearchCursor parse(ZoneTable zones, ZonePrefix zonePrefix, String text) {
    List<Matcher> places = Stream.of(text.split(SEPARATOR, -1)).map(PLACE::matcher).toList();
    if (!places.stream().allMatch(Matcher::matches)) {
      return null;
    }
    Matcher present = places.getFirst();
    SearchCursor cursor = new SearchCursor(zonePrefix, Integer.parseInt(present.group(1)));
    cursor.children = present.group(2) == null ? 0 : Integer.parseInt(present.group(2));
    cursor.within = present.group(3);
    for (Matcher place : places.subList(1, places.size())) {
      if (place.group(3) == null) {
        return null;
      }
      cursor.begun.put(Integer.parseInt(place.group(1)), place.group(3));
    }
    cursor.begun.remove(LAST_GROUP);
    // A site that has been added since may have taken the prefix from the group.
    return zones.hasGroup(cursor.group) ? cursor : null;
  }

  /** Whether the text is a cursor that names a group which is newer than the table. */
  static boolean isAhead(ZoneTable zones, String text) {
    return NEWER_GROUP
        .matcher(text)
        .results()
        .map(found -> Integer.parseInt(found.group()))
        .anyMatch(named -> named > zones.sharedGroups() && !zones.hasGroup(named));
  }

  /** A group that some node may not know always has its count, which a made-up number lacks. */
  String format(ZoneTable zones) {
    StringBuilder text = new StringBuilder().append(group);
    text.append(children == 0 && group < zones.sharedGroups() ? "" : "_" + children)
        .append(within == null ? "" : "." + within);
    begun.forEach((child, place) -> text.append(SEPARATOR).append(child).append('.').append(place));
    int last = zones.groupsWithPrefix(zonePrefix).getLast();
    if (last > zones.sharedGroups()) {
      text.append(SEPARATOR).append(LAST_GROUP).append('.').append(last);
    }
    return text.toString();
  }

  int group() {
    return group;
  }

  /** Returns the group's own cursor, unless it is to be listed from its start. */
  @Nullable String within() {
    return within;
  }

  /**
   * Moves past an answer of the group, and returns whether anything is left.
   *
   * @param childrenNow how many the group had as it answered, and the table has
   * @param next the group's own cursor, unless it has no more
   */
  boolean advance(ZoneTable zones, int childrenNow, @Nullable String next) {
    List<Integer> made = zones.childrenOf(group).subList(0, childrenNow);
    List<Integer> wanted = zones.groupsWithPrefix(zonePrefix);
    String asked = within;
    if (asked != null) {
      made.stream()
          .skip(children)
          .filter(wanted::contains)
          .forEach(child -> begun.put(child, asked));
    }
    if (next != null) {
      children = Math.max(children, childrenNow);
      within = next;
      return true;
    }
    OptionalInt following = following(zones, made, wanted);
    group = following.orElse(group);
    children = 0;
    within = begun.remove(group);
    return following.isPresent();
  }

  /** After the last group of an older table, goes on to a site that it lacks, if there is one. */
  boolean moveToNewSite(ZoneTable older, ZoneTable zones) {
    Optional<Integer> first =
        zones.groupsWithPrefix(zonePrefix).stream()
            .filter(it -> !older.hasGroup(it) && zones.parentOf(it).isEmpty())
            .findFirst();
    group = first.orElse(group);
    return first.isPresent();
  }

  private OptionalInt following(ZoneTable zones, List<Integer> made, List<Integer> wanted) {
    int passed = group;
    List<Integer> unvisited = made;
    while (true) {
      OptionalInt newest = unvisited.stream().filter(wanted::contains).mapToInt(it -> it).max();
      OptionalInt parent = zones.parentOf(passed);
      if (newest.isPresent()) {
        return newest;
      } else if (parent.isEmpty()) {
        int root = passed;
        return wanted.stream()
            .filter(it -> it > root && zones.parentOf(it).isEmpty())
            .mapToInt(it -> it)
            .findFirst();
      }
      List<Integer> siblings = zones.childrenOf(parent.getAsInt());
      unvisited = siblings.subList(0, siblings.indexOf(passed));
      passed = parent.getAsInt();
    }
  }
}
