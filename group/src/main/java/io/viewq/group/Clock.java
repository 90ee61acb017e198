package io.viewq.group;

import java.util.Optional;
import java.util.function.LongSupplier;

/** A node's clocks. Any thread may read them. */
public interface Clock {
  /** How long the machine has been up, in the boot that has this number. */
  record Uptime(long boot, long millis) {
    /** It may be up to this much behind. */
    public static final long STEP_MILLIS = 10;
  }

  /** Milliseconds from some origin; never jumps. */
  long monotonicMillis();

  /** Milliseconds since 1970, as far as this machine knows. It may jump either way. */
  long wallMillis();

  /** Reads the one clock that outlasts a process and never jumps. It may be slow to read. */
  default Optional<Uptime> uptime() {
    return Optional.empty();
  }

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
