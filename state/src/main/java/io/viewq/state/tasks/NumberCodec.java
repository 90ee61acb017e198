package io.viewq.state.tasks;

import io.viewq.rows.Key;
import io.viewq.rows.RowCodec;
import io.viewq.rows.RowReader;
import io.viewq.rows.RowWriter;

/** For rows that hold one number, which is not negative. */
final class NumberCodec implements RowCodec<Long> {
  @Override
  public void write(Long number, RowWriter out) {
    out.unsigned(number);
  }

  @Override
  public Long read(Key key, RowReader in) {
    return in.unsigned();
  }

  @Override
  public int heapBytes(Long number) {
    return 16;
  }
}
