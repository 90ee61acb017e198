package io.viewq.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Checkpoint;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.protocol.testing.KnownIssue;
import io.viewq.rows.Changes;
import io.viewq.rows.Cursor;
import io.viewq.rows.DraftStore;
import io.viewq.rows.Key;
import io.viewq.rows.MemoryStore;
import io.viewq.rows.ReadableSnapshot;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.storage.disk.CopyRoom;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksIterator;

class RocksStoreTest {
  private static final byte[] LOWEST = {};
  private static final byte[] HIGHEST = {-1, -1, -1, -1, -1};

  private final RandomGenerator random = new SplittableRandom(1);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  @TempDir Path root;
  private RocksStores donor;
  private RocksStores stores;

  @BeforeEach
  void create() throws IOException {
    donor = RocksStores.create(setup("donor"));
    stores = RocksStores.create(setup("stores"));
  }

  @AfterEach
  void close() {
    donor.close();
    stores.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void aRehearsalFetchesABlobAndALaterWriteReplacesIt() {
    Store store = stores.store(0);
    byte[] key = {1};
    for (Table table : List.of(Table.RUNS, Table.ARCHIVE, Table.HASHES)) {
      for (byte[] value : List.of(new byte[] {2}, new byte[] {3})) {
        store.write(Checkpoint.ORIGIN, changes -> changes.put(table, key, value));
        stores.flush().join();

        store.rehearse(() -> store.get(table, key)).join();

        assertThat(store.get(table, key)).isEqualTo(value);
      }
    }
    assertThat(store.rehearse(() -> store.get(Table.HASHES, key))).isNull();
  }

  private RocksStores.Setup setup(String name) {
    return new RocksStores.Setup(root.resolve(name), 64 << 20, 1 << 30, failures::add);
  }

  private void reopen() throws IOException {
    stores.close();
    stores = RocksStores.open(setup("stores"));
  }

  /** Returns how many rows the database has, in all groups and generations. */
  private int reopenAndCountRows() throws IOException {
    stores.close();
    int count = countRows();
    stores = RocksStores.open(setup("stores"));
    return count;
  }

  private int countRows() throws IOException {
    int count = 0;
    try (Database database = new Database(root.resolve("stores"), false, 64 << 20, failures::add)) {
      for (Table table : Table.values()) {
        try (RocksIterator rows = database.rocks().newIterator(database.family(table))) {
          for (rows.seekToFirst(); rows.isValid(); rows.next()) {
            count += Arrays.equals(rows.key(), AtomicWrite.LAST_KEY) ? 0 : 1;
          }
        }
      }
    }
    return count;
  }

  private static Checkpoint at(long index) {
    return new Checkpoint(index, index, 0, 0, List.of());
  }

  private static List<String> rows(Store store, Table table, byte[] from, byte[] to) {
    List<String> rows = new ArrayList<>();
    if (store instanceof RocksStore rocks) {
      rocks.lastWrite().join();
    }
    try (Cursor cursor = store.scan(table, from, to)) {
      while (cursor.next()) {
        rows.add(
            table + HexFormat.of().formatHex(cursor.key()) + "=" + Arrays.hashCode(cursor.value()));
      }
    }
    return rows;
  }

  private static List<String> rows(Store store) {
    return Stream.of(Table.values())
        .flatMap(table -> rows(store, table, LOWEST, HIGHEST).stream())
        .toList();
  }

  /** Keys are short and use few bytes, so that they collide and are each other's prefixes. */
  private byte[] someKey() {
    byte[] key = new byte[random.nextInt(4)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (85 * random.nextInt(4));
    }
    return key;
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private Consumer<Changes> someChange() {
    Table table = Chunk.TABLES.get(random.nextInt(Chunk.TABLES.size()));
    byte[] key = someKey();
    byte[] otherKey = someKey();
    byte[] value = bytes(random.nextInt(1000));
    int dice = random.nextInt(40);
    if (dice == 0 && Arrays.compareUnsigned(key, otherKey) <= 0) {
      return changes -> changes.deleteRange(table, key, otherKey);
    }
    return dice < 10
        ? changes -> changes.delete(table, key)
        : changes -> changes.put(table, key, value);
  }

  /** Writes 1,000 rows of a kibibyte to each table. */
  private void fill(Store store, long index) {
    store.write(
        at(index),
        changes -> {
          for (Table table : Table.values()) {
            for (int i = 0; i < 1000; i++) {
              changes.put(
                  table,
                  ByteBuffer.allocate(4).putInt((int) index * 1000 + i).array(),
                  bytes(1024));
            }
          }
        });
  }

  private static List<byte[]> chunks(Snapshot snapshot) {
    try (snapshot) {
      return Stream.generate(() -> snapshot.next().join())
          .takeWhile(Optional::isPresent)
          .map(Optional::orElseThrow)
          .toList();
    }
  }

  private List<byte[]> donorChunks() {
    fill(donor.store(1), 7);
    return chunks(donor.store(1).snapshot());
  }

  private void haveAmpleRoomFor(int chunks) {
    AtomicInteger left = new AtomicInteger(chunks);
    stores.takeSnapshotsWhile(_ -> true, () -> left.getAndDecrement() > 0);
  }

  /** Receives the first chunks of a snapshot, and makes durable what can be. */
  private Restore receivePart() {
    Restore restore = stores.store(1).restore(at(7));
    donorChunks().stream().limit(4).forEach(chunk -> restore.write(chunk).join());
    stores.flush().join();
    return restore;
  }

  @Test
  void closingWaitsForPrefetches() throws IOException {
    List<Key> keys =
        Stream.generate(() -> Key.wrap(Long.toString(random.nextLong()).getBytes(UTF_8)))
            .limit(2_000)
            .toList();
    byte[] value = new byte[1 << 10];
    stores
        .store(0)
        .write(
            Checkpoint.ORIGIN,
            changes -> keys.forEach(key -> changes.put(Table.ROWS, key.bytes(), value)));
    stores.flush().join();

    for (int round = 0; round < 10; round++) {
      stores.store(0).prefetch(Table.ROWS, keys);
      reopen();
    }
    assertThat(stores.store(0).get(Table.ROWS, keys.getLast().bytes())).isEqualTo(value);
  }

  @Test
  void eachGroupBehavesLikeItsOwnSortedMap() throws IOException {
    List<Store> models = List.of(new MemoryStore(), new MemoryStore());
    for (int index = 1; index <= 300; index++) {
      int group = random.nextInt(models.size());
      List<Consumer<Changes>> changes =
          Stream.generate(this::someChange).limit(random.nextInt(100)).toList();
      for (Store store : List.of(models.get(group), stores.store(group))) {
        store.write(at(index), into -> changes.forEach(change -> change.accept(into)));
      }
      if (index % 100 == 0) {
        reopen();
      } else if (index % 20 == 0) {
        stores.flush().join();
      }
      for (int checked = 0; checked < models.size(); checked++) {
        assertSame(stores.store(checked), models.get(checked));
      }
    }
  }

  /** How far a fork's copy has come. */
  enum Copy {
    NONE,
    BEGUN,
    LEVEL,
    SPOILED_BY_A_SNAPSHOT,
    WITHOUT_ROOM
  }

  @ParameterizedTest
  @EnumSource
  void aForkHasItsParentsRowsAtItsPosition(Copy copy) throws IOException {
    Store parent = stores.store(1);
    fill(parent, 1);
    stores.takeSnapshotsWhile(bytes -> copy != Copy.WITHOUT_ROOM || bytes < 2 << 20, () -> true);
    long index = 10;
    boolean awaitsCopy = copy == Copy.LEVEL || copy == Copy.SPOILED_BY_A_SNAPSHOT;
    while ((copy != Copy.NONE && !stores.prepare(1, 2) && awaitsCopy) || index < 20) {
      writeSomething(parent, index++);
      stores.flush().join();
    }
    if (copy == Copy.SPOILED_BY_A_SNAPSHOT) {
      Restore restore = parent.restore(at(7));
      donorChunks().forEach(chunk -> restore.write(chunk).join());
      restore.commit().join();
    }
    byte[] own = {7};
    Checkpoint first = new Checkpoint(1, index + 1, 0, 0, List.of());

    CompletableFuture<Void> forked =
        stores.fork(1, 2, first, changes -> changes.put(Table.ROWS, own, own));
    writeSomething(parent, index);
    writeSomething(parent, index + 1);
    parent.write(at(index + 2), changes -> changes.put(Table.ROWS, own, own));
    List<String> expected = rows(parent);
    fill(parent, index + 3);
    forked.join();
    stores.discard(1, 2);

    assertThat(rows(stores.store(2))).isEqualTo(expected);
    reopen();
    assertThat(stores.store(2).checkpoint()).isEqualTo(first);
    assertThat(rows(stores.store(2))).isEqualTo(expected);
  }

  @Test
  void aCopyThatIsNotForkedIsGoneAfterARestart() throws IOException {
    fill(stores.store(1), 1);
    int count = rows(stores.store(1)).size();
    while (!stores.prepare(1, 2)) {
      stores.flush().join();
    }

    assertThat(reopenAndCountRows()).isEqualTo(2 * count);
    assertThat(stores.recoveredGroups()).containsExactly(1);
    assertThat(reopenAndCountRows()).isEqualTo(count);
  }

  @Test
  @Timeout(120)
  void aCopyThatWouldLeaveTheDiskLowGivesItsSpaceBack() throws InterruptedException {
    fill(stores.store(1), 1);
    stores.flush().join();
    long before = stores.usage().fileBytes();
    CountDownLatch parts = new CountDownLatch(7);
    stores.reserveForksIn(
        new CopyRoom(
            _ -> {
              stores.flush().join();
              parts.countDown();
              return parts.getCount();
            },
            _ -> 0));

    assertThat(stores.prepare(1, 2)).isFalse();
    parts.await();

    while (stores.usage().fileBytes() > before * 9 / 8) {
      Thread.sleep(10);
    }
    assertThat(stores.prepare(1, 2)).isFalse();
    assertThat(stores.failedCopies(1, 2)).isEqualTo(1);
    stores.discard(1, 2);
    assertThat(stores.failedCopies(1, 2)).isZero();
  }

  @Test
  @Timeout(120)
  void soDoesAWholeOneThatIsDiscarded() throws InterruptedException {
    fill(stores.store(1), 1);
    stores.flush().join();
    long before = stores.usage().fileBytes();
    while (!stores.prepare(1, 2)) {
      stores.flush().join();
    }
    assertThat(stores.usage().fileBytes()).isGreaterThan(before * 3 / 2);

    stores.discard(1, 2);

    while (stores.usage().fileBytes() > before * 9 / 8) {
      Thread.sleep(10);
    }
  }

  @Test
  @Timeout(120)
  void aCopyThatWouldNotFitWritesNothingUntilItDoes() throws InterruptedException {
    fill(stores.store(1), 1);
    stores.flush().join();
    long takenBefore = stores.bytesTaken();
    AtomicLong room = new AtomicLong(stores.storedBytes(1) / 2);
    stores.reserveForksIn(new CopyRoom(_ -> room.get(), stores::storedBytes));

    while (!stores.prepare(1, 2) && stores.failedCopies(1, 2) == 0) {
      Thread.sleep(10);
    }
    assertThat(stores.isCopying(1, 2)).isFalse();
    assertThat(stores.bytesTaken()).isEqualTo(takenBefore);

    room.set(Long.MAX_VALUE);
    while (!stores.prepare(1, 2)) {
      Thread.sleep(10);
    }
    assertThat(stores.failedCopies(1, 2)).isZero();
  }

  @Test
  void aDraftHasItsSnapshotsRowsAndItsOwnWritesAndLeavesTheStoreAlone() {
    byte[] one = {1};
    byte[] two = {2};
    Store store = stores.store(1);
    store.write(at(1), rows -> rows.put(Table.RUNS, one, one));
    try (Snapshot frozen = store.snapshot()) {
      store.write(at(2), rows -> rows.put(Table.RUNS, one, two));
      stores.flush().join();
      Store draft = new DraftStore((ReadableSnapshot) frozen);
      draft.write(at(2), rows -> rows.put(Table.RUNS, two, two));

      assertThat(draft.get(Table.RUNS, one)).isEqualTo(one);
      try (Cursor rows = draft.scan(Table.RUNS, one, new byte[] {3})) {
        assertThat(rows.next() && rows.value()[0] == 1).isTrue();
        assertThat(rows.next() && rows.value()[0] == 2).isTrue();
        assertThat(rows.next()).isFalse();
      }
      assertThat(store.get(Table.RUNS, two)).isNull();
    }
  }

  @Test
  void aWaivedForkWithoutRoomLeavesItsChildEmpty() throws IOException {
    fill(stores.store(1), 1);
    stores.reserveForksIn(new CopyRoom(_ -> 0, _ -> 0));

    CompletableFuture<Void> forked = stores.fork(1, 2, at(2), _ -> {});
    stores.waive(1, 2);
    fill(stores.store(1), 2);
    forked.join();

    assertThat(stores.store(2).checkpoint()).isEqualTo(Checkpoint.ORIGIN);
    assertThat(reopenAndCountRows()).isEqualTo(2 * 1000 * Table.values().length);
  }

  @Test
  void aGroupWithFewLargePayloadsIsNotTakenForASmallOne() {
    putPayloads(1, 600, 100_000);
    putPayloads(2, 5_000, 1_200);
    stores.flush().join();

    assertThat(stores.storedBytes(1)).isBetween(50_000_000L, 70_000_000L);
    assertThat(stores.storedBytes(2)).isBetween(3_000_000L, 12_000_000L);
  }

  @Test
  void norIsOneWhoseNewestPayloadsAreMuchTheLargest() {
    assertThat(storedBytesWithLargePayloadsFrom(4_000)).isGreaterThan(40_000_000L);
  }

  @Test
  void norOneWhoseLargestLieBetweenTheSamples() {
    stores.store(1).notePayloadBytes(4_000 * 1_200 + 200 * 200_000);
    assertThat(storedBytesWithLargePayloadsFrom(10)).isGreaterThan(40_000_000L);
  }

  @Test
  @KnownIssue("tasks from before 0.4.0 are in no sum")
  void suchPayloadsAreMissedIfAnEarlierReleaseStoredThem() {
    assertThat(storedBytesWithLargePayloadsFrom(10)).isPositive().isLessThan(40_000_000L);
  }

  private long storedBytesWithLargePayloadsFrom(int first) {
    stores
        .store(1)
        .write(
            at(1),
            changes -> {
              for (int i = 0; i < 4_200; i++) {
                int size = first <= i && i < first + 200 ? 200_000 : 1_200;
                changes.put(Table.PAYLOADS, ByteBuffer.allocate(4).putInt(i).array(), bytes(size));
              }
            });
    putPayloads(2, 5_000, 1_200);
    stores.flush().join();
    return stores.storedBytes(1);
  }

  private void putPayloads(int group, int count, int size) {
    stores
        .store(group)
        .write(
            at(1),
            changes -> {
              for (int i = 0; i < count; i++) {
                changes.put(Table.PAYLOADS, ByteBuffer.allocate(4).putInt(i).array(), bytes(size));
              }
            });
  }

  @Test
  void aCopyThatIsDiscardedLeavesNoRows() throws IOException {
    fill(stores.store(1), 1);
    while (!stores.prepare(1, 2)) {
      stores.flush().join();
    }

    stores.discard(1, 2);
    fill(stores.store(1), 2);

    int count = rows(stores.store(1)).size();
    assertThat(reopenAndCountRows()).isEqualTo(count);
  }

  private void writeSomething(Store store, long index) {
    store.write(
        at(index),
        into -> Stream.generate(this::someChange).limit(50).forEach(it -> it.accept(into)));
  }

  private void assertSame(Store store, Store model) {
    assertThat(store.checkpoint()).isEqualTo(model.checkpoint());
    assertThat(rows(store)).isEqualTo(rows(model));
    for (Table table : Table.values()) {
      byte[] key = someKey();
      assertThat(store.get(table, key)).isEqualTo(model.get(table, key));
      assertThat(rows(store, table, LOWEST, key)).isEqualTo(rows(model, table, LOWEST, key));
      assertThat(rows(store, table, key, HIGHEST)).isEqualTo(rows(model, table, key, HIGHEST));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, Integer.MAX_VALUE})
  void aSnapshotIsFrozenAndReplacesOneGroupInOneStep(int chunksWithAmpleRoom) throws IOException {
    haveAmpleRoomFor(chunksWithAmpleRoom);
    fill(donor.store(1), 7);
    fill(donor.store(2), 8);
    List<String> frozen = rows(donor.store(1));
    Snapshot snapshot = donor.store(1).snapshot();
    donor.store(1).write(at(9), changes -> changes.deleteRange(Table.RESULTS, LOWEST, HIGHEST));
    fill(stores.store(1), 2);
    fill(stores.store(2), 3);
    List<String> before = rows(stores.store(1));
    List<String> neighbour = rows(stores.store(2));

    Restore restore = stores.store(1).restore(snapshot.checkpoint());
    for (byte[] chunk : chunks(snapshot)) {
      assertThat(chunk.length).isLessThan((1 << 20) + 100);
      restore.write(chunk).join();
    }
    assertThat(rows(stores.store(1))).isEqualTo(before);
    restore.commit().join();

    assertThat(rows(stores.store(1))).isEqualTo(frozen);
    assertThat(reopenAndCountRows()).isEqualTo(frozen.size() + neighbour.size());
    assertThat(stores.store(1).checkpoint()).isEqualTo(at(7));
    assertThat(rows(stores.store(1))).isEqualTo(frozen);
    assertThat(rows(stores.store(2))).isEqualTo(neighbour);
  }

  @Test
  void aDamagedSkippedOrForeignChunkIsRefused() {
    List<byte[]> chunks = donorChunks();
    byte[] damaged = chunks.getFirst().clone();
    damaged[damaged.length / 2] ^= 1;
    Store store = stores.store(1);

    assertThatThrownBy(() -> store.restore(at(7)).write(damaged).join())
        .hasMessageContaining("damaged");
    assertThatThrownBy(() -> store.restore(at(7)).write(chunks.get(1)).join())
        .hasMessageContaining("next");
    assertThatThrownBy(() -> store.restore(at(8)).write(chunks.getFirst()).join())
        .hasMessageContaining("next");
  }

  @Test
  void halfASnapshotCannotBeCommitted() throws IOException {
    Restore restore = stores.store(1).restore(at(7));
    restore.write(donorChunks().getFirst()).join();

    assertThatThrownBy(() -> restore.commit().join()).hasMessageContaining("not whole");
    assertThat(stores.store(1).checkpoint()).isEqualTo(Checkpoint.ORIGIN);
    assertThat(reopenAndCountRows()).isZero();
  }

  @Test
  void anAbandonedRestoreLeavesNothing() throws IOException {
    haveAmpleRoomFor(2);
    receivePart().abandon();
    stores.close();

    assertThat(root.resolve("stores/incoming")).isEmptyDirectory();
    assertThat(countRows()).isZero();
    stores = RocksStores.open(setup("stores"));
  }

  @Test
  void anInterruptedRestoreIsCleanedUpAtTheNextStart() throws IOException {
    haveAmpleRoomFor(2);
    receivePart();
    assertThat(root.resolve("stores/incoming")).isNotEmptyDirectory();
    assertThat(reopenAndCountRows()).isPositive();

    assertThat(reopenAndCountRows()).isZero();
    assertThat(root.resolve("stores/incoming")).isEmptyDirectory();
  }

  @Test
  void onANearlyFullDiskAnAbandonedRestoreNeedsNoCompactionToFreeItsSpace() {
    haveAmpleRoomFor(0);
    receivePart();

    assertThat(stores.usage().fileBytes()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"RESULTS", "RUNS", "HASHES", "ARCHIVE"})
  void aSnapshotsLargeValuesAreWrittenOnceAndIntoBlobFiles(Table table) {
    int mebibytes = 32;
    Restore restore = stores.store(1).restore(at(7));
    for (int i = 0; i < mebibytes; i++) {
      Chunk.Row row = new Chunk.Row(table, new byte[] {(byte) i}, bytes(1 << 20));
      restore.write(new Chunk(7, 0, i, i == mebibytes - 1, List.of(row)).encode()).join();
    }
    restore.commit().join();

    assertThat(sizeBytes(".blob")).isGreaterThan((long) mebibytes << 20);
    assertThat(stores.bytesWritten()).isLessThan((mebibytes + 1L) << 20);
  }

  @Test
  void expiredResultsGiveTheirSpaceBack() throws Exception {
    for (int index = 1; index <= 30; index++) {
      byte[] key = {(byte) index};
      stores
          .store(1)
          .write(
              at(index),
              changes -> {
                changes.deleteRange(Table.RESULTS, LOWEST, key);
                changes.put(Table.RESULTS, key, bytes(1 << 20));
              });
      stores.flush().join();
    }

    for (int waits = 0; waits < 300 && sizeBytes("") > 5 << 20; waits++) {
      Thread.sleep(100);
    }
    assertThat(sizeBytes("")).isLessThanOrEqualTo(5 << 20);
  }

  private long sizeBytes(String suffix) {
    return Stream.of(root.resolve("stores").toFile().listFiles())
        .filter(file -> file.getName().endsWith(suffix))
        .mapToLong(File::length)
        .sum();
  }
}
