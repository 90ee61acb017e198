package io.viewq.state.events;

import io.viewq.protocol.ZonePrefix;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import java.util.List;
import java.util.function.Predicate;

/**
 * The zones whose events a feed has: the one with this name, or all that begin with it.
 *
 * @param withSiteZone see {@link ZonePrefix}
 * @param innerSites likewise
 */
public record Scope(String name, boolean isPrefix, boolean withSiteZone, List<String> innerSites) {
  public Scope(String name, boolean isPrefix, boolean withSiteZone) {
    this(name, isPrefix, withSiteZone, List.of());
  }

  public Scope(String name, boolean isPrefix) {
    this(name, isPrefix, /* withSiteZone= */ false);
  }

  /** Takes a request with {@code read_events}. */
  public static Scope of(Request request) {
    ReadEvents read = request.getReadEvents();
    return request.getZone().isEmpty()
        ? new Scope(read.getZonePrefix(), true, read.getWithSiteZone(), read.getInnerSitesList())
        : new Scope(request.getZone(), false);
  }

  public ZonePrefix asPrefix() {
    return ZonePrefix.of(name, withSiteZone).without(innerSites);
  }

  public boolean has(String zone) {
    return zones().test(zone);
  }

  /** Returns {@link #has} for many zones. */
  Predicate<String> zones() {
    return isPrefix ? asPrefix()::covers : name::equals;
  }
}
