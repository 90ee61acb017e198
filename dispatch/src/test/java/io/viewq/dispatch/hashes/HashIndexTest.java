package io.viewq.dispatch.hashes;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.dispatch.store.CountingStore;
import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCache;
import io.viewq.dispatch.store.RowFuzzer;
import io.viewq.dispatch.store.Table;
import io.viewq.group.Checkpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashIndexTest implements HashIndex.Blocks {
  private static final int KEYS_PER_BLOCK = 50;

  private final CountingStore store = new CountingStore();
  private final BitSet dead = new BitSet();
  private RowCache cache;
  private HashIndex index;
  private long clock;

  @Override
  public boolean isLive(long block) {
    return block > Integer.MAX_VALUE || !dead.get((int) block);
  }

  @Override
  public boolean areDeadUpTo(long block) {
    return dead.nextClearBit(0) > block;
  }

  @BeforeEach
  void open() {
    cache = new RowCache(store, 1 << 20);
    index = new HashIndex(cache, 1, /* newSalt= */ clock, this, () -> clock);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 300, 30_000})
  void findsTheLiveBlocksOfEveryKeyThroughMergesAndRestarts(int additionsPerWriteBack) {
    record Added(long block, long clock) {}
    Random random = new Random(additionsPerWriteBack);
    Map<Integer, List<Added>> model = new HashMap<>();
    int keys = Math.min(60_000, 2_000 * additionsPerWriteBack);
    for (clock = 1; clock < keys; clock++) {
      int block = (int) clock / KEYS_PER_BLOCK + random.nextInt(3);
      int added = random.nextInt(keys);
      index.add(key(added), block);
      model.computeIfAbsent(added, _ -> new ArrayList<>()).add(new Added(block, clock));
      if (random.nextInt(KEYS_PER_BLOCK) == 0) {
        dead.set(random.nextBoolean() ? dead.nextClearBit(0) / 2 * 2 : random.nextInt(block + 1));
      }
      if (random.nextInt(additionsPerWriteBack) == 0) {
        writeBack();
        if (random.nextBoolean()) {
          open();
        }
      }
      int sought = random.nextInt(keys);
      long since = random.nextBoolean() ? 0 : random.nextLong(clock);
      List<Added> live =
          model.getOrDefault(sought, List.of()).stream().filter(it -> isLive(it.block())).toList();
      List<Long> found = Arrays.stream(index.find(key(sought), since)).boxed().toList();
      assertThat(found)
          .isSortedAccordingTo(Comparator.reverseOrder())
          .isSubsetOf(live.stream().map(Added::block).toList());
      live.stream()
          .filter(it -> it.clock() > since)
          .forEach(it -> assertThat(found).contains(it.block()));
    }
  }

  @Test
  void anEntryTakesUnderEightBytesAndAMissReadsFewRows() {
    load(0, 200_000);
    assertThat(storedBytes()).isLessThan(8 * 200_000);

    store.resetCounts();
    for (int i = 200_000; i < 201_000; i++) {
      assertThat(index.find(key(i), 0)).isEmpty();
    }
    assertThat(store.gets).isLessThan(7 * 1_000);
  }

  @Test
  void noAdditionPaysForAWholeMerge() {
    long mostBytes = 0;
    for (int i = 0; i < 300_000; i++) {
      store.resetCounts();
      index.add(key(i), i / KEYS_PER_BLOCK);
      mostBytes = Math.max(mostBytes, store.bytesGot);
      if (i % 1_000 == 999) {
        writeBack();
      }
    }
    assertThat(mostBytes).isBetween(1L, storedBytes() / 10);
  }

  @Test
  void deadBlocksLoseTheirEntries() {
    for (int from = 0; from < 400_000; from += 20_000) {
      load(from, from + 20_000);
      dead.set(1, Math.max(1, from / KEYS_PER_BLOCK));
    }
    assertThat(storedBytes()).isLessThan(3 * 8 * 20_000);

    dead.set(0, 400_000);
    writeBack();
    assertThat(store.contents(Table.HASHES)).isEmpty();
  }

  @Test
  void theHashIsPartOfTheFormat() {
    assertThat(Key.of(0x10, "zone", "order-1").saltedHash(7)).isEqualTo(4054819313943373089L);
  }

  @Test
  void aMalformedPageIsReportedAsSuch() {
    Entries entries = new Entries(0);
    entries.add(5, 900);
    entries.add(1L << 39, 7);
    RowFuzzer.fuzz(
        Page.encode(entries, 0, 2),
        row -> new Page(row).collect(0, Long.MAX_VALUE, this, new Entries(0)));
  }

  private void load(int from, int to) {
    for (int i = from; i < to; i++) {
      clock++;
      index.add(key(i), i / KEYS_PER_BLOCK);
      if (i % 1_000 == 999) {
        writeBack();
      }
    }
  }

  private void writeBack() {
    store.write(
        Checkpoint.ORIGIN,
        changes -> {
          index.flush();
          cache.writeBack(changes);
          index.writeBack(changes);
        });
  }

  private long storedBytes() {
    return store.contents(Table.HASHES).stream().mapToLong(row -> row.length() / 2).sum();
  }

  private static Key key(int number) {
    return Key.of(0x10, "zone", "order-" + number);
  }
}
