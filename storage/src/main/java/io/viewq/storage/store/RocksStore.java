package io.viewq.storage.store;

import io.viewq.dispatch.store.Changes;
import io.viewq.dispatch.store.Cursor;
import io.viewq.dispatch.store.Store;
import io.viewq.dispatch.store.Table;
import io.viewq.group.Checkpoint;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;

/** One group's share of the node's RocksDB. */
final class RocksStore implements Store {
  private final Database database;
  private final StoreThreads threads;
  private volatile Catalog.Head head;
  private int lastGeneration;

  RocksStore(Database database, StoreThreads threads, Catalog.Head head) {
    this.database = database;
    this.threads = threads;
    this.head = head;
    this.lastGeneration = head.space().generation();
  }

  @Override
  public Checkpoint checkpoint() {
    return head.checkpoint();
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return database.get(table, head.space().qualify(key));
  }

  @Override
  public Cursor scan(Table table, byte[] from, byte[] to) {
    KeySpace space = head.space();
    return new RocksCursor(
        database, table, new ReadOptions(), space.qualify(from), space.qualify(to));
  }

  @Override
  public void write(Checkpoint checkpoint, Consumer<Changes> writer) {
    advance(
        new Catalog.Head(head.space(), checkpoint),
        batch -> {
          SortedChanges changes = new SortedChanges(batch, head.space());
          writer.accept(changes);
          changes.finish();
        });
  }

  @Override
  public Snapshot snapshot() {
    return new RocksSnapshot(database, head, threads.sender(), threads.throttle());
  }

  @Override
  public Restore restore(Checkpoint checkpoint) {
    KeySpace space = new KeySpace(head.space().group(), ++lastGeneration);
    return new RocksRestore(database, this, new Catalog.Head(space, checkpoint), threads);
  }

  /** Switches to a generation that has been received, and deletes the old one, in one step. */
  void replace(Catalog.Head received) {
    advance(
        received,
        batch -> {
          batch.drop(head.space());
          Catalog.deleteRestoring(batch, received.space());
        });
  }

  private void advance(Catalog.Head next, Consumer<AtomicWrite> rows) {
    database.write(rows.andThen(batch -> Catalog.putHead(batch, next)));
    head = next;
  }
}
