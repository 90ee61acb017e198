package io.viewq.rows;

import java.util.ArrayList;
import java.util.List;

/**
 * The stored copy of one kind's {@linkplain RowCache#beginCarrying carried} rows: records end to
 * end in a few blocks, all of which each write-back replaces. A later record overrides an earlier
 * one with its key.
 */
final class CarriedRows {
  /** What a record says. The order is part of the disk format. */
  enum Kind {
    /** The row has been deleted, or stored under its own key, since an earlier record. */
    WITHDRAWN,
    /** The row follows, and the store has nothing under its key. */
    NEW,
    /** The row follows, and the store may have an older form of it. */
    CHANGED
  }

  interface Visitor {
    void visit(Key key, Kind kind, RowReader row);
  }

  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final int BLOCK_BYTES = 16 << 10;

  private final Key name;
  private final List<byte[]> blocks = new ArrayList<>();
  private RowWriter open = new RowWriter();
  private int storedBlocks;

  /** Counts the write-backs, so that a slot can tell whether it has a record in the next. */
  int round = 1;

  /** Its blocks' keys are that one and a number. */
  CarriedRows(Key name) {
    this.name = name;
  }

  /** Must come first. */
  void load(Store store, Visitor visitor) {
    for (byte[] block;
        (block = store.get(Table.INDEXES, keyOf(storedBlocks))) != null;
        storedBlocks++) {
      for (RowReader in = new RowReader(block); in.hasMore(); ) {
        visitor.visit(Key.wrap(in.part().rest()), KINDS.get(in.upTo(KINDS.size() - 1)), in.part());
      }
    }
  }

  /** Leaves the row's writer empty. */
  void add(byte[] key, Kind kind, RowWriter row) {
    open.unsigned(key.length).raw(key, 0, key.length).unsigned(KINDS.indexOf(kind));
    if (open.unsigned(row.size()).take(row).size() >= BLOCK_BYTES) {
      blocks.add(open.finish());
    }
  }

  /** Drops the records that were added since the last write-back. */
  void clear() {
    blocks.clear();
    open = new RowWriter();
    round++;
  }

  void writeBack(Changes changes) {
    if (open.size() > 0) {
      blocks.add(open.finish());
    }
    for (int i = 0; i < blocks.size(); i++) {
      changes.put(Table.INDEXES, keyOf(i), blocks.get(i));
    }
    for (int i = blocks.size(); i < storedBlocks; i++) {
      changes.delete(Table.INDEXES, keyOf(i));
    }
    storedBlocks = blocks.size();
    clear();
  }

  private byte[] keyOf(int block) {
    return Key.tagged(name.bytes()[0]).fieldsOf(name).number(block).build().bytes();
  }
}
