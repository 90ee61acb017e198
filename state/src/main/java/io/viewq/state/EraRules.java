package io.viewq.state;

import io.viewq.group.View;
import io.viewq.protocol.Replies;
import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Resumed;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.Quarantine;
import io.viewq.state.tasks.TaskBoard;

/**
 * The part of the {@link StateMachine} that begins an era, and resumes zones after that. It is the
 * one rule for every way in which a group goes on without entries that may have been acknowledged.
 */
record EraRules(StateMachine state) {
  /** Only releases with this level can read an era's first view. */
  static final int LEVEL = 3;

  private static final Reply TOO_MANY_PREFIXES =
      Replies.failure(
          ErrorCode.TOO_LARGE,
          "The group has been resumed for %d prefixes. Give a shorter one, or none."
              .formatted(Quarantine.MOST_PREFIXES));

  /**
   * Applies an era's first view.
   *
   * @param tokenOffset how far into the era's numbers its tokens begin
   */
  void begin(long tokenOffset) {
    long position = state.checkpoint().position();
    long firstNumber = StateMachine.numbersPassedOverAt(state.checkpoint());
    // The entry that raised the level may be among those that are lost.
    state.level().raiseTo(LEVEL, position);
    state.sessions().endAllBelow(firstNumber + position);
    state.board().skipTokensTo(firstNumber + tokenOffset);
    state.board().beginQuarantine(state.era(), lastPositionBefore(position));
  }

  /** A restore's own view has taken a position that the old history gave to a lost entry. */
  private long lastPositionBefore(long position) {
    boolean followsRestore =
        state.checkpoint().views().stream()
            .filter(it -> it.position() == position - 1)
            .anyMatch(it -> it.view().cause() == View.Cause.RESTORED && !it.view().founded());
    return position - (followsRestore ? 2 : 1);
  }

  Outcome apply(Resume resume, LogVersion version, long position) {
    TaskBoard board = state.board();
    Quarantine quarantine = board.quarantine();
    ZonePrefix asked = ZonePrefix.of(resume.getZonePrefix(), resume.getWithSiteZone());
    ZonePrefix prefix = coversAllZones(asked) ? ZonePrefix.of("") : asked;
    if (quarantine.era() == resume.getEra() && quarantine.mayCoverSomeOf(prefix)) {
      if (quarantine.isRenewingTokens()) {
        return () -> Refusals.RENEWING_TOKENS;
      } else if (!quarantine.hasRoomFor(prefix)) {
        return () -> TOO_MANY_PREFIXES;
      }
      board.resume(prefix);
      // As after an outage, holders need time to come back and extend.
      long heldUntilMillis = state.checkpoint().timeMillis() + StateMachine.LEASE_GRACE_MILLIS;
      board.holdLeasesUntil(heldUntilMillis);
      if (version.isAtLeast(LogVersion.V9)) {
        board.holdGracesUntil(heldUntilMillis);
      }
    }
    Resumed.Builder resumed = Resumed.newBuilder();
    if (quarantine.era() != 0) {
      resumed.setQuarantine(quarantine.describe(asked).setGroup(resume.getGroup()));
    }
    return () -> Reply.newBuilder().setPosition(position).setResumed(resumed).build();
  }

  /** Whether the worker must not hear of its tasks yet, since it would carry them out. */
  boolean holdsBack(String zone, String worker) {
    return state.board().quarantine().covers(zone) && state.board().isHolder(zone, worker);
  }

  /** The name of each zone of a site's group begins with that of the site. */
  private boolean coversAllZones(ZonePrefix prefix) {
    return prefix.includes(ZonePrefix.ofSite(state.zones().share().site()));
  }
}
