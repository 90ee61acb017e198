package io.viewq.rows;

import io.viewq.group.Checkpoint;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A store that begins as a snapshot and keeps its writes on the heap. It shows what a few entries
 * would do, without a copy of the state.
 */
public final class DraftStore implements Store {
  private final ReadableSnapshot base;
  private final PendingWrites writes = new PendingWrites();
  private Checkpoint checkpoint;

  public DraftStore(ReadableSnapshot base) {
    this.base = base;
    this.checkpoint = base.checkpoint();
  }

  @Override
  public Checkpoint checkpoint() {
    return checkpoint;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    Changes.Row row = writes.get(table, Key.wrap(key));
    return row != null ? row.value() : base.get(table, key);
  }

  @Override
  public Cursor scan(Table table, byte[] from, byte[] to) {
    return writes.scan(table, from, to, () -> base.scan(table, from, to));
  }

  @Override
  public void write(Checkpoint next, Consumer<Changes> writer) {
    PendingWrite write = new PendingWrite();
    writer.accept(write);
    writes.add(write);
    checkpoint = next;
  }

  @Override
  public Snapshot snapshot() {
    throw new UnsupportedOperationException("a draft is never copied");
  }

  @Override
  public Restore restore(Checkpoint next) {
    throw new UnsupportedOperationException("a draft is never replaced");
  }
}
