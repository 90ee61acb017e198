package io.viewq.storage.store;

import io.viewq.rows.Changes;
import io.viewq.rows.Table;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Collects changes that the database will apply in one step. Later calls override earlier ones. */
final class AtomicWrite {
  /**
   * Sorts after every key space, and goes with each write to a table that has blobs. It makes all
   * files of level 0 overlap, so that RocksDB compacts them together. Those of one group that only
   * appends would otherwise each get a blob file of their own.
   */
  static final byte[] LAST_KEY = {-1};

  /** What to tell the {@link BlobCache} once the write is done. */
  final List<Runnable> cacheChanges = new ArrayList<>();

  private final Database database;
  private final WriteBatch batch;
  private final Set<Table> tables = EnumSet.noneOf(Table.class);

  AtomicWrite(Database database, WriteBatch batch) {
    this.database = database;
    this.batch = batch;
  }

  void put(Table table, byte[] key, byte[] value) {
    note(table, cache -> cache.forget(key));
    add(() -> batch.put(database.family(table), key, value));
  }

  void delete(Table table, byte[] key) {
    note(table, cache -> cache.forget(key));
    add(() -> batch.delete(database.family(table), key));
  }

  void deleteRange(Table table, byte[] from, byte[] to) {
    note(table, cache -> cache.forget(from, to));
    add(() -> batch.deleteRange(database.family(table), from, to));
  }

  /** Returns a view that makes its changes in that key space. */
  Changes in(KeySpace space) {
    return new Changes() {
      @Override
      public void put(Table table, byte[] key, byte[] value) {
        AtomicWrite.this.put(table, space.qualify(key), value);
      }

      @Override
      public void delete(Table table, byte[] key) {
        AtomicWrite.this.delete(table, space.qualify(key));
      }

      @Override
      public void deleteRange(Table table, byte[] from, byte[] to) {
        AtomicWrite.this.deleteRange(table, space.qualify(from), space.qualify(to));
      }
    };
  }

  /** Deletes all of a key space's rows. */
  void drop(KeySpace space) {
    for (Table table : Table.values()) {
      deleteRange(table, space.prefix(), space.end());
    }
  }

  void putInCatalog(byte[] key, byte[] value) {
    add(() -> batch.put(key, value));
  }

  void deleteFromCatalog(byte[] key) {
    add(() -> batch.delete(key));
  }

  private void note(Table table, Consumer<BlobCache> change) {
    if (tables.add(table) && database.hasBlobs(table)) {
      add(() -> batch.put(database.family(table), LAST_KEY, new byte[0]));
    }
    BlobCache cache = database.cacheOf(table);
    if (cache != null) {
      cacheChanges.add(() -> change.accept(cache));
    }
    if (table == database.filterCache().table) {
      cacheChanges.add(() -> change.accept(database.filterCache()));
    }
  }

  private void add(Database.Call change) {
    try {
      change.run();
    } catch (RocksDBException e) {
      throw database.fail(e);
    }
  }
}
