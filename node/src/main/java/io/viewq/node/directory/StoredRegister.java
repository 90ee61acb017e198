package io.viewq.node.directory;

import io.viewq.group.Checkpoint;
import io.viewq.rows.Store;
import io.viewq.rows.Table;
import io.viewq.storage.NodeDisk;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Keeps the {@link Register} as the one row of its group's store, which it uses on one thread. */
record StoredRegister(NodeDisk storage, int group, Executor thread) implements Register.Vault {
  private static final byte[] KEY = {0};

  Checkpoint checkpoint() {
    return storage.store(group).checkpoint();
  }

  Register.Content content() {
    byte[] row = storage.store(group).get(Table.ROWS, KEY);
    return row == null ? Register.Content.NONE : Register.Content.decode(ByteBuffer.wrap(row));
  }

  static void write(Store store, Checkpoint checkpoint, byte[] content) {
    store.write(checkpoint, changes -> changes.put(Table.ROWS, KEY, content));
  }

  @Override
  public CompletableFuture<Void> save(Checkpoint checkpoint, Register.Content content) {
    CompletableFuture<Void> written = new CompletableFuture<>();
    // Not runAsync, which would hide a failure that must stop the node.
    thread.execute(
        () -> {
          write(storage.store(group), checkpoint, content.encode());
          written.complete(null);
        });
    return written.thenCompose(_ -> storage.flushStores());
  }
}
