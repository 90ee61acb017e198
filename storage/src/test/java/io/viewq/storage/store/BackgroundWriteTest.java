package io.viewq.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.dispatch.store.Table;
import io.viewq.group.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackgroundWriteTest {
  private static final KeySpace SPACE = new KeySpace(0, 0);
  private static final byte[] OLD = {1};
  private static final byte[] NEW = {};

  private final List<Runnable> heldBack = new ArrayList<>();
  @TempDir Path root;

  @Test
  void lookUpsSeeAWriteBeforeAndAfterTheDatabaseHasIt() throws IOException {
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
      heldBack.removeFirst().run();
      store.write(
          Checkpoint.ORIGIN,
          changes -> {
            changes.delete(Table.ROWS, key(0));
            changes.put(Table.ROWS, key(2), NEW);
            changes.deleteRange(Table.ROWS, key(2), key(5));
            changes.put(Table.ROWS, key(4), NEW);
          });
      assertThat(store.lastWrite()).isNotDone();
      assertThat(database.get(Table.ROWS, SPACE.qualify(key(0)))).isEqualTo(OLD);
      checkSecondWrite(store);

      heldBack.removeFirst().run();
      assertThat(store.lastWrite()).isCompleted();
      checkSecondWrite(store);
    }
  }

  private static void checkSecondWrite(RocksStore store) {
    byte[][] expected = {null, OLD, null, null, NEW, OLD};
    for (int i = 0; i < expected.length; i++) {
      assertThat(store.get(Table.ROWS, key(i))).as("row %d", i).isEqualTo(expected[i]);
      assertThat(store.get(Table.INDEXES, key(i))).isEqualTo(OLD);
    }
  }

  private RocksStore storeOn(Database database) {
    Executor direct = Runnable::run;
    return new RocksStore(
        database,
        new StoreThreads(
            direct,
            new Throttle(1),
            direct,
            new Writers(heldBack::add),
            new Flusher(database, direct)),
        new Catalog.Head(SPACE, Checkpoint.ORIGIN));
  }

  private static byte[] key(int number) {
    return new byte[] {(byte) number};
  }
}
