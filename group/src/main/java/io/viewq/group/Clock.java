package io.viewq.group;

/** A node's clocks. Any thread may read them. */
public interface Clock {
  /** Milliseconds from some origin; never jumps. */
  long monotonicMillis();

  /** Milliseconds since 1970, as far as this machine knows. It may jump either way. */
  long wallMillis();
}
