package io.viewq.protocol;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** The text of the times of tasks and events. */
public final class Times {
  /** Always three decimals, so that times sort as text. */
  private static final DateTimeFormatter RFC_3339 =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private Times() {}

  /** Takes milliseconds since 1970, and returns RFC 3339 in UTC. */
  public static String format(long millis) {
    return RFC_3339.format(Instant.ofEpochMilli(millis));
  }
}
