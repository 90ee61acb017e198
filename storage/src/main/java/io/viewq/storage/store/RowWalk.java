package io.viewq.storage.store;

import io.viewq.rows.Cursor;
import io.viewq.rows.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.rocksdb.ReadOptions;

/**
 * Reads all rows of a key space, a part at a time. Each part opens its own iterator: one that
 * lasted would pin memtables throughout.
 */
final class RowWalk {
  private static final int PART_BYTES = 1 << 20;
  private static final byte[] FIRST_KEY = new byte[0];

  private final Database database;
  private final KeySpace space;
  private final Supplier<ReadOptions> options;
  private final Deque<Table> tablesLeft;
  private byte[] nextKey = FIRST_KEY;

  RowWalk(Database database, KeySpace space, List<Table> tables, Supplier<ReadOptions> options) {
    this.database = database;
    this.space = space;
    this.options = options;
    this.tablesLeft = new ArrayDeque<>(tables);
  }

  boolean hasEnded() {
    return tablesLeft.isEmpty();
  }

  List<Chunk.Row> nextPart() {
    List<Chunk.Row> rows = new ArrayList<>();
    int roomBytes = PART_BYTES;
    while (roomBytes > 0 && !hasEnded()) {
      roomBytes = readTable(rows, roomBytes);
    }
    return rows;
  }

  /** Adds rows until the table or the room ends, and returns the room that is left. */
  private int readTable(List<Chunk.Row> rows, int roomBytes) {
    Table table = tablesLeft.getFirst();
    int leftBytes = roomBytes;
    try (Cursor cursor =
        new RocksCursor(
            database,
            table,
            options.get().setFillCache(false),
            space.qualify(nextKey),
            space.end())) {
      while (cursor.next()) {
        Chunk.Row row = new Chunk.Row(table, cursor.key(), cursor.value());
        if (row.sizeBytes() > leftBytes && !rows.isEmpty()) {
          nextKey = row.key();
          return 0;
        }
        rows.add(row);
        leftBytes -= row.sizeBytes();
      }
    }
    tablesLeft.removeFirst();
    nextKey = FIRST_KEY;
    return leftBytes;
  }
}
