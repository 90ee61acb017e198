package io.viewq.rows;

import io.viewq.group.Snapshot;
import org.jspecify.annotations.Nullable;

/** A {@link Store}'s snapshot, whose rows can also be looked up. That may block. */
public interface ReadableSnapshot extends Snapshot {
  /** See {@link Store#get}. */
  byte @Nullable [] get(Table table, byte[] key);

  /** See {@link Store#scan}. */
  Cursor scan(Table table, byte[] from, byte[] to);
}
