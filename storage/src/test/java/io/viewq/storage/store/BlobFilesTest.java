package io.viewq.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.rows.Table;
import io.viewq.storage.store.Reclaimer.Need;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BlobFilesTest {
  private static final int VALUE_BYTES = 8 << 10;
  private static final long PLENTY = 1L << 40;

  @TempDir Path directory;
  private Database database;
  private Reclaimer reclaimer;
  private Duration now = Duration.ZERO;

  @BeforeEach
  void open() throws IOException {
    database = new Database(directory, true, 256 << 20, Throwable::printStackTrace);
    reclaimer = new Reclaimer(database.files(), Runnable::run, () -> now.toNanos());
  }

  @AfterEach
  void close() {
    database.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"RUNS", "HASHES", "ARCHIVE"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void smallFlushesShareABlobFile(Table table) {
    for (int row = 0; row < 16; row++) {
      put(table, row, row + 1);
    }
    while (database.files().levels(table).getFirst().files().size() == 16) {
      LockSupport.parkNanos(1_000_000);
    }

    assertThat(blobs(table).list())
        .singleElement()
        .matches(file -> file.bytes() > 16 * VALUE_BYTES);
  }

  @Test
  void largeFlushesWriteTheirBlobsAtOnceUntilTheyAreSmallAgain() {
    put(Table.RUNS, 0, 5_000);
    assertThat(blobs(Table.RUNS).bytes()).isGreaterThan(5_000L * VALUE_BYTES);

    for (int row = 5_000; row < 5_060; row++) {
      put(Table.RUNS, row, row + 1);
    }
    database.files().compact(Table.RUNS);
    long files = blobs(Table.RUNS).count();
    put(Table.RUNS, 5_060, 5_061);

    assertThat(blobs(Table.RUNS).count()).isEqualTo(files);
  }

  @Test
  void hundredsOfSmallFilesAreJoined() {
    for (int row = 0; row < 270; row++) {
      put(Table.RESULTS, row, row + 1);
    }
    assertThat(blobs(Table.RESULTS).count()).isEqualTo(270);

    reclaim(Need.NONE, PLENTY);

    assertThat(blobs(Table.RESULTS).count()).isLessThan(10);
    assertThat(database.get(Table.RESULTS, key(0))).isEqualTo(value(0));
  }

  @ParameterizedTest
  @EnumSource(names = {"RUNS", "HASHES", "ARCHIVE"})
  void theFewValuesThatAreLeftDoNotKeepTheirFilesOnceSpaceIsShort(Table table) {
    put(table, 0, 100);
    database.files().compact(table);
    delete(table, 100, row -> row > 0);

    reclaim(Need.NONE, PLENTY);
    assertThat(database.files().fileBytes(table)).isGreaterThan(100L * VALUE_BYTES);

    reclaim(Need.NONE, 10 * VALUE_BYTES);
    assertThat(database.files().fileBytes(table)).isLessThan(2L * VALUE_BYTES);
    assertThat(database.get(table, key(0))).isEqualTo(value(0));
  }

  /** A start checks only live values, so it would find nothing, and the node would stop again. */
  @Test
  void aMoveDoesNotReadADamagedValueThatHasBeenDeleted() throws IOException {
    put(Table.PAYLOADS, 0, 3);
    database.files().compact(Table.PAYLOADS);
    write(batch -> batch.delete(Table.PAYLOADS, key(1)));
    Path file = directory.toFile().listFiles((_, name) -> name.endsWith(".blob"))[0].toPath();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);

    assertThat(blobs(Table.PAYLOADS).moveOldest()).isTrue();

    assertThat(file).doesNotExist();
    assertThat(database.get(Table.PAYLOADS, key(2))).isEqualTo(value(2));
  }

  @Test
  void theLessTheDiskCanSpareTheLessOfALargeTableMayBeDead() {
    assertThat(Reclaimer.allowedDeadBytes(80_000, 64, Need.NONE, PLENTY)).isEqualTo(80_000);
    assertThat(Reclaimer.allowedDeadBytes(80_000, 64, Need.NONE, 9_000)).isEqualTo(18_000);
    assertThat(Reclaimer.allowedDeadBytes(80_000, 64, Need.SOME, -100)).isEqualTo(10_000);
    assertThat(Reclaimer.allowedDeadBytes(80_000, 64, Need.URGENT, -900)).isEqualTo(64);
  }

  @Test
  void aMoveStopsWhereItWouldGainLeast() {
    List<BlobFiles.File> files = List.of(file(90), file(0), file(95), file(10), file(0));

    assertThat(BlobFiles.bestCount(files, 1_000, 1, 0)).isEqualTo(1);
    assertThat(BlobFiles.bestCount(files, 1_000, 200, 0)).isEqualTo(3);
    assertThat(BlobFiles.bestCount(files, 5, 200, 0)).isEqualTo(1);
    assertThat(BlobFiles.bestCount(List.of(file(0), file(0), file(0)), 250, 1, 0)).isEqualTo(2);
  }

  @Test
  void filesAreListedOldestFirstWithTheirDeadBytes() {
    put(Table.RESULTS, 0, 10);
    put(Table.RESULTS, 10, 30);
    delete(Table.RESULTS, 30, row -> row < 4);

    assertThat(blobs(Table.RESULTS).list())
        .map(file -> file.deadBytes() / VALUE_BYTES + " of " + file.bytes() / VALUE_BYTES)
        .containsExactly("4 of 10", "0 of 20");
  }

  @Test
  void expiredFinishedTasksLeaveTheDiskWithinMinutes() {
    put(Table.ARCHIVE, 0, 100);
    database.files().compact(Table.ARCHIVE);
    put(Table.ARCHIVE, 100, 110);
    write(batch -> batch.deleteRange(Table.ARCHIVE, key(0), key(100)));

    now = Duration.ofMinutes(5);
    reclaim(Need.NONE, PLENTY);

    assertThat(database.files().fileBytes(Table.ARCHIVE)).isLessThan(12L * VALUE_BYTES);
  }

  @Test
  void expiredResultsLeaveAQuietDiskWithinSecondsEvenIfTheyAreFew() {
    put(Table.RESULTS, 0, 100);
    database.files().compact(Table.RESULTS);
    write(batch -> batch.deleteRange(Table.RESULTS, key(0), key(100)));

    reclaim(Need.NONE, PLENTY);

    assertThat(database.files().fileBytes(Table.RESULTS)).isLessThan(VALUE_BYTES);
  }

  private BlobFiles blobs(Table table) {
    return database.files().blobs(table);
  }

  /** Comes after any rest. */
  private void reclaim(Need need, long spareBytes) {
    now = now.plusSeconds(10);
    reclaimer.reclaim(need, spareBytes);
  }

  private void put(Table table, int from, int to) {
    write(
        batch -> IntStream.range(from, to).forEach(row -> batch.put(table, key(row), value(row))));
  }

  /** Deletes some of the first rows, and lets RocksDB find out that their blobs are dead. */
  private void delete(Table table, int rows, IntPredicate which) {
    write(
        batch ->
            IntStream.range(0, rows).filter(which).forEach(row -> batch.delete(table, key(row))));
    database.files().compact(table);
  }

  private void write(Consumer<AtomicWrite> rows) {
    database.write(rows.andThen(Catalog::putFormat));
    database.flush();
  }

  private static BlobFiles.File file(int deadPercent) {
    return new BlobFiles.File(100, deadPercent);
  }

  private static byte[] key(int row) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
  }

  private static byte[] value(int row) {
    byte[] noise = new byte[VALUE_BYTES];
    new SplittableRandom(row).nextBytes(noise);
    return noise;
  }
}
