package io.viewq.rows;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the texts with which some rows' keys begin, such as their zones. It seeks past the further
 * rows of a text that it has found, and reads the store only as far as its stream is used.
 */
final class FirstTexts {
  /** Opening a cursor costs about as much as reading this many keys from one. */
  private static final int KEYS_PER_CURSOR = 256;

  private record Batch(Set<String> texts, byte @Nullable [] nextKey) {}

  private final Store store;
  private final Table table;
  private final int tag;
  private final Predicate<Key> counts;

  FirstTexts(Store store, Table table, int tag, Predicate<Key> counts) {
    this.store = store;
    this.table = table;
    this.tag = tag;
    this.counts = counts;
  }

  /** Sorts before all keys whose first text has the prefix. */
  Key startOf(String prefix) {
    byte[] key = Key.tagged(tag).text(prefix).build().bytes();
    return Key.wrap(Arrays.copyOf(key, key.length - 1));
  }

  /**
   * Sorts after them, since the byte that ends a text is the highest, and no later text is empty.
   */
  Key endOf(String prefix) {
    return Key.of(tag, prefix, "");
  }

  /** Adds the key's text, if the row counts. */
  void add(Key key, Set<String> texts) {
    String text = key.fields().text();
    if (!texts.contains(text) && counts.test(key)) {
      texts.add(text);
    }
  }

  Stream<String> stored(String prefix) {
    byte[] end = endOf(prefix).bytes();
    return Stream.<@Nullable Batch>iterate(
            batch(startOf(prefix).bytes(), end),
            Objects::nonNull,
            last -> last == null || last.nextKey() == null ? null : batch(last.nextKey(), end))
        .flatMap(batch -> Objects.requireNonNull(batch).texts().stream());
  }

  private Batch batch(byte[] from, byte[] end) {
    Set<String> texts = new LinkedHashSet<>();
    try (Cursor cursor = store.scan(table, from, end)) {
      for (int read = 1; cursor.next(); read++) {
        Key key = Key.wrap(cursor.key());
        add(key, texts);
        String text = key.fields().text();
        if (read >= KEYS_PER_CURSOR && texts.contains(text)) {
          byte[] next = endOf(text).bytes();
          return new Batch(texts, Arrays.equals(next, end) ? null : next);
        }
      }
    }
    return new Batch(texts, null);
  }
}
