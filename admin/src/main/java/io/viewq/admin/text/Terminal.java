package io.viewq.admin.text;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Keeps users' text from moving the cursor, starting lines or reordering what is around it. */
public final class Terminal {
  private static final int DELETE = 0x7f;
  private static final Pattern ESCAPE = Pattern.compile("\\\\u(\\p{XDigit}{4})");

  /** A token's two JSON objects and its signature, which is the secret part. */
  private static final Pattern TOKEN = Pattern.compile("\\beyJ[\\w-]++\\.eyJ[\\w-]++\\.[\\w-]++");

  private Terminal() {}

  /** Writes control characters, invisible ones and unusual spaces as JSON would escape them. */
  public static String escape(String text) {
    return escape(text, Terminal::isPlain);
  }

  /**
   * Returns equal JSON. Beyond ASCII it has such characters only in strings, which may escape them.
   */
  public static String escapeInJson(String json) {
    return escape(json, point -> point < DELETE || isPlain(point));
  }

  /**
   * Returns a name as it was typed and, if it may be a copy of an escaped one, as that really is.
   */
  public static List<String> readingsOf(String typed) {
    String unescaped =
        ESCAPE
            .matcher(typed)
            .replaceAll(
                escape ->
                    Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(escape.group(1), 16))));
    return Stream.of(typed, unescaped).distinct().toList();
  }

  /** Prints a failure or a warning. */
  public static void complain(PrintWriter err, String message) {
    err.println("viewq: " + escape(withoutTokens(message)));
  }

  /** Errors quote what they were given, which may be a token in the wrong place, and get logged. */
  public static String withoutTokens(String message) {
    return TOKEN.matcher(message).replaceAll("(a token, not shown)");
  }

  /** Returns a constant's name as the API spells it. */
  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Writes ascending numbers like {@code 0-3,7}. */
  public static String ranges(List<Integer> numbers) {
    StringJoiner text = new StringJoiner(",");
    int start = 0;
    for (int end = 1; end <= numbers.size(); end++) {
      if (end == numbers.size() || numbers.get(end) != numbers.get(end - 1) + 1) {
        text.add(numbers.get(start) + (end - 1 > start ? "-" + numbers.get(end - 1) : ""));
        start = end;
      }
    }
    return text.toString();
  }

  private static String escape(String text, IntPredicate isKept) {
    StringBuilder escaped = new StringBuilder(text.length());
    for (int point : text.codePoints().toArray()) {
      if (isKept.test(point)) {
        escaped.appendCodePoint(point);
      } else {
        for (char unit : Character.toChars(point)) {
          escaped.append("\\u%04x".formatted((int) unit));
        }
      }
    }
    return escaped.toString();
  }

  private static boolean isPlain(int point) {
    return switch (Character.getType(point)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          false;
      case Character.SPACE_SEPARATOR -> point == ' ';
      default -> true;
    };
  }
}
