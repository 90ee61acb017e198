package io.viewq.storage;

import io.viewq.storage.disk.DamageException;
import io.viewq.storage.store.LogStarts;
import java.io.IOException;

/** The store, as start-up sees it: RocksDB in a real node, something lighter in a simulated one. */
public interface SavedState {
  /**
   * Opens what an earlier run left.
   *
   * @throws DamageException if it is missing, damaged or older than that. It is then left as it was
   */
  void open(LogStarts log) throws IOException;

  /** Opens an empty store, durably, in place of whatever there was. */
  void create() throws IOException;

  /** Closes the store, if it is open. */
  void close();
}
