package io.viewq.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RowCacheTest {
  private static final int ROW_BYTES = 10_000;

  private final CountingStore store = new CountingStore();

  /** Has room for three rows. */
  private final RowCache cache = new RowCache(store, 7 * ROW_BYTES / 2);

  private final RowCodec<String> codec =
      new RowCodec<>() {
        @Override
        public void write(String row, RowWriter out) {
          out.text(row);
        }

        @Override
        public String read(Key key, RowReader in) {
          return in.text();
        }

        @Override
        public int heapBytes(String row) {
          return ROW_BYTES;
        }
      };
  private final Rows<String> rows = rowsIn(cache);

  private Rows<String> rowsIn(RowCache home) {
    return home.rows(Table.ROWS, codec).carriedUnder(Key.tagged(2).build());
  }

  @BeforeEach
  void forgetTheLookUpOfCarriedRows() {
    store.resetCounts();
  }

  @Test
  void firstTextsComeFromStoreAndCacheAndPassOverTheRestOfALargeOne() {
    List<String> zones = List.of("a", "a-1", "a-10", "a-2", "a-deleted", "b", "");
    for (String zone : zones) {
      for (int i = 0; i < (zone.equals("a-deleted") ? 1 : 1_000); i++) {
        rows.put(Key.of(1, zone, "row-" + i), "stored");
      }
    }
    store.write(Checkpoint.ORIGIN, cache::writeBack);
    cache.trim();
    rows.delete(Key.of(1, "a-deleted", "row-0"));
    rows.put(Key.of(1, "a-unwritten", "row"), "cached");
    store.resetCounts();

    assertThat(rows.firstTexts(1, "a", key -> rows.peek(key) != null).distinct())
        .containsExactlyInAnyOrder("a", "a-1", "a-10", "a-2", "a-unwritten");
    assertThat(store.scans).isEqualTo(4);
  }

  private static Key key(int number) {
    return Key.tagged(1).number(number).build();
  }

  private void writeBack() {
    store.write(Checkpoint.ORIGIN, cache::writeBack);
  }

  @Test
  void aShortLivedRowNeverReachesTheStore() {
    rows.create(key(1), "a");
    rows.put(key(1), "b");
    rows.delete(key(1));
    rows.create(key(2), "a");
    rows.discard(key(2));
    writeBack();
    assertThat(rows.get(key(1))).isNull();
    assertThat(store.gets + store.puts + store.deletes).isZero();
  }

  @Test
  void aStoredRowIsDeletedEvenIfItWasCreatedAgainMeanwhile() {
    rows.create(key(1), "a");
    writeBack();
    rows.discard(key(1));
    assertThat(rows.get(key(1))).isNull();
    rows.create(key(1), "b");
    rows.discard(key(1));
    writeBack();
    assertThat(store.contents(Table.ROWS)).isEmpty();
  }

  @Test
  void unwrittenRowsStayAndAskForAWriteBack() {
    for (int i = 0; i < 10; i++) {
      rows.create(key(i), "row " + i);
      cache.trim();
      assertThat(cache.needsWriteBack()).isEqualTo(i >= 2);
    }
    assertThat(rows.get(key(0))).isEqualTo("row 0");
    writeBack();
    assertThat(cache.needsWriteBack()).isFalse();
    assertThat(store.puts).isEqualTo(10);
  }

  @Test
  void aFullCacheCarriesRowsOnlyIfWritingThoseThatArePutAwayMakesRoom() {
    rows.create(key(0), "busy");
    Rows<String> blocks = cache.rows(Table.ARCHIVE, codec);
    blocks.createAway(key(1), "block");
    blocks.createAway(key(2), "block");
    cache.beginCarrying();
    cache.stopCarryingIfFull();
    assertThat(cache.needsWriteBack()).isTrue();
    writeBack();
    assertThat(cache.needsWriteBackSoon()).isFalse();
    assertThat(store.contents(Table.ARCHIVE)).hasSize(2);
    assertThat(store.contents(Table.ROWS)).isEmpty();

    rows.create(key(3), "busy");
    rows.create(key(4), "busy");
    cache.beginCarrying();
    cache.stopCarryingIfFull();
    assertThat(cache.isCarrying()).isFalse();
  }

  @Test
  void aRowThatIsPutAwayLeavesOnceWrittenUnlessItIsPutAgain() {
    rows.putAway(key(1), "a");
    rows.putAway(key(2), "a");
    rows.put(key(2), "b");
    assertThat(rows.peek(key(1))).isEqualTo("a");
    writeBack();
    assertThat(rows.get(key(2))).isEqualTo("b");
    assertThat(store.gets).isZero();
    assertThat(rows.get(key(1))).isEqualTo("a");
    assertThat(store.gets).isEqualTo(1);
  }

  @Test
  void aPackedRowIsFoundAndLaterChangesOverrideIt() {
    rows.pack(key(1), "a");
    rows.pack(key(2), "a");
    rows.pack(key(3), "a");
    assertThat(cache.unwrittenBytes()).isLessThan(ROW_BYTES);
    assertThat(rows.get(key(1))).isEqualTo("a");
    rows.discard(key(1));
    rows.put(key(2), "b");
    writeBack();
    cache.resize(0);

    assertThat(rows.get(key(1))).isNull();
    assertThat(rows.get(key(2))).isEqualTo("b");
    assertThat(rows.get(key(3))).isEqualTo("a");
  }

  @Test
  void whateverFollowsADraftTheStoreEndsUpWithTheLastChanges() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Integer, String> model = new HashMap<>();
    for (int step = 0; step < 50_000; step++) {
      int number = random.nextInt(6);
      Key key = key(number);
      String row = "row " + step;
      int change = random.nextInt(12);
      switch (change) {
        case 0 -> rows.put(key, row);
        case 1 -> rows.putAway(key, row);
        case 2 -> rows.pack(key, row);
        case 3 -> rows.delete(key);
        case 4 -> rows.discard(key);
        case 5 -> rows.discardLarge(key);
        case 6 -> assertThat(rows.get(key)).isEqualTo(model.get(number));
        case 7 -> {
          if (model.putIfAbsent(number, row) == null && rows.get(key) == null) {
            rows.create(key, row);
          }
        }
        case 8 -> {
          writeBack();
          assertThat(rowsIn(new RowCache(store, 0)).get(key(number))).isEqualTo(model.get(number));
          cache.beginCarrying();
        }
        case 9 -> cache.stopCarrying();
        default -> cache.draft(random.nextInt(3 * ROW_BYTES));
      }
      if (change <= 5) {
        model.put(number, change <= 2 ? row : null);
      }
      cache.trim();
    }
  }

  @Test
  void aRowIsCarriedWhileItChangesAndThenGetsItsOwnKey() {
    rows.put(key(1), "old");
    writeBack();
    rows.put(key(1), "a");
    rows.create(key(2), "b");
    cache.beginCarrying();
    writeBack();
    assertThat(store.contents(Table.ROWS)).hasSize(1);

    RowCache restarted = new RowCache(store, 0);
    Rows<String> resumed = rowsIn(restarted);
    assertThat(resumed.get(key(1))).isEqualTo("a");
    resumed.discard(key(1));
    for (int i = 0; i < 2; i++) {
      restarted.beginCarrying();
      store.write(Checkpoint.ORIGIN, restarted::writeBack);
    }

    assertThat(store.contents(Table.INDEXES)).isEmpty();
    assertThat(store.contents(Table.ROWS)).singleElement().asString().startsWith(key(2) + "=");
  }

  @Test
  void countedRowsSpareTheStoreOnlyWhileAllAreCached() {
    Rows<String> before = cache.countedRows(Table.ROWS, codec, key(0));
    before.create(key(1), "a");
    writeBack();
    Rows<String> restarted =
        new RowCache(store, Long.MAX_VALUE).countedRows(Table.ROWS, codec, key(0));
    store.resetCounts();

    assertThat(restarted.get(key(2))).isNull();
    assertThat(restarted.get(key(1))).isEqualTo("a");
    assertThat(store.gets).isEqualTo(2);
    assertThat(restarted.get(key(3))).isNull();
    assertThat(store.gets).isEqualTo(2);
  }

  @Test
  void shrinkingDropsCleanRowsAndKeepsUnwrittenOnes() {
    rows.create(key(1), "a");
    writeBack();
    rows.create(key(2), "b");
    cache.resize(0);
    assertThat(cache.needsWriteBack()).isTrue();
    assertThat(rows.get(key(2))).isEqualTo("b");
    assertThat(rows.get(key(1))).isEqualTo("a");
    assertThat(store.gets).isEqualTo(1);
  }

  @Test
  void theOldestUnreadRowLeavesAndPeekingBringsNoneIn() {
    for (int i = 0; i < 4; i++) {
      rows.create(key(i), "row " + i);
    }
    writeBack();
    rows.peek(key(0));
    rows.get(key(1));
    rows.get(key(0));
    assertThat(store.gets).isEqualTo(2);
    cache.trim();
    rows.get(key(1));
    assertThat(store.gets).isEqualTo(2);
    assertThat(rows.get(key(2))).isEqualTo("row 2");
    assertThat(store.gets).isEqualTo(3);
  }
}
