package io.viewq.rows.hashes;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.rows.CountingStore;
import io.viewq.rows.Key;
import io.viewq.rows.RowCache;
import io.viewq.rows.RowFuzzer;
import io.viewq.rows.Table;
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
  private final Map<Long, List<Key>> keys = new HashMap<>();
  private RowCache cache;
  private HashIndex index;
  private long clock;
  private int highestBlock;
  private long blocksRead;

  @Override
  public boolean isLive(long block) {
    return block > Integer.MAX_VALUE || !dead.get((int) block);
  }

  @Override
  public boolean areDeadUpTo(long block) {
    return dead.nextClearBit(0) > block;
  }

  @Override
  public long mostKeys() {
    return (long) (highestBlock + 1 - dead.get(0, highestBlock + 1).cardinality())
        * 4
        * KEYS_PER_BLOCK;
  }

  @Override
  public List<Key> keysIn(long block) {
    blocksRead++;
    return keys.get(block);
  }

  @BeforeEach
  void open() {
    cache = new RowCache(store, 1 << 20);
    index = new HashIndex(cache, 1, /* newSalt= */ clock, this, () -> clock);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 300, 30_000})
  void findsTheBlockOfEveryKeyThroughMergesAndRestarts(int additionsPerWriteBack) {
    record Added(long block, long clock) {}
    Random random = new Random(additionsPerWriteBack);
    Map<Integer, List<Added>> model = new HashMap<>();
    int count = Math.min(60_000, 2_000 * additionsPerWriteBack);
    for (clock = 1; clock < count; clock++) {
      int block = (int) clock / KEYS_PER_BLOCK + random.nextInt(3);
      int added = random.nextInt(random.nextBoolean() ? count : 100);
      // As with runs, a key is in one block at a time.
      for (Added earlier :
          model.getOrDefault(added, List.of()).reversed().stream().limit(1).toList()) {
        keys.get(earlier.block()).remove(key(added));
      }
      add(key(added), block);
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
      int sought = random.nextInt(random.nextBoolean() ? count : 100);
      long since = random.nextBoolean() ? 0 : random.nextLong(clock);
      List<Added> all = model.getOrDefault(sought, List.of());
      List<Long> found = Arrays.stream(index.find(key(sought), since)).boxed().toList();
      assertThat(found)
          .isSortedAccordingTo(Comparator.reverseOrder())
          .allMatch(this::isLive)
          .hasSizeLessThan(50);
      if (!all.isEmpty() && all.getLast().clock() > since && isLive(all.getLast().block())) {
        assertThat(found).contains(all.getLast().block());
      }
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
      add(key(i), i / KEYS_PER_BLOCK);
      mostBytes = Math.max(mostBytes, store.bytesGot);
      if (i % 1_000 == 999) {
        writeBack();
      }
    }
    assertThat(mostBytes).isBetween(1L, storedBytes() / 10);
  }

  @Test
  void oneKeyThatIsAddedAgainAndAgainDoesNotHurryALargeMergeThatPrunes() {
    int ids = 20_000;
    int block = 0;
    long mostBlocksRead = 0;
    for (int i = 0; i < 12 * ids; i++) {
      clock++;
      block = i / KEYS_PER_BLOCK;
      add(key(i % ids), block);
      if (i % 1_000 == 999) {
        writeBack();
      }
      if (i % 10_000 == 9_999) {
        blocksRead = 0;
        for (int again = 0; again < 400; again++) {
          add(key(-1), block);
        }
        mostBlocksRead = Math.max(mostBlocksRead, blocksRead);
      }
    }

    assertThat(mostBlocksRead).isLessThan(2 * HashSegment.PART_ENTRIES);
    assertThat(index.find(key(-1), 0)).contains(block).hasSizeLessThan(20);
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
  void itShrinksWithoutAdditionsOnceMostBlocksAreDead() {
    load(0, 200_000);
    dead.set(1, 200_000 / KEYS_PER_BLOCK - 1);
    for (int i = 0; i < 50; i++) {
      writeBack();
    }

    assertThat(storedBytes()).isLessThan(5_000);
    assertThat(index.find(key(0), 0)).containsExactly(0);
  }

  @Test
  void aLoneSegmentShrinksToo() {
    cache.resize(16 << 20);
    clock++;
    for (int i = 0; i < 10_000; i++) {
      add(key(i), i / KEYS_PER_BLOCK);
    }
    writeBack();
    dead.set(1, 10_000 / KEYS_PER_BLOCK);
    writeBack();

    assertThat(storedBytes()).isLessThan(5_000);
    assertThat(index.find(key(0), 0)).containsExactly(0);
  }

  @Test
  void aLookUpSinceSomeTimeReadsOnlyTheSegmentsAfterIt() {
    load(0, 10_000);
    clock++;
    add(key(-1), 7);
    writeBack();
    assertThat(index.find(key(-1), clock - 1)).containsExactly(7);

    open();
    store.resetCounts();
    assertThat(index.find(key(5), clock - 1)).isEmpty();
    assertThat(store.gets).isEqualTo(1);
  }

  @Test
  void aSegmentLivesAsLongAsItsHighestBlockWhicheverCameLast() {
    clock++;
    add(key(1), 9);
    add(key(2), 1);
    writeBack();
    add(key(3), 2);
    writeBack();
    dead.set(0, 9);
    writeBack();

    assertThat(index.find(key(1), 0)).containsExactly(9);
  }

  @Test
  void aMergeThatIsCutShortLeavesNoRowBehind() {
    for (int from = 0; from < 200_000; ) {
      int to = from + 10_000 + from / 4;
      for (; from < to; from++) {
        add(key(from), from);
      }
      dead.set(0, from);
      writeBack();
      assertThat(store.contents(Table.HASHES)).isEmpty();
    }
  }

  @Test
  void entriesBecomeRowsWithoutAWriteBackSoThatTheCacheCountsThem() {
    for (int i = 0; i < 10_000; i++) {
      add(key(i), i / KEYS_PER_BLOCK);
    }

    assertThat(cache.unwrittenBytes()).isGreaterThan(5 * 8_000);
  }

  @Test
  void theHashIsPartOfTheFormat() {
    assertThat(index.hashOf(key(1))).isEqualTo(452646583993L);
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

  private void add(Key key, long block) {
    keys.computeIfAbsent(block, _ -> new ArrayList<>()).add(key);
    highestBlock = Math.max(highestBlock, (int) block);
    index.add(key, block);
  }

  private void load(int from, int to) {
    for (int i = from; i < to; i++) {
      clock++;
      add(key(i), i / KEYS_PER_BLOCK);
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
