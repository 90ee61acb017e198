package io.viewq.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;

/**
 * Recognises the errors that mean a lack of space. The JDK gives no error number, only the C
 * library's text for it, which may be translated. So this asks the same library for its wording.
 */
final class SpaceErrors {
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  private static final List<String> TEXTS = List.of(textOf(ENOSPC), textOf(EDQUOT));

  private SpaceErrors() {}

  static boolean isLackOfSpace(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return TEXTS.stream().anyMatch(message::endsWith);
  }

  @SuppressWarnings("restricted")
  private static String textOf(int errno) {
    Linker linker = Linker.nativeLinker();
    MethodHandle strerror =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("strerror"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT));
    try {
      MemorySegment text = (MemorySegment) strerror.invokeExact(errno);
      return text.reinterpret(Integer.MAX_VALUE).getString(0, UTF_8);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call strerror", e);
    }
  }
}
