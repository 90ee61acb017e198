package io.viewq.state.sessions;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A session's name is a prefix and then a number, which no other session of its group has. */
public final class SessionNames {
  /** No session's number has more, and no number with so many overflows. */
  private static final int MOST_DIGITS = 18;

  private SessionNames() {}

  /** Takes any text, and returns 0 if it does not end with a number. */
  public static long numberIn(String name) {
    byte[] utf8 = name.getBytes(UTF_8);
    return numberIn(utf8, 0, utf8.length);
  }

  /** The same for the name in that part of the array. */
  public static long numberIn(byte[] bytes, int from, int length) {
    long number = 0;
    long unit = 1;
    int least = Math.max(from, from + length - MOST_DIGITS);
    for (int at = from + length - 1; at >= least && bytes[at] >= '0' && bytes[at] <= '9'; at--) {
      number += (bytes[at] - '0') * unit;
      unit *= 10;
    }
    return number;
  }
}
