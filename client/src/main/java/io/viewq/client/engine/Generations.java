package io.viewq.client.engine;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A worker's sessions are numbered, and each one's name ends with its number. */
public final class Generations {
  private static final Pattern LAST_NUMBER = Pattern.compile("[0-9]+$");

  private Generations() {}

  public static OptionalLong of(String sessionId) {
    Matcher number = LAST_NUMBER.matcher(sessionId);
    return number.find() ? OptionalLong.of(Long.parseLong(number.group())) : OptionalLong.empty();
  }
}
