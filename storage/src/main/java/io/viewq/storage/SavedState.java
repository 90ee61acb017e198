package io.viewq.storage;

import io.viewq.storage.disk.DamageException;
import java.io.IOException;

/** The store, as start-up sees it: RocksDB in a real node, something lighter in a simulated one. */
public interface SavedState {
  /**
   * Opens what an earlier run left.
   *
   * @throws DamageException if it is missing or damaged
   */
  void open() throws IOException;

  /** Opens an empty store, durably, in place of whatever there was. */
  void create() throws IOException;

  /** Returns the index of a group's checkpoint, or 0 if it has none. */
  long savedIndex(int group) throws IOException;

  /** Closes the store, if it is open. */
  void close();
}
