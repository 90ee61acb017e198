package io.viewq.dispatch.tasks;

import io.viewq.dispatch.store.Key;
import io.viewq.dispatch.store.RowCodec;
import io.viewq.dispatch.store.RowReader;
import io.viewq.dispatch.store.RowWriter;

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
