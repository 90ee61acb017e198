package io.viewq.api.feed;

import java.util.List;

/** One group, as one {@link FeedPage} knows it. */
final class Source {
  enum State {
    /** It may have more events. */
    BEHIND,
    ASKED,
    /** It has answered with events, which wait for the end of the round. */
    OFFERED,
    /** It has no more, as of its last answer. */
    LEVEL,
    /** It is level, and has been asked to wait for its next event. */
    WAITING,
    FAILED,
    /** The reader has not begun it, and is not known to have passed its split. */
    BEHIND_PARENT,
    /** All the reader's zones have left it, and it did not say where its present is. */
    PASSED_OVER
  }

  final int group;
  State state = State.BEHIND;
  long sinceMillis;
  int events;

  /** When it last answered, or was last known to be waiting. */
  long wellMillis;

  boolean hasSaidWhatItGaveAway;

  /** How many of its own splits the reader has passed, as of its last answer. */
  int childrenPassed;

  /** Of that answer: see {@code EventPage.split_cursors}. */
  List<String> splitCursors = List.of();

  /** How many splits it had made by that answer. */
  int childrenMade;

  /** Whether it is {@link State#ASKED} only for a place, and is still behind its parent. */
  boolean isAskedForPlace;

  /** The group behind whose events on this page its own must come, or else itself. */
  int mergedWith;

  Source(int group, long nowMillis) {
    this.wellMillis = nowMillis;
    this.group = group;
    this.mergedWith = group;
  }
}
