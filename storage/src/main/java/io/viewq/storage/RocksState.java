package io.viewq.storage;

import static java.util.Objects.requireNonNull;

import io.viewq.storage.store.LogStarts;
import io.viewq.storage.store.RocksStores;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Lets start-up open, judge and replace the node's RocksDB. */
final class RocksState implements SavedState, Closeable {
  private final RocksStores.Setup setup;
  private volatile @Nullable RocksStores stores;

  RocksState(RocksStores.Setup setup) {
    this.setup = setup;
  }

  @Override
  public void open(LogStarts log) throws IOException {
    stores = RocksStores.open(setup, log);
  }

  @Override
  public void create() throws IOException {
    stores = RocksStores.create(setup);
  }

  RocksStores stores() {
    return requireNonNull(stores, "the store is closed");
  }

  @Override
  public void close() {
    RocksStores open = stores;
    stores = null;
    if (open != null) {
      open.close();
    }
  }
}
