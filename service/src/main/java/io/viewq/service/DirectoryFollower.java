package io.viewq.service;

import io.viewq.protocol.wire.Reply;
import io.viewq.state.Refusals;
import io.viewq.state.StateMachine;
import io.viewq.state.access.RevocationSource;
import io.viewq.state.validation.ValidRequest;
import io.viewq.state.zones.ZoneSource;
import org.jspecify.annotations.Nullable;

/**
 * Brings the directory's level, zones and revocations into a group, and knows which it still lacks.
 */
final class DirectoryFollower {
  private final StateMachine state;
  private final ServingState standing;
  private final SentMessages sentMessages;
  private @Nullable RevocationCopier copier;
  private @Nullable ZoneFollower zoneFollower;
  private volatile @Nullable Unconfirmed unconfirmed;

  DirectoryFollower(StateMachine state, ServingState standing, SentMessages sentMessages) {
    this.state = state;
    this.standing = standing;
    this.sentMessages = sentMessages;
  }

  void setRevocationSource(RevocationSource source) {
    copier = new RevocationCopier(state, sentMessages, source);
    publishUnconfirmed();
  }

  void setZoneSource(ZoneSource source) {
    zoneFollower = new ZoneFollower(state, sentMessages, source);
  }

  @Nullable Unconfirmed unconfirmed() {
    return unconfirmed;
  }

  void publishUnconfirmed() {
    if (copier != null && !state.takesTokens()) {
      unconfirmed = Unconfirmed.REVOCATIONS;
    } else if (!knowsItsZones()) {
      unconfirmed = Unconfirmed.ZONES;
    } else if (unconfirmed != null) {
      unconfirmed = null;
    }
  }

  /** Whether clients are refused until the directory has answered. */
  boolean isAwaited() {
    return (copier != null && !state.takesTokens()) || !knowsItsZones();
  }

  /** Any zone may have left since the disks that a group was recovered from were written. */
  @Nullable Reply doubtAbout(ValidRequest request) {
    if (request.bearer() != null && !state.takesTokens()) {
      return Refusals.REVOCATIONS_UNKNOWN;
    }
    return knowsItsZones() ? null : Refusals.OWNER_UNKNOWN;
  }

  void tick() {
    if (standing.isServing() && standing.isSequencer()) {
      state.level().sendIfBehind(sentMessages::sendLevel);
    }
    if (copier != null) {
      copier.giveToNode();
    }
    if (standing.isServing() && standing.isSequencer()) {
      if (zoneFollower != null) {
        zoneFollower.sendIfDue();
      }
      if (copier != null) {
        copier.sendIfDue();
      }
    }
  }

  private boolean knowsItsZones() {
    return zoneFollower == null || state.zones().isConfirmedIn(state.era());
  }
}
