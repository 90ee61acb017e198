package io.viewq.state.tasks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Set;
import java.util.function.Predicate;

/** Makes up ids for tasks that come without one. A ticket in each keeps them apart. */
public final class TaskIds {
  private static final String MADE_UP = "vq-";
  private static final byte[] MADE_UP_BYTES = MADE_UP.getBytes(UTF_8);

  /** A client may name a task with a control character in its id, but not create one. */
  private static final char RESERVED = '\u0001';

  private static final String REPLY = "reply" + RESERVED;

  private TaskIds() {}

  static String forReply(Ledger ledger) {
    return REPLY + Long.toString(ledger.nextTicket(), Character.MAX_RADIX);
  }

  public static boolean isOfReply(String id) {
    return id.startsWith(REPLY);
  }

  /** Whether a producer has chosen the id, and so may send it again. */
  public static boolean isGiven(String id) {
    return !isOfReply(id) && !id.startsWith(MADE_UP);
  }

  /**
   * Returns an id that is not taken. That needs no look-up unless a client has imitated such ids.
   * The zone's hash is there so that a task that is copied to another zone finds its id free.
   *
   * <p>Tasks that were copied from another cluster may have taken any number of the coming ids, so
   * trying one after another would have no bound.
   *
   * @param reserved further ids that count as taken
   */
  static String madeUp(Tables tables, String zone, Set<String> reserved, long nowMillis) {
    Predicate<String> isFree =
        id ->
            !reserved.contains(id)
                && !(tables.ledger().idImitated && tables.isTaken(Keys.task(zone, id), nowMillis));
    String id =
        MADE_UP
            + Integer.toUnsignedString(zone.hashCode(), Character.MAX_RADIX)
            + '-'
            + Long.toString(tables.ledger().nextTicket(), Character.MAX_RADIX);
    if (isFree.test(id)) {
      return id;
    }

    String timed = id + '-' + Long.toString(nowMillis, Character.MAX_RADIX);
    return isFree.test(timed) ? timed : id + RESERVED;
  }

  /** Whether that part of the array spells an id like those of {@link #madeUp}. */
  static boolean looksMadeUp(byte[] id, int from, int length) {
    int prefix = MADE_UP_BYTES.length;
    return length >= prefix
        && id[from] == MADE_UP_BYTES[0]
        && Arrays.equals(id, from, from + prefix, MADE_UP_BYTES, 0, prefix);
  }
}
