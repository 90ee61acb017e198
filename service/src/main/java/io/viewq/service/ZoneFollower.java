package io.viewq.service;

import io.viewq.protocol.ZonePrefix;
import io.viewq.state.StateMachine;
import io.viewq.state.zones.ZoneHandover;
import io.viewq.state.zones.ZoneSet;
import io.viewq.state.zones.ZoneSource;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * While this replica is the sequencer, logs what the map asks of the group's {@link OwnedZones},
 * and tells the directory what has come of it.
 */
final class ZoneFollower {
  private final StateMachine state;
  private final SentMessages sentMessages;
  private final ZoneSource source;

  /** The map's and the group's shares when they were last found to agree. */
  private @Nullable ZoneSet agreedWanted;

  private @Nullable ZoneSet agreedOwn;
  private long askedEra;
  private long ticket;

  ZoneFollower(StateMachine state, SentMessages sentMessages, ZoneSource source) {
    this.state = state;
    this.sentMessages = sentMessages;
    this.source = source;
  }

  @SuppressWarnings("ReferenceEquality") // Both shares keep one object until they change.
  void sendIfDue() {
    if (sentMessages.hasZonesInFlight()) {
      return;
    }
    // The answer is read first, since the map must be as new as that.
    boolean confirms = !state.zones().isConfirmedIn(state.era()) && isAnsweredInThisEra();
    ZoneSet wanted = source.wanted();
    ZoneSet own = state.zones().share();
    if (!confirms && wanted == agreedWanted && own == agreedOwn) {
      return;
    }
    // After a recovery, this node's map may ask for a child that has long been made.
    boolean forks = state.zones().isConfirmedIn(state.era()) && own.forkAskedBy(wanted).isPresent();
    if (confirms || forks || own.isBehind(wanted)) {
      sentMessages.sendZones(wanted, confirms ? askedEra : 0);
      return;
    }
    Map<String, ZoneHandover> news = own.unreported(wanted);
    news.forEach(
        (site, cession) -> {
          if (!awaitsResume(site, wanted)) {
            source.report(site, cession, state.lastNumber());
          }
        });
    // A restored cluster's map lacks those whose owners were started empty.
    Set<String> unmapped = new HashSet<>(own.keptByOthers());
    unmapped.removeAll(wanted.keptByOthers());
    if (!unmapped.isEmpty()) {
      source.reportKeptByOthers(own.site(), unmapped);
    } else if (news.isEmpty()) {
      agreedWanted = wanted;
      agreedOwn = own;
    }
  }

  /**
   * A new site opens once its zones' former owners have reported, and has no quarantine. A zone
   * that seems unused here may have lost all its tasks, while robots still carry them out.
   */
  private boolean awaitsResume(String site, ZoneSet wanted) {
    ZoneHandover asked = wanted.cessions().get(site);
    return asked != null
        && asked.state() == ZoneHandover.State.ASKED
        && state.board().quarantine().mayCoverSomeOf(ZonePrefix.ofSite(site));
  }

  private boolean isAnsweredInThisEra() {
    if (askedEra != state.era()) {
      askedEra = state.era();
      ticket = source.ask();
    }
    return source.isAnswered(ticket);
  }
}
