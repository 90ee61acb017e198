package io.viewq.state.events;

import io.viewq.protocol.wire.Request;

/** The zones whose events a feed has: the one with this name, or all that begin with it. */
public record Scope(String name, boolean isPrefix) {
  /** Takes a request with {@code read_events}. */
  public static Scope of(Request request) {
    return request.getZone().isEmpty()
        ? new Scope(request.getReadEvents().getZonePrefix(), true)
        : new Scope(request.getZone(), false);
  }

  public boolean has(String zone) {
    return isPrefix ? zone.startsWith(name) : zone.equals(name);
  }
}
