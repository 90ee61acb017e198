package io.viewq.state.hashing;

/**
 * A 64-bit hash of a sequence of values. It is stored with each result, so it can never change.
 *
 * <p>It catches a client that reuses an operation ID by mistake. It need not resist forgery: a
 * collision only replays the forger's own earlier result.
 */
public final class Fingerprint {
  private static final int CHARS_PER_WORD = Long.SIZE / Character.SIZE;

  private long state;

  /** One step of SplitMix64: one-to-one, so sequences that differ in one word never collide. */
  public Fingerprint add(long word) {
    long mixed = (state ^ word) + 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    state = mixed ^ (mixed >>> 31);
    return this;
  }

  public Fingerprint add(String text) {
    return add(text.toCharArray(), 0, text.length());
  }

  /** Adds the length first, so that text cannot move from one value into the next. */
  Fingerprint add(char[] chars, int offset, int length) {
    add(length);
    int end = offset + length;
    int at = offset;
    for (; at <= end - CHARS_PER_WORD; at += CHARS_PER_WORD) {
      add(
          (long) chars[at] << 48
              | (long) chars[at + 1] << 32
              | (long) chars[at + 2] << 16
              | chars[at + 3]);
    }
    if (at < end) {
      long rest = 0;
      for (; at < end; at++) {
        rest = rest << Character.SIZE | chars[at];
      }
      add(rest);
    }
    return this;
  }

  /** Adds a flag and returns it, for use as the condition that adds an optional value. */
  public boolean flag(boolean flag) {
    add(flag ? 1 : 0);
    return flag;
  }

  public long value() {
    return state;
  }
}
