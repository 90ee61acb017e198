package io.viewq.fleet.link;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Threads' priorities in Linux, on which Java's own have no effect. */
final class Niceness {
  private static final int STEPS = 10;

  private Niceness() {}

  @SuppressWarnings("restricted")
  static void lowerThisThread() {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT))
          .invoke(STEPS);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call nice", e);
    }
  }
}
