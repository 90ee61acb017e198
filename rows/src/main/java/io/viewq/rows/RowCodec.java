package io.viewq.rows;

/** How one kind of row is stored, and what it weighs in a {@link RowCache}. */
public interface RowCodec<V> {
  void write(V row, RowWriter out);

  /** Returns the row's stored form, using an empty writer and leaving it empty. */
  default byte[] encode(V row, RowWriter out) {
    write(row, out);
    return out.finish();
  }

  V read(Key key, RowReader in);

  /** Estimates the heap that the row takes, without its key. Called on each put, so be quick. */
  int heapBytes(V row);
}
