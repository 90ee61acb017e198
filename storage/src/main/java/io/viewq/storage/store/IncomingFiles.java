package io.viewq.storage.store;

import io.viewq.rows.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * A snapshot's rows, written straight into table files that RocksDB then adopts. They arrive
 * sorted, so the memtable and the compactions that would sort them again are spared.
 */
final class IncomingFiles {
  /** Rows are counted before they are compressed, so a file takes twice its size of them. */
  private static final int COMPRESSION = 2;

  private final Database database;
  private final KeySpace space;
  private final Map<Table, List<Path>> files = new EnumMap<>(Table.class);
  private @Nullable SstFileWriter writer;
  private @Nullable Table table;
  private long fileBytes;

  IncomingFiles(Database database, KeySpace space) {
    this.database = database;
    this.space = space;
  }

  /** A table's rows must come together, in ascending order. */
  void add(Chunk.Row row) throws RocksDBException {
    SstFileWriter file = writer;
    if (file == null
        || row.table() != table
        || fileBytes > COMPRESSION * database.targetFileBytes()) {
      file = begin(row.table());
    }
    file.put(space.qualify(row.key()), row.value());
    fileBytes += row.sizeBytes();
  }

  private SstFileWriter begin(Table next) throws RocksDBException {
    finish();
    List<Path> paths = files.computeIfAbsent(next, _ -> new ArrayList<>());
    String name = "%s-%s-%s-%s".formatted(space.group(), space.generation(), next, paths.size());
    paths.add(database.incoming().resolve(name));
    SstFileWriter file = database.newFileWriter(next);
    writer = file;
    table = next;
    fileBytes = 0;
    file.open(paths.getLast().toString());
    return file;
  }

  /** Ends and syncs the file that is being written. */
  void finish() throws RocksDBException {
    try (SstFileWriter file = writer) {
      writer = null;
      if (file != null) {
        file.finish();
      }
    }
  }

  boolean isEmpty() {
    return files.isEmpty();
  }

  /** Moves the finished files into the database, where they are durable at once. */
  void ingest() {
    files.forEach((into, paths) -> database.ingest(into, space, paths));
  }

  void delete() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
    try {
      for (List<Path> paths : files.values()) {
        for (Path path : paths) {
          Files.deleteIfExists(path);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
