package io.viewq.admin;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The system calls that the fleet and the commands need, and that Java lacks. */
@SuppressWarnings("ImmutableEnumChecker") // A method handle never changes.
public enum Libc {
  NICE("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT)),
  KILL("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT)),
  OPEN(
      "open",
      FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
      Linker.Option.firstVariadicArg(2)),
  IOCTL(
      "ioctl",
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
      Linker.Option.firstVariadicArg(2)),
  READ("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG)),
  WRITE("write", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG)),
  MMAP(
      "mmap",
      FunctionDescriptor.of(
          JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG)),
  MUNMAP("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG)),
  MADVISE("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final MethodHandle handle;

  @SuppressWarnings("restricted")
  Libc(String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    handle = linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  /** Returns the call's result, which is negative if it failed. */
  public long call(Object... arguments) {
    try {
      return ((Number) handle.invokeWithArguments(arguments)).longValue();
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + this, e);
    }
  }
}
