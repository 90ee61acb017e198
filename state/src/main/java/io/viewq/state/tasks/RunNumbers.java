package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;
import io.viewq.rows.Rows;
import io.viewq.rows.Table;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the runs, and keeps a bit for each that still exists. A merge of their index asks about
 * millions of runs a second, which the store could not answer.
 */
final class RunNumbers {
  private static final int WORDS_PER_PAGE = 64;
  private static final int RUNS_PER_PAGE = WORDS_PER_PAGE * Long.SIZE;

  /** Enough for the pages of a million runs. */
  private static final int KEPT_KEYS = 256;

  private final Rows<long[]> pages;
  private final Ledger ledger;

  /** A key that is kept reaches its cached row without a search. */
  private final @Nullable Key[] keys = new Key[KEPT_KEYS];

  private final long[] pagesOfKeys = new long[KEPT_KEYS];

  RunNumbers(RowCache cache, Ledger ledger) {
    this.pages = cache.rows(Table.INDEXES, new Codec());
    this.ledger = ledger;
  }

  long add() {
    long number = ++ledger.lastRunNumber;
    ledger.liveRuns++;
    flip(number);
    return number;
  }

  void remove(long number) {
    ledger.liveRuns--;
    flip(number);
  }

  boolean isLive(long number) {
    long[] page = pages.get(keyOf(number));
    return page != null && (page[wordOf(number)] >>> number & 1) != 0;
  }

  private void flip(long number) {
    Key key = keyOf(number);
    long[] page = pages.get(key);
    page = page != null ? page : new long[WORDS_PER_PAGE];
    page[wordOf(number)] ^= 1L << number;
    if (page[wordOf(number)] == 0 && Arrays.stream(page).allMatch(word -> word == 0)) {
      pages.delete(key);
    } else {
      pages.put(key, page);
    }
  }

  private Key keyOf(long number) {
    long page = number / RUNS_PER_PAGE;
    int cell = (int) (page % KEPT_KEYS);
    Key key = keys[cell];
    if (key == null || pagesOfKeys[cell] != page) {
      key = Keys.liveRuns(page);
      keys[cell] = key;
      pagesOfKeys[cell] = page;
    }
    return key;
  }

  private static int wordOf(long number) {
    return (int) (number % RUNS_PER_PAGE) / Long.SIZE;
  }

  private static final class Codec implements RowCodec<long[]> {
    @Override
    public void write(long[] page, RowWriter out) {
      Arrays.stream(page).forEach(out::fixed);
    }

    @Override
    public long[] read(Key key, RowReader in) {
      long[] page = new long[WORDS_PER_PAGE];
      Arrays.setAll(page, _ -> in.fixed());
      return page;
    }

    @Override
    public int heapBytes(long[] page) {
      return 16 + Long.BYTES * page.length;
    }
  }
}
