package io.viewq.state.events;

import java.util.SortedMap;

/** Where the reader of a feed stands. A {@link CursorFormat} turns it into text. */
public sealed interface EventCursor {
  /** As {@code after}, it begins at the present. */
  String NOW = "now";

  /**
   * The cursor of a read of one group. It names none, so it outlasts a zone's move.
   *
   * @param site in a zone's feed, the site for which the group was founded, and otherwise empty. A
   *     zone without state passes to a new site, whose events have numbers of their own
   */
  record InGroup(String site, Place place) implements EventCursor {
    public InGroup(Place place) {
      this("", place);
    }
  }

  /**
   * The cursor of a feed by prefix.
   *
   * @param cluster tells the cluster whose groups it names from others, or is 0 if that is unknown
   */
  record InGroups(int cluster, SortedMap<Integer, GroupPlace> places) implements EventCursor {}
}
