package io.viewq.group;

import java.util.function.LongSupplier;

/** A node's clocks. Any thread may read them. */
public interface Clock {
  /** Milliseconds from some origin; never jumps. */
  long monotonicMillis();

  /** Milliseconds since 1970, as far as this machine knows. It may jump either way. */
  long wallMillis();

  /** Returns clocks that both read that count, for a host that keeps a time of its own. */
  static Clock following(LongSupplier millis) {
    return new Clock() {
      @Override
      public long monotonicMillis() {
        return millis.getAsLong();
      }

      @Override
      public long wallMillis() {
        return millis.getAsLong();
      }
    };
  }
}
