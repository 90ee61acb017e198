package io.viewq.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Checkpoint;
import io.viewq.group.Invariant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rows that are their own slots. */
class SlotTest {
  private static final class Counter extends Slot {
    long value;

    Counter(Key key) {
      super(key);
    }
  }

  private static final class Codec implements RowCodec<Counter> {
    @Override
    public void write(Counter row, RowWriter out) {
      out.unsigned(row.value);
    }

    @Override
    public Counter read(Key key, RowReader in) {
      Counter row = new Counter(key);
      row.value = in.unsigned();
      return row;
    }

    @Override
    public int heapBytes(Counter row) {
      return 1_000;
    }
  }

  private final CountingStore store = new CountingStore();
  private final RowCache cache = new RowCache(store, 1 << 20);
  private final Rows<Counter> rows = rowsIn(cache);
  private final Counter counter = new Counter(key());

  private static Rows<Counter> rowsIn(RowCache home) {
    return home.countedRows(Table.ROWS, new Codec(), Key.tagged(2).build())
        .carriedUnder(Key.tagged(3).build());
  }

  private static Key key() {
    return Key.of(1, "zone", "é");
  }

  private void writeBack() {
    store.write(Checkpoint.ORIGIN, cache::writeBack);
  }

  private Counter stored() {
    return rowsIn(new RowCache(store, 1 << 20)).get(key());
  }

  @Test
  void aChangeIsWrittenWhateverBecameOfTheLast() {
    List<Runnable> fates =
        List.of(
            () -> {},
            () -> cache.draft(Long.MAX_VALUE),
            this::writeBack,
            () -> {
              cache.beginCarrying();
              cache.draft(Long.MAX_VALUE);
            },
            () -> {
              cache.beginCarrying();
              writeBack();
            });
    rows.create(counter.key, counter);
    for (Runnable fate : fates) {
      rows.changed(counter);
      fate.run();
      counter.value++;
      rows.changed(counter);
      writeBack();

      assertThat(stored().value).isEqualTo(counter.value);
    }
  }

  @Test
  void noKeyKeepsARowThatHasLeftTheCache() {
    rows.create(counter.key, counter);
    List<Key> keys = Stream.of(counter.key, key(), key(), key()).toList();
    for (Key key : keys) {
      for (int again = 0; again < 3; again++) {
        assertThat(rows.get(key)).isSameAs(counter);
      }
      assertThat(key.slot).isSameAs(counter);
    }
    writeBack();
    cache.resize(0);

    assertThat(keys).noneMatch(key -> counter.equals(key.slot));
  }

  @Test
  void aRowThatWasEvictedTakesThePlaceOfItsCopy() {
    rows.create(counter.key, counter);
    writeBack();
    cache.resize(0);
    Counter copy = rows.get(key());
    counter.value = 7;
    rows.changed(counter);

    assertThat(copy.isCached()).isFalse();
    assertThat(rows.get(copy.key)).isSameAs(counter);
    assertThat(rows.count()).isEqualTo(1);
    rows.discard(key());
    assertThat(cache.unwrittenBytes()).as("only its deletion waits").isBetween(1L, 999L);
    writeBack();
    assertThat(stored()).isNull();
  }

  @Test
  void aRowCannotStandForTwoKeys() {
    rows.create(counter.key, counter);

    assertThatThrownBy(() -> rows.put(Key.of(1, "zone", "other"), counter))
        .isInstanceOf(Invariant.Violation.class);
  }

  @Test
  void textsGiveTheKeyOfACachedRowOrAnEqualOne() {
    byte[] message = "--é--".getBytes(UTF_8);
    assertThat(rows.keyOf(1, Name.of("zone"), message, 2, 2)).isEqualTo(key());
    rows.create(counter.key, counter);

    assertThat(rows.keyOf(1, Name.of("zone"), message, 2, 2)).isSameAs(counter.key);
    assertThat(rows.keyOf(1, Name.of("z".repeat(200)), message, 2, 3))
        .isEqualTo(Key.of(1, "z".repeat(200), "é-"));
  }
}
