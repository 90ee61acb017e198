package io.viewq.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Function;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** The rules behind {@link ZoneTable}. Stored data depends on them, so they can never change. */
public final class Zones {
  // A CRC is linear, so names that differ in a counter would fall into few groups without mixing.
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Zones() {}

  /** Returns which of that many groups the zone falls in, counted from 0. */
  public static int groupOf(String zone, int groups) {
    return (int) (((crcOf(zone) * GOLDEN_RATIO) >>> 32) % groups);
  }

  /** Whether the zone is in the half that the salt picks. Other salts pick unrelated halves. */
  static boolean isInHalf(String zone, int salt) {
    long hash = (crcOf(zone) | (long) salt << 32) * GOLDEN_RATIO;
    hash = (hash ^ hash >>> 32) * GOLDEN_RATIO;
    return (hash ^ hash >>> 32) * GOLDEN_RATIO < 0;
  }

  private static long crcOf(String zone) {
    CRC32 checksum = new CRC32();
    checksum.update(zone.getBytes(UTF_8));
    return checksum.getValue();
  }

  /** Whether the name is the site's, alone or before a dash. Every name is within the empty one. */
  public static boolean isWithin(String name, String site) {
    return name.startsWith(site)
        && (site.isEmpty() || name.length() == site.length() || name.charAt(site.length()) == '-');
  }

  /**
   * Looks up each site that the zone could be within, longest first, and returns the first find.
   */
  public static <T> @Nullable T ofLongestSite(String zone, Function<String, @Nullable T> bySite) {
    for (int end = zone.length(); end > 0; end = zone.lastIndexOf('-', end - 1)) {
      T found = bySite.apply(zone.substring(0, end));
      if (found != null) {
        return found;
      }
    }
    return null;
  }
}
