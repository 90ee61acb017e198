package io.viewq.storage.store;

import io.viewq.rows.Table;

/** Checks the chunks of one snapshot, in order, as a restore would, and keeps none of them. */
public final class SnapshotCheck {
  /** Sees each row of an intact chunk. */
  public interface RowListener {
    void accept(Table table, byte[] key, byte[] value);
  }

  private final RowListener rows;
  private final long checkpointIndex;
  private final long checkpointDigest;
  private long chunks;
  private boolean isWhole;

  public SnapshotCheck(long checkpointIndex, long checkpointDigest, RowListener rows) {
    this.rows = rows;
    this.checkpointIndex = checkpointIndex;
    this.checkpointDigest = checkpointDigest;
  }

  /**
   * Takes the next chunk.
   *
   * @throws IllegalArgumentException if it is damaged, or is not the next
   */
  public void add(byte[] bytes) {
    Chunk chunk = Chunk.decode(bytes);
    if (isWhole
        || chunk.number() != chunks
        || chunk.checkpointIndex() != checkpointIndex
        || chunk.checkpointDigest() != checkpointDigest) {
      throw new IllegalArgumentException(
          "chunk " + chunk.number() + " is not this snapshot's next");
    }
    chunks++;
    isWhole = chunk.last();
    chunk.rows().forEach(row -> rows.accept(row.table(), row.key(), row.value()));
  }

  /**
   * Says that there are no more.
   *
   * @throws IllegalArgumentException if some are missing
   */
  public void end() {
    if (!isWhole) {
      throw new IllegalArgumentException("the snapshot is not whole");
    }
  }
}
