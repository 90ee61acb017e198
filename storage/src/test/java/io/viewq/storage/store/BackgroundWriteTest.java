package io.viewq.storage.store;

import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.rows.Cursor;
import io.viewq.rows.Key;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.storage.disk.IoThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;

class BackgroundWriteTest {
  private static final KeySpace SPACE = new KeySpace(0, 0);
  private static final byte[] OLD = {1};
  private static final byte[] NEW = {};

  private final List<Runnable> heldBack = new ArrayList<>();
  @TempDir Path root;

  @Test
  void lookUpsSeeWritesBeforeAndAfterTheDatabaseHasThem() throws IOException {
    try (Database database = new Database(root, true, 64 << 20, _ -> {})) {
      RocksStore store = storeOn(database);
      store.write(
          Checkpoint.ORIGIN,
          changes -> {
            for (int i = 0; i < 6; i++) {
              changes.put(Table.ROWS, key(i), OLD);
              changes.put(Table.INDEXES, key(i), OLD);
            }
          });
      store.write(
          Checkpoint.ORIGIN,
          changes -> {
            changes.delete(Table.ROWS, key(0));
            changes.put(Table.ROWS, key(2), NEW);
            changes.deleteRange(Table.ROWS, key(2), key(5));
            changes.put(Table.ROWS, key(4), NEW);
          });
      checkSecondWrite(store);

      heldBack.removeFirst().run();
      assertThat(store.lastWrite()).isNotDone();
      assertThat(database.get(Table.ROWS, SPACE.qualify(key(0)))).isEqualTo(OLD);
      checkSecondWrite(store);

      heldBack.removeFirst().run();
      assertThat(store.lastWrite()).isCompleted();
      checkSecondWrite(store);
    }
  }

  @Test
  void manyKeysAreRuledOutJustAsLookUpsWould() throws IOException {
    Random random = new Random(1);
    try (Database database = new Database(root, true, 64 << 20, _ -> {})) {
      RocksStore store = storeOn(database);
      for (int round = 0; round < 40; round++) {
        int stride = 1 << random.nextInt(10);
        boolean deletes = random.nextBoolean();
        List<Key> changed = numberedKeys(random.nextInt(5_000), stride, 1 + random.nextInt(300));
        store.write(
            Checkpoint.ORIGIN,
            changes -> {
              changed.forEach(key -> changes.put(Table.ROWS, key.bytes(), OLD));
              if (deletes) {
                changed.stream().skip(1).forEach(key -> changes.delete(Table.ROWS, key.bytes()));
              }
            });
        checkRulingOut(store, random);
        heldBack.removeFirst().run();
        checkRulingOut(store, random);
      }
    }
  }

  /** Asks for keys that are all absent, and then for those and one more, which is there. */
  private static void checkRulingOut(RocksStore store, Random random) {
    Map<Boolean, List<Key>> byAbsence =
        numberedKeys(random.nextInt(5_000), 1 + random.nextInt(8), 500).stream()
            .collect(partitioningBy(key -> store.get(Table.ROWS, key.bytes()) == null));
    List<Key> absent = byAbsence.get(true);
    assertThat(store.lacksAll(Table.ROWS, absent)).isTrue();
    for (Key present : byAbsence.get(false)) {
      List<Key> keys = Stream.concat(Stream.of(present), absent.stream()).toList();
      assertThat(store.lacksAll(Table.ROWS, keys)).isFalse();
    }
  }

