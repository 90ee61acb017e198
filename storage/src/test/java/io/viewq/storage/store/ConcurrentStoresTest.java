package io.viewq.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Checkpoint;
import io.viewq.rows.Changes;
import io.viewq.rows.Cursor;
import io.viewq.rows.MemoryStore;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Groups share one RocksDB, which inserts batches that arrive together by other code than it uses
 * for a lone writer. An option that is harmless with one thread can corrupt the memtable here.
 */
class ConcurrentStoresTest {
  private static final int GROUPS = 8;
  private static final int WRITES = 400;
  private static final int CHANGES_PER_WRITE = 60;
  private static final int WRITES_PER_FLUSH = 150;
  private static final int KEYS = 2_000;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  @TempDir Path root;

  @Test
  void groupsWrittenAtOnceEachMatchTheirModel() throws Exception {
    List<Writer> writers = IntStream.range(0, GROUPS).mapToObj(Writer::new).toList();
    try (RocksStores stores = RocksStores.create(setup());
        ExecutorService threads = Executors.newFixedThreadPool(GROUPS)) {
      List<Callable<Void>> runs = new ArrayList<>();
      writers.forEach(writer -> runs.add(Executors.callable(() -> writer.run(stores), null)));
      for (Future<Void> run : threads.invokeAll(runs)) {
        run.get();
      }
      writers.forEach(writer -> writer.checkAll(stores));
    }
    checkAfterReopening(writers);
    assertThat(failures).isEmpty();
  }

  private void checkAfterReopening(List<Writer> writers) throws IOException {
    try (RocksStores stores = RocksStores.open(setup())) {
      writers.forEach(writer -> writer.checkAll(stores));
    }
  }

  private RocksStores.Setup setup() {
    return new RocksStores.Setup(root.resolve("store"), 64 << 20, 1 << 30, failures::add);
  }

  /** Makes the same random changes to one group's store and to its model. */
  private static final class Writer {
    private final int group;
    private final RandomGenerator random;
    private final Store model = new MemoryStore();

    Writer(int group) {
      this.group = group;
      this.random = new SplittableRandom(group);
    }

    void run(RocksStores stores) {
      Store store = stores.store(group);
      for (int index = 1; index <= WRITES; index++) {
        Checkpoint checkpoint = new Checkpoint(index, index, 0, 0, List.of());
        Consumer<Changes> changes = someChanges();
        store.write(checkpoint, changes);
        model.write(checkpoint, changes);
        checkOneKey(store);
        if (group == 0 && index % WRITES_PER_FLUSH == 0) {
          stores.flush().join();
        }
      }
    }

    void checkAll(RocksStores stores) {
      Store store = stores.store(group);
      assertThat(store.checkpoint()).isEqualTo(model.checkpoint());
      for (Table table : Table.values()) {
        assertThat(rows(store, table)).isEqualTo(rows(model, table));
      }
    }

    private void checkOneKey(Store store) {
      byte[] key = key(random.nextInt(KEYS));
      for (Table table : Table.values()) {
        assertThat(store.get(table, key)).isEqualTo(model.get(table, key));
      }
    }

    private Consumer<Changes> someChanges() {
      Consumer<Changes> all = someChange();
      for (int i = 1; i < CHANGES_PER_WRITE; i++) {
        all = all.andThen(someChange());
      }
      return all;
    }

    private Consumer<Changes> someChange() {
      Table table = Chunk.TABLES.get(random.nextInt(Chunk.TABLES.size()));
      int number = random.nextInt(KEYS);
      int dice = random.nextInt(100);
      if (dice == 0) {
        return changes -> changes.deleteRange(table, key(number), key(number + 20));
      } else if (dice < 20) {
        return changes -> changes.delete(table, key(number));
      }
      byte[] value = key(random.nextInt());
      return changes -> changes.put(table, key(number), value);
    }

    private static byte[] key(int number) {
      return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }

    private static List<String> rows(Store store, Table table) {
      List<String> rows = new ArrayList<>();
      HexFormat hex = HexFormat.of();
      if (store instanceof RocksStore rocks) {
        rocks.lastWrite().join();
      }
      try (Cursor cursor = store.scan(table, key(0), key(KEYS))) {
        while (cursor.next()) {
          rows.add(hex.formatHex(cursor.key()) + "=" + hex.formatHex(cursor.value()));
        }
      }
      return rows;
    }
  }
}
