package io.viewq.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.rows.Key;
import io.viewq.rows.PendingWrite;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFilterTest {
  private static final KeySpace SPACE = new KeySpace(3, 0);
  private static final byte[] ROW = {1};
  private static final int FIRST_ROOM = KeyFilter.LEAST_WORDS * KeyFilter.KEYS_PER_WORD;

  private final Deque<Runnable> scans = new ArrayDeque<>();
  @TempDir Path root;
  private Database database;
  private FilterRoom room = new FilterRoom(scans::add, 1 << 20);

  @BeforeEach
  void open() throws IOException {
    database = new Database(root, true, 64 << 20, _ -> {});
  }

  @AfterEach
  void close() {
    database.close();
  }

  @Test
  void itRulesOutNearlyAllAbsentKeysAndNoneThatIsStored() {
    KeyFilter filter = newFilter();
    write(filter, 0, 400);
    assertThat(ruledOut(filter, 0, 10_000)).isZero();

    askForScan(filter);
    write(filter, 400, 500);
    scans.remove().run();
    write(filter, 500, 600);

    assertThat(ruledOut(filter, 0, 600)).isZero();
    assertThat(ruledOut(filter, 600, 10_600)).isGreaterThan(9_900);
  }

  @Test
  void itGrowsUntilAScanFitsAndThenForgetsDeletedKeys() {
    KeyFilter filter = newFilter();
    write(filter, 0, 3 * FIRST_ROOM);
    scan(filter);
    assertThat(ruledOut(filter, 0, 20_000)).isZero();

    scan(filter);
    assertThat(ruledOut(filter, 0, 3 * FIRST_ROOM)).isZero();
    assertThat(ruledOut(filter, 10_000, 20_000)).isGreaterThan(9_800);

    database.write(batch -> batch.in(SPACE).deleteRange(Table.ROWS, key(0), key(1_000)));
    scan(filter);
    assertThat(ruledOut(filter, 0, 1_000)).isGreaterThan(950);
  }

  @Test
  void filtersShareTheirRoomAndGiveItBack() {
    room = new FilterRoom(scans::add, KeyFilter.LEAST_WORDS * Long.BYTES);
    KeyFilter first = newFilter();
    KeyFilter second = newFilter();
    scan(first);
    scan(second);
    assertThat(first.rulesOut(key(1))).isTrue();
    assertThat(second.rulesOut(key(1))).isFalse();

    first.close();
    scan(second);
    assertThat(second.rulesOut(key(1))).isTrue();
  }

  @Test
  void aStoreFindsTheRowsOfASnapshotThatItsFilterHadRuledOut() throws IOException {
    database.clearIncoming();
    StoreThreads threads = threadsWith(Runnable::run);
    RocksStore donor =
        new RocksStore(database, threads, new Catalog.Head(new KeySpace(4, 0), Checkpoint.ORIGIN));
    RocksStore store =
        new RocksStore(database, threads, new Catalog.Head(SPACE, Checkpoint.ORIGIN));
    Checkpoint later = new Checkpoint(1, 1, 0, 0, List.of());
    donor.write(later, changes -> changes.put(Table.ROWS, key(1), ROW));
    while (scans.isEmpty()) {
      assertThat(store.get(Table.ROWS, key(1))).isNull();
    }
    scans.remove().run();

    Restore restore = store.restore(later);
    try (Snapshot snapshot = donor.snapshot()) {
      Stream.generate(() -> snapshot.next().join())
          .takeWhile(Optional::isPresent)
          .forEach(chunk -> restore.write(chunk.orElseThrow()).join());
    }
    restore.commit().join();

    assertThat(store.get(Table.ROWS, key(1))).isEqualTo(ROW);
  }

  @Test
  void noRowIsMissedWhileWritesAndScansOverlap(@TempDir Path other) throws IOException {
    Random random = new Random(1);
    BitSet stored = new BitSet();
    try (RocksStores stores =
        RocksStores.create(
            new RocksStores.Setup(other.resolve("store"), 64 << 20, 1 << 30, _ -> {}))) {
      Store store = stores.store(0);
      for (int round = 0; round < 1_500; round++) {
        int[] added = random.ints(20, 0, 1 << 18).toArray();
        store.write(
            Checkpoint.ORIGIN,
            changes -> IntStream.of(added).forEach(it -> changes.put(Table.INDEXES, key(it), ROW)));
        IntStream.of(added).forEach(stored::set);
        for (int number : random.ints(100, 0, 1 << 18).toArray()) {
          assertThat(store.get(Table.INDEXES, key(number)) != null).isEqualTo(stored.get(number));
        }
      }
      assertThat(
              stored.stream()
                  .filter(it -> store.lacksAll(Table.INDEXES, List.of(Key.wrap(key(it))))))
          .isEmpty();
    }
  }

  private StoreThreads threadsWith(Executor direct) {
    return new StoreThreads(
        direct,
        direct,
        new Throttle(1 << 30),
        new Throttle(1 << 30),
        direct,
        new Writers(direct),
        new Flusher(database, direct),
        new Prefetcher(database, direct),
        room);
  }

  private KeyFilter newFilter() {
    return new KeyFilter(database, room, SPACE, Table.ROWS);
  }

  private void write(KeyFilter filter, int from, int to) {
    PendingWrite write = new PendingWrite();
    IntStream.range(from, to).forEach(number -> write.put(Table.ROWS, key(number), ROW));
    database.write(batch -> write.repeatOn(batch.in(SPACE)));
    filter.add(write);
  }

  private void askForScan(KeyFilter filter) {
    while (scans.isEmpty()) {
      filter.noteReadInVain();
    }
  }

  private void scan(KeyFilter filter) {
    askForScan(filter);
    scans.remove().run();
  }

  private static long ruledOut(KeyFilter filter, int from, int to) {
    return IntStream.range(from, to).filter(number -> filter.rulesOut(key(number))).count();
  }

  private static byte[] key(int number) {
    return Key.tagged(1).number(number).build().bytes();
  }
}
