package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.RowWriter;
import org.jspecify.annotations.Nullable;

/** Empties an index that is no longer used. */
record IndexRemoval(Key index) implements Job {
  @Override
  public @Nullable Job advance(Tables tables, Lifecycle lifecycle, long nowMillis) {
    IndexEntry first = tables.indexes().first(index);
    for (; first != null && tables.budget().takeStep(); first = tables.indexes().first(index)) {
      tables.indexes().remove(index, first.rank());
      tables.room().make();
    }
    return first == null ? null : this;
  }

  @Override
  public void write(RowWriter out) {
    out.unsigned(INDEX_REMOVAL).raw(index.bytes(), 0, index.length());
  }
}
