package io.viewq.client.engine;

import java.time.Duration;
import java.util.List;

/** What the client's builder collected. */
public final class Settings {
  final List<Address> seeds;
  final List<Address> standbyNodes;
  final Credentials credentials;
  final int maxPending;
  final boolean standby;
  final long minHedgeDelayMillis;
  final long pingIntervalMillis;

  public Settings(
      List<Address> seeds,
      List<Address> standbyNodes,
      Credentials credentials,
      int maxPending,
      boolean standby,
      Duration minHedgeDelay,
      Duration pingInterval) {
    this.seeds = seeds;
    this.standbyNodes = standbyNodes;
    this.credentials = credentials;
    this.maxPending = maxPending;
    this.standby = standby;
    this.minHedgeDelayMillis = minHedgeDelay.toMillis();
    this.pingIntervalMillis = pingInterval.toMillis();
  }
}