  private static List<Key> numberedKeys(int first, int stride, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> Key.tagged(1).number(first + (long) i * stride).build())
        .toList();
  }

  private static void checkSecondWrite(RocksStore store) {
    byte[][] expected = {null, OLD, null, null, NEW, OLD};
    for (int i = 0; i < expected.length; i++) {
      assertThat(store.get(Table.ROWS, key(i))).as("row %d", i).isEqualTo(expected[i]);
      assertThat(store.get(Table.INDEXES, key(i))).isEqualTo(OLD);
    }
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aScanShowsAWriteWithoutWaitingForIt() throws IOException {
    try (Database database = new Database(root, true, 64 << 20, _ -> {})) {
      RocksStore store = storeOn(database);
      store.write(at(1), changes -> changes.put(Table.ROWS, key(0), OLD));
      store.write(at(2), changes -> changes.put(Table.ROWS, key(1), NEW));
      heldBack.removeFirst().run();

      try (Cursor cursor = store.scan(Table.ROWS, key(0), key(2))) {
        assertThat(cursor.next()).isTrue();
        assertThat(cursor.value()).isEqualTo(OLD);
        heldBack.removeFirst().run();
        assertThat(cursor.next()).isTrue();
        assertThat(cursor.value()).isEqualTo(NEW);
        assertThat(cursor.next()).isFalse();
      }
    }
  }

  @Test
  void aScanShowsTheSameRowsHoweverFarTheDatabaseLags() throws IOException {
    Random random = new Random(1);
    TreeMap<Key, Integer> model = new TreeMap<>();
    try (Database database = new Database(root, true, 64 << 20, _ -> {})) {
      RocksStore store = storeOn(database);
      for (int step = 0; step < 2_000; step++) {
        int first = random.nextInt(40);
        Key from = Key.wrap(key(first));
        Key to = Key.wrap(key(first + random.nextInt(20)));
        int value = random.nextInt(100);
        if (value < 5) {
          store.write(at(1), changes -> changes.deleteRange(Table.ROWS, from.bytes(), to.bytes()));
          model.subMap(from, to).clear();
        } else if (value < 25) {
          store.write(at(1), changes -> changes.delete(Table.ROWS, from.bytes()));
          model.remove(from);
        } else {
          store.write(at(1), changes -> changes.put(Table.ROWS, from.bytes(), new byte[value]));
          model.put(from, value);
        }
        for (int lag = random.nextInt(60); heldBack.size() > lag; ) {
          heldBack.removeFirst().run();
        }

        List<Map.Entry<Key, Integer>> scanned = new ArrayList<>();
        try (Cursor cursor = store.scan(Table.ROWS, from.bytes(), to.bytes())) {
          while (cursor.next()) {
            scanned.add(Map.entry(Key.wrap(cursor.key()), cursor.value().length));
          }
        }
        assertThat(scanned).containsExactlyElementsOf(model.subMap(from, to).entrySet());
      }
    }
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aSnapshotTakesItsTurnAmongTheWritesWithoutWaiting() throws IOException {
    try (Database database = new Database(root, true, 64 << 20, _ -> {})) {
      RocksStore store = storeOn(database);
      store.write(at(1), changes -> changes.put(Table.ROWS, key(0), OLD));
      try (Snapshot snapshot = store.snapshot()) {
        store.write(at(2), changes -> changes.put(Table.ROWS, key(0), NEW));
        heldBack.removeFirst().run();
        heldBack.removeFirst().run();

        assertThat(Chunk.decode(snapshot.next().join().orElseThrow()).rows())
            .map(Chunk.Row::value)
            .containsExactly(OLD);
      }
    }
  }

  @Test
  void aFlushWaitsForTheWritesThatCameBeforeIt() throws IOException {
    try (RocksStores stores = open(true)) {
      stores.store(0).write(at(1), changes -> changes.put(Table.ROWS, key(0), OLD));
      CompletableFuture<Void> flushed = stores.flush();
      assertThat(flushed).isNotDone();

      heldBack.removeFirst().run();
      assertThat(flushed).isCompleted();
    }
  }

  @Test
  void aLateWriteDoesNotUndoASnapshot() throws Exception {
    try (RocksStores stores = open(true)) {
      Store store = stores.store(0);
      store.write(at(1), changes -> changes.put(Table.ROWS, key(0), OLD));
      Restore restore = receive(store, 7, key(1));
      Thread committing = Thread.ofPlatform().start(() -> restore.commit().join());
      while (committing.isAlive() && committing.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      heldBack.removeFirst().run();
      committing.join();
      stores.flush().join();
    }
    try (RocksStores stores = open(false)) {
      assertThat(stores.store(0).checkpoint()).isEqualTo(at(7));
      assertThat(stores.store(0).get(Table.ROWS, key(0))).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashBeforeTheSwitchLeavesNoRowForTheNextSnapshot(boolean hasAmpleRoom, @TempDir Path image)
      throws Exception {
    Database database = new Database(root, true, 64 << 20, _ -> {});
    try (RocksStores stores = storesOn(database)) {
      stores.takeSnapshotsWhile(_ -> true, () -> hasAmpleRoom);
      stores.store(0).write(at(1), _ -> {});
      Restore restore = receive(stores.store(0), 7, key(1));
      Thread committing = Thread.ofPlatform().start(() -> restore.commit().join());
      while (committing.isAlive() && committing.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      copyCrashImage(database, image);
      heldBack.removeFirst().run();
      committing.join();
    }
    try (RocksStores stores =
        RocksStores.open(new RocksStores.Setup(image, 64 << 20, 1 << 30, _ -> {}))) {
      Store store = stores.store(0);
      assertThat(store.checkpoint()).isEqualTo(Checkpoint.ORIGIN);
      receive(store, 8, key(2)).commit().join();
      assertThat(store.get(Table.ROWS, key(1))).isNull();
      assertThat(store.get(Table.ROWS, key(2))).isEqualTo(OLD);
    }
  }

  @Test
  void prefetchingNeverWaitsAndDropsWhatItHasNoRoomFor() throws IOException {
    try (Database database = new Database(root, true, 64 << 20, _ -> {})) {
      RocksStore store = storeOn(database);
      store.prefetch(Table.ROWS, numberedKeys(0, 1, 10_000));
      assertThat(heldBack).hasSize(Prefetcher.MAX_JOBS);

      heldBack.removeFirst().run();
      store.prefetch(Table.ROWS, numberedKeys(0, 1, 1));
      assertThat(heldBack).hasSize(Prefetcher.MAX_JOBS);
    }
  }

  @Test
  void theStoreIsBehindBeforeItsCallersHaveToWaitForItsWriters() throws Exception {
    try (Database database = new Database(root, true, 64 << 20, _ -> {})) {
      RocksStore store = storeOn(database);
      store.write(at(1), changes -> changes.put(Table.ROWS, key(0), new byte[17 << 20]));
      assertThat(store.isBehind()).isTrue();

      heldBack.removeFirst().run();
      assertThat(store.isBehind()).isFalse();
    }
  }

  @Test
  void theStoreIsBehindUntilCompactionHasCaughtUp() throws Exception {
    try (Database database = new Database(root, true, 4 << 20, _ -> {})) {
      RocksStore store = storeOn(database);
      ColumnFamilyHandle rows = database.family(Table.ROWS);
      database
          .rocks()
          .setOptions(
              rows, MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
      byte[] noise = new byte[1 << 20];
      new Random(1).nextBytes(noise);
      for (int mebibytes = 1; mebibytes <= 20; mebibytes++) {
        store.write(at(mebibytes), changes -> changes.put(Table.ROWS, key(0), noise));
        heldBack.removeFirst().run();
        database.flush();
        assertThat(store.isBehind()).as("after %d MiB", mebibytes).isEqualTo(mebibytes >= 16);
      }

      database.rocks().compactRange(rows);
      assertThat(store.isBehind()).isFalse();
    }
  }

  private static Restore receive(Store store, long index, byte[] key) {
    Restore restore = store.restore(at(index));
    Chunk.Row row = new Chunk.Row(Table.ROWS, key, OLD);
    restore.write(new Chunk(index, 0, 0, true, List.of(row)).encode()).join();
    return restore;
  }

  /**
   * A crash leaves the files of one moment, so no flush or compaction may run during the copy. The
   * store replaces its options file as it flushes, which that does not stop. Opening reads none, so
   * they are left out.
   */
  private void copyCrashImage(Database database, Path image) throws Exception {
    database.rocks().pauseBackgroundWork();
    try (Stream<Path> files = Files.list(root)) {
      for (Path file :
          files.filter(it -> !it.getFileName().toString().startsWith("OPTIONS-")).toList()) {
        Files.copy(file, image.resolve(file.getFileName()));
      }
    } finally {
      database.rocks().continueBackgroundWork();
    }
  }

  private RocksStores open(boolean create) throws IOException {
    return storesOn(new Database(root, create, 64 << 20, _ -> {}));
  }

  private RocksStores storesOn(Database database) throws IOException {
    database.clearIncoming();
    database.write(Catalog::putFormat);
    database.flush();
    return new RocksStores(
        database, Catalog.read(database.rocks()), new IoThreads(_ -> {}), threadsOf(database));
  }

  private RocksStore storeOn(Database database) {
    return new RocksStore(
        database, threadsOf(database), new Catalog.Head(SPACE, Checkpoint.ORIGIN));
  }

  private StoreThreads threadsOf(Database database) {
    Executor direct = Runnable::run;
    return new StoreThreads(
        Runnable::run,
        direct,
        new Throttle(1),
        new Throttle(1),
        direct,
        new Writers(heldBack::add),
        new Flusher(database, direct),
        new Prefetcher(database, heldBack::add),
        new FilterRoom(direct, 1 << 20));
  }

  private static Checkpoint at(long index) {
    return new Checkpoint(index, index, 0, 0, List.of());
  }

  private static byte[] key(int number) {
    return new byte[] {(byte) number};
  }
}
