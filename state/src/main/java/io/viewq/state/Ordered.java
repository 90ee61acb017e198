package io.viewq.state;

import io.viewq.protocol.wire.Request;
import io.viewq.state.access.RevokedTokens;
import io.viewq.state.tasks.Hold;
import io.viewq.state.tasks.LogVersion;
import io.viewq.state.tasks.RequeuesDue;
import io.viewq.state.tasks.WallClock;
import io.viewq.state.zones.ZoneSet;

/** A {@link LogMessage} as it is read once it has its place in the order. */
public sealed interface Ordered
    permits LoggedWrite,
        Ordered.Revocations,
        Ordered.Zones,
        Ordered.Level,
        Ordered.Resume,
        Ordered.AboutSession,
        Ordered.Timer,
        Ordered.LeaseNotice {
  LogVersion version();

  long tag();

  /** Returns the sender's wall clock minus group time, or {@link WallClock#NO_OFFSET}. */
  default long wallOffsetMillis() {
    return this instanceof AboutSession about
        ? about.terms().wallOffsetMillis()
        : WallClock.NO_OFFSET;
  }

  /** Adds to the {@link RevocationTable}, which is then complete in that era. */
  record Revocations(LogVersion version, long tag, long completesEra, RevokedTokens change)
      implements Ordered {}

  /** Brings the {@link OwnedZones} up to a map, which is then confirmed in that era, unless 0. */
  record Zones(LogVersion version, long tag, long confirmsEra, ZoneSet wanted) implements Ordered {}

  /** Raises the {@link GroupLevel}. */
  record Level(LogVersion version, long tag, int level) implements Ordered {}

  /** Ends all or part of the group's quarantine. */
  record Resume(LogVersion version, long tag, Request request) implements Ordered {}

  /** A {@code resolve}, or the opening of a session. */
  record AboutSession(LogVersion version, long tag, RequestTiming terms, Request request)
      implements Ordered {}

  /**
   * Ends the delays that are due, and marks the time. Its own times are group times.
   *
   * @param leasesDueByMillis it ends no lease that is due later
   * @param requeuesDue it requeues no task whose lease is due later
   * @param graceEndMillis no lease may end before this
   * @param mostRequeues it requeues no more tasks, and leaves the later leases due
   * @param firstKeptEvent the number from which on the sender keeps events
   * @param mayPurge whether a purge may take a turn. Before {@link LogVersion#V8} it always may
   */
  record Timer(
      LogVersion version,
      long tag,
      long leasesDueByMillis,
      long graceEndMillis,
      int mostRequeues,
      RequeuesDue requeuesDue,
      long firstKeptEvent,
      long wallOffsetMillis,
      boolean mayPurge)
      implements Ordered {}

  /** Keeps the lease of a holder whose command the disks had no room for. */
  record LeaseNotice(LogVersion version, long tag, String zone, Hold hold) implements Ordered {}
}
