package io.viewq.node.peer;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.viewq.group.Invariant;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/**
 * Calls functions of the C library that take up to six integers or addresses. Those travel in
 * registers, where a function ignores any that it does not expect, so one signature serves all.
 */
public final class CLibrary {
  private static final SymbolLookup FUNCTIONS = Linker.nativeLinker().defaultLookup();
  private static final int MOST_ARGUMENTS = 6;

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(3)) // As in makecontext.
          .asSpreader(long[].class, MOST_ARGUMENTS);

  private CLibrary() {}

  static boolean has(String function) {
    return FUNCTIONS.find(function).isPresent();
  }

  static long addressOf(String function) {
    return FUNCTIONS.findOrThrow(function).address();
  }

  public static int call(String function, long... arguments) {
    MemorySegment address = FUNCTIONS.findOrThrow(function);
    try {
      return (int) CALL.invokeExact(address, Arrays.copyOf(arguments, MOST_ARGUMENTS));
    } catch (Throwable e) {
      throw new Invariant.Violation(function + " threw " + e);
    }
  }
}
