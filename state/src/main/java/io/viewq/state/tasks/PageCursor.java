package io.viewq.state.tasks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a listing goes on. It has ranks rather than a task, so it works on any replica and whatever
 * has become of the tasks already listed.
 *
 * @param frame in a search, the rank of the queue that was being listed; in a listing by token, the
 *     rank at which it ends; in a listing of ready tasks, what it knows of updates
 * @param task the lowest rank that belongs on the next page
 */
record PageCursor(Rank frame, Rank task) {
  private static final String RANK = "-([0-9a-f]{1,16})".repeat(3) + "-([0-9a-f]{1,15})";
  private static final Pattern FORM = Pattern.compile("([a-z_]+)" + RANK + RANK);
  private static final Pattern OPAQUE_FORM =
      Pattern.compile("([a-z_]+)_([0-9a-f]{16})((?:[0-9a-f]{2}){1,140})");

  static PageCursor parse(String kind, String cursor) throws Refusal {
    Matcher opaque = OPAQUE_FORM.matcher(cursor);
    if (!opaque.matches()) {
      return parsePlain(kind, cursor);
    }
    long hash = number(opaque, 2);
    byte[] ranks = masked(HexFormat.of().parseHex(opaque.group(3)), hash);
    if (hashOf(ranks) != hash) {
      throw Refusal.badCursor();
    }
    return parsePlain(kind, opaque.group(1) + new String(ranks, US_ASCII));
  }

  private static PageCursor parsePlain(String kind, String cursor) throws Refusal {
    Matcher parts = FORM.matcher(cursor);
    if (!parts.matches() || !parts.group(1).equals(kind)) {
      throw Refusal.badCursor();
    }
    return new PageCursor(rank(parts, 2), rank(parts, 6));
  }

  static boolean isOf(String kind, String cursor) {
    return cursor.startsWith(kind + "-") || cursor.startsWith(kind + "_");
  }

  /** Returns null if there is no such rank, because the listing has ended. */
  @Nullable PageCursor movedTo(@Nullable Rank next) {
    return next == null ? null : new PageCursor(frame, next);
  }

  /**
   * Returns a form that spells out no number, since a ticket can be a claim token. This is no
   * encryption, which would gain nothing: tokens are consecutive, and only their holders may use
   * them.
   */
  String formatOpaque(String kind) {
    byte[] ranks = format("").getBytes(US_ASCII);
    long hash = hashOf(ranks);
    return kind
        + "_"
        + HexFormat.of().toHexDigits(hash)
        + HexFormat.of().formatHex(masked(ranks, hash));
  }

  private static long hashOf(byte[] ranks) {
    return Hashing.komihash5_0().hashBytesToLong(ranks);
  }

  /** It is its own inverse. */
  private static byte[] masked(byte[] bytes, long seed) {
    byte[] masked = new byte[bytes.length];
    for (int i = 0; i < bytes.length; i++) {
      masked[i] = (byte) (bytes[i] ^ Hashing.komihash5_0().hashLongLongToLong(seed, i));
    }
    return masked;
  }

  String format(String kind) {
    return kind + format(frame) + format(task);
  }

  private static String format(Rank rank) {
    return "-%x-%x-%x-%x".formatted(rank.queue(), rank.value(), rank.readyMillis(), rank.ticket());
  }

  private static Rank rank(Matcher parts, int first) {
    return new Rank(
        number(parts, first),
        number(parts, first + 1),
        number(parts, first + 2),
        number(parts, first + 3));
  }

  private static long number(Matcher parts, int group) {
    return HexFormat.fromHexDigitsToLong(parts.group(group));
  }
}
