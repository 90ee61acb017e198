package io.viewq.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.storage.disk.DamageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flips one bit at a time in a store's files. {@code -Dstride=1} tries every bit. */
class FlippedBitTest {
  private static final int STRIDE_BITS = Integer.getInteger("stride", 211);
  private static final int ROWS = 40;
  private static final int DELETED = 7;
  private static final int VERSION_FROM_END = 12;
  private static final int BLOB_COMPRESSION_AT = 13;

  @TempDir Path root;
  private Path sound;
  private int copies;

  @BeforeEach
  void writeATableWithAFilterARangeDeletionAndBlobs() throws IOException {
    sound = root.resolve("sound");
    try (RocksStores stores = RocksStores.create(setup(sound))) {
      stores
          .store(0)
          .write(
              Checkpoint.ORIGIN,
              changes -> {
                IntStream.range(0, ROWS)
                    .forEach(row -> changes.put(Table.PAYLOADS, key(row), value(row)));
                changes.deleteRange(Table.PAYLOADS, key(DELETED), key(DELETED + 1));
              });
      stores.flush().join();
    }
  }

  @Test
  void theCheckOfASuspectStoreCoversAllOfATable() throws IOException {
    Path table = largest(".sst");
    List<Integer> missed = new ArrayList<>();
    assertThat(failsTheFullCheck()).isFalse();

    for (int bit : bitsOf(table, (int) Files.size(table) - VERSION_FROM_END)) {
      flip(table, bit);
      if (!failsTheFullCheck()) {
        missed.add(bit);
      }
      flip(table, bit);
    }

    assertThat(missed).isEmpty();
  }

  @Test
  void aBlobFileGivesTheRightRowsOrIsFoundDamagedByTheSecondStart() throws IOException {
    Path blob = largest(".blob");
    for (int bit : bitsOf(blob, BLOB_COMPRESSION_AT)) {
      Path store = Files.createDirectory(root.resolve("copy" + ++copies));
      for (Path file : files()) {
        Files.copy(file, store.resolve(file.getFileName()));
      }
      flip(store.resolve(blob.getFileName()), bit);

      if (halts(store, bit)) {
        assertThat(halts(store, bit)).as("bit %d halts it twice", bit).isFalse();
      }
    }
  }

  private boolean failsTheFullCheck() throws IOException {
    StoreCheck.notingSuspicion(sound, _ -> {}).accept(new DamageException("a report"));
    try {
      StoreCheck.run(sound, LogStarts.NONE);
      return false;
    } catch (DamageException _) {
      return true;
    }
  }

  private static boolean halts(Path directory, int bit) throws IOException {
    try (RocksStores stores = RocksStores.open(setup(directory))) {
      Store store = stores.store(0);
      for (int row = 0; row < ROWS; row++) {
        assertThat(store.get(Table.PAYLOADS, key(row)))
            .as("bit %d", bit)
            .isEqualTo(row == DELETED ? null : value(row));
      }
      return false;
    } catch (DamageException _) {
      return false;
    } catch (UncheckedIOException _) {
      return true;
    }
  }

  /** Returns some bits all over the file, and all of one byte. */
  private static int[] bitsOf(Path file, int wholeByte) throws IOException {
    long bits = Files.size(file) * Byte.SIZE;
    return IntStream.concat(
            IntStream.iterate(0, bit -> bit < bits, bit -> bit + STRIDE_BITS),
            IntStream.range(wholeByte * Byte.SIZE, (wholeByte + 1) * Byte.SIZE))
        .toArray();
  }

  private static void flip(Path file, int bit) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    Files.write(file, bytes);
  }

  private Path largest(String ending) throws IOException {
    return files().stream()
        .filter(file -> file.toString().endsWith(ending))
        .max(Comparator.comparingLong(file -> file.toFile().length()))
        .orElseThrow();
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(sound)) {
      return files.toList();
    }
  }

  private static RocksStores.Setup setup(Path directory) {
    return new RocksStores.Setup(directory, 32 << 20, Long.MAX_VALUE, _ -> {});
  }

  private static byte[] key(int row) {
    return new byte[] {(byte) row};
  }

  private static byte[] value(int row) {
    return Arrays.copyOf(("row " + row).getBytes(UTF_8), 200);
  }
}
