package io.viewq.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.viewq.group.Invariant;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Consumer;

/** Mangles a row. Its decoder must read it or name it malformed, and never allocate much. */
public final class RowFuzzer {
  private static final int ATTEMPTS = 5_000;
  private static final int MOST_ALLOCATED_BYTES = 1 << 20;
  private static final byte[] HUGE_NUMBER = {-1, -1, -1, 127};

  private RowFuzzer() {}

  public static <V> void fuzz(RowCodec<V> codec, Key key, V row) {
    fuzz(codec.encode(row, new RowWriter()), bytes -> codec.read(key, new RowReader(bytes)));
  }

  public static void fuzz(byte[] valid, Consumer<byte[]> decoder) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Random random = new Random(1);
    decoder.accept(valid);
    int refused = 0;
    long allocatedBytes = 0;
    for (int i = 0; i < ATTEMPTS; i++) {
      byte[] bytes = mangle(valid, random);
      allocatedBytes -= threads.getCurrentThreadAllocatedBytes();
      try {
        decoder.accept(bytes);
      } catch (Invariant.Violation expected) {
        refused++;
      }
      allocatedBytes += threads.getCurrentThreadAllocatedBytes();
      assertThat(allocatedBytes / (i + 100)).isLessThan(MOST_ALLOCATED_BYTES);
    }
    assertThat(refused).isStrictlyBetween(ATTEMPTS / 20, ATTEMPTS);
  }

  private static byte[] mangle(byte[] valid, Random random) {
    byte[] bytes = valid.clone();
    int at = random.nextInt(bytes.length);
    switch (random.nextInt(3)) {
      case 0 -> bytes = Arrays.copyOf(bytes, at);
      case 1 -> bytes[at] = (byte) random.nextInt();
      default -> System.arraycopy(HUGE_NUMBER, 0, bytes, at, Math.min(4, bytes.length - at));
    }
    return bytes;
  }
}
