package io.viewq.rows;

/** Walks a range of keys in unsigned order. Close it before the store's next write. */
public interface Cursor extends AutoCloseable {
  /** Moves to the first row, then to each next one; false at the end. */
  boolean next();

  byte[] key();

  byte[] value();

  @Override
  void close();
}
