package io.viewq.rows;

/** The codec of rows that never change, and so are cached just as they are stored. */
public final class EncodedRows implements RowCodec<byte[]> {
  private static final int ARRAY_HEAP_BYTES = 16;

  @Override
  public void write(byte[] row, RowWriter out) {
    out.raw(row, 0, row.length);
  }

  @Override
  public byte[] encode(byte[] row, RowWriter out) {
    return row;
  }

  @Override
  public byte[] read(Key key, RowReader in) {
    return in.rest();
  }

  @Override
  public int heapBytes(byte[] row) {
    return ARRAY_HEAP_BYTES + row.length;
  }
}
