package io.viewq.state.zones;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * One group's giving up of the zones that belong to a site.
 *
 * @param version that of the map which asked for it or called it off, so that an older word on the
 *     same site changes nothing. It is 0 for a site with which the cluster was created
 * @param kept the site's zones that stay in this group, in ascending order
 */
public record ZoneHandover(long version, State state, Set<String> kept) {
  /** Every node and client gets the kept zones with the map, so a group declines to keep more. */
  public static final int MAX_KEPT = 1_000;

  /** Only in {@link #MADE} has the group given anything up. */
  public enum State {
    /** The map asks the group to choose what it keeps. No group stores this. */
    ASKED,
    MADE,
    /** Too many of the zones have state. */
    DECLINED,
    /** The site was given up before it had groups. */
    CALLED_OFF
  }

  public ZoneHandover {
    kept = Collections.unmodifiableSet(new TreeSet<>(kept));
  }

  public ZoneHandover(long version, State state) {
    this(version, state, Set.of());
  }
}
