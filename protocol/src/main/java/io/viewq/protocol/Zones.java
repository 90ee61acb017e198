package io.viewq.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.protocol.wire.Request;
import java.util.zip.CRC32;

/** Puts zones in groups. Stored data depends on this function, so it can never change. */
public final class Zones {
  // A CRC is linear, so names that differ in a counter would fall into few groups without mixing.
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Zones() {}

  /** Returns the group that a request is for. */
  public static int groupOf(Request request, int groups) {
    return request.hasSearch()
        ? Integer.remainderUnsigned(request.getSearch().getGroup(), groups)
        : groupOf(request.getZone(), groups);
  }

  /** Returns the zone's group, counted from 0. */
  public static int groupOf(String zone, int groups) {
    CRC32 crc = new CRC32();
    crc.update(zone.getBytes(UTF_8));
    return (int) (((crc.getValue() * GOLDEN_RATIO) >>> 32) % groups);
  }
}
