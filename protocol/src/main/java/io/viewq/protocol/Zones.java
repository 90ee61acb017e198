package io.viewq.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32;

/** The hash behind {@link ZoneTable}. Stored data depends on it, so it can never change. */
public final class Zones {
  // A CRC is linear, so names that differ in a counter would fall into few groups without mixing.
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Zones() {}

  /** Returns which of that many groups the zone falls in, counted from 0. */
  public static int groupOf(String zone, int groups) {
    CRC32 crc = new CRC32();
    crc.update(zone.getBytes(UTF_8));
    return (int) (((crc.getValue() * GOLDEN_RATIO) >>> 32) % groups);
  }
}
