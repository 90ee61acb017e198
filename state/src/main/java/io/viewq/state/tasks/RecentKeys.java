package io.viewq.state.tasks;

import io.viewq.rows.Key;
import java.util.Arrays;

/**
 * Lets one replica look a new id up for all. The store is slow to find that it lacks an id, so only
 * the sender of an enqueue asks it, and says at which ticket the id was free. It is still free
 * unless such a task has been created since, and this class can nearly always rule that out. The
 * same goes for a lock that no task had.
 *
 * <p>Where it cannot, the id is looked for among the tasks since that ticket. So no answer depends
 * on it, and it is not stored.
 */
final class RecentKeys {
  /** The filters can then reach back 32,768 tasks or more, which a bulk load may have in flight. */
  private static final int MOST_WORDS = 1 << 13;

  /**
   * Most senders' word is a few tasks old, and filters of this size stay in the processor's cache.
   */
  private static final int LEAST_WORDS = 1 << 7;

  /** A node with many groups gives each less. */
  private static final int CACHE_BYTES_PER_WORD = 256;

  /** Under one key in a hundred then passes for another. */
  private static final int TASKS_PER_WORD = 4;

  private final Ledger ledger;
  private final int mostWords;

  // Bloom filters of the keys of the latest tasks, and of those before them.
  private long[] newer;
  private long[] older;

  private int newerTasks;

  /** The newer filter has the tasks that were created after this ticket. */
  private long newerSince;

  /** The most tickets by which a sender's word has been behind, since the newer filter began. */
  private long longestLag;

  /** Nothing is known of the tasks that were created up to this ticket. */
  private long horizon;

  /** What senders saw up to this ticket may belong to a history that was lost. */
  private long distrusted;

  RecentKeys(Ledger ledger, long cacheBytes) {
    this.mostWords =
        Integer.highestOneBit(Math.clamp(cacheBytes / CACHE_BYTES_PER_WORD, 1, MOST_WORDS));
    this.newer = new long[Math.min(LEAST_WORDS, mostWords)];
    this.older = new long[1];
    this.ledger = ledger;
    forgetAll();
  }

  /**
   * Must hear of every new task, and of its lock, and of the lock of a dead task that is revived.
   */
  void note(Key key) {
    if (newerTasks == newer.length * TASKS_PER_WORD) {
      beginNewFilter();
    }
    newer[wordOf(key, newer)] |= bitsOf(key);
    newerTasks++;
  }

  /**
   * Whether it is certain that no task with that key, or with the lock that has it, has been
   * created since the ticket.
   */
  boolean isNoneSince(long ticket, Key key) {
    if (trusted(ticket) == 0) {
      return false;
    }
    longestLag = Math.max(longestLag, ledger.lastTicket() - ticket);
    return horizon < ticket && lacks(newer, key) && (newerSince <= ticket || lacks(older, key));
  }

  /** Stops relying on what senders saw up to now. */
  void forgetAll() {
    horizon = ledger.lastTicket();
    distrusted = horizon;
  }

  /** Returns the ticket if what a sender saw then can be relied on, and otherwise 0. */
  long trusted(long ticket) {
    return distrusted < ticket && ticket <= ledger.lastTicket() ? ticket : 0;
  }

  /** It gets room for several times the lag, but shrinks slowly, since a load comes in bursts. */
  private void beginNewFilter() {
    long wanted = Math.max(Math.max(4 * longestLag, LEAST_WORDS), newer.length / 2);
    int words = Integer.highestOneBit((int) Math.min(wanted, mostWords));
    long[] oldest = older;
    older = newer;
    if (oldest.length == words) {
      Arrays.fill(oldest, 0);
      newer = oldest;
    } else {
      newer = new long[words];
    }
    newerTasks = 0;
    longestLag = 0;
    horizon = Math.max(horizon, newerSince);
    newerSince = ledger.lastTicket();
  }

  private static boolean lacks(long[] filter, Key key) {
    return (bitsOf(key) & ~filter[wordOf(key, filter)]) != 0;
  }

  private static int wordOf(Key key, long[] filter) {
    return key.hashCode() & (filter.length - 1);
  }

  /** Three bits, chosen by the hash's upper 18. A shift takes six bits of its distance. */
  private static long bitsOf(Key key) {
    int hash = key.hashCode();
    return 1L << (hash >>> 14) | 1L << (hash >>> 20) | 1L << (hash >>> 26);
  }
}
