package io.viewq.api.backend;

import io.viewq.group.Epoch;
import io.viewq.group.log.Mark;
import java.util.HexFormat;

/** The text of a {@code log_end}: the epoch's counter and nonce, and the index, in hexadecimal. */
public final class LogEnds {
  private static final int DIGITS = 16;

  private LogEnds() {}

  public static String format(Mark end) {
    return "%016x%016x%016x".formatted(end.epoch().counter(), end.epoch().nonce(), end.index());
  }

  /**
   * Reverses {@link #format}.
   *
   * @throws IllegalArgumentException if the text is not from there
   */
  public static Mark parse(String text) {
    if (text.length() != 3 * DIGITS) {
      throw new IllegalArgumentException("a log's end has " + 3 * DIGITS + " digits");
    }
    return new Mark(new Epoch(part(text, 0), part(text, 1)), part(text, 2));
  }

  private static long part(String text, int number) {
    return HexFormat.fromHexDigitsToLong(text, number * DIGITS, (number + 1) * DIGITS);
  }
}
