package io.viewq.node.peer;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A thread that makes a fixed series of calls to the C library. The JVM does not know of it, and so
 * runs none of its own code there.
 *
 * <p>A thread can be started with only one call. So each call is a {@code makecontext} context that
 * resumes the next when it returns, and the thread is started with {@code setcontext} on the first.
 */
final class NativeThread {
  /** A function of {@link CLibrary}. Its result is ignored. */
  record Call(String function, List<Long> arguments) {
    static Call of(String function, long... arguments) {
      return new Call(function, LongStream.of(arguments).boxed().toList());
    }
  }

  // A ucontext_t begins alike on all 64-bit architectures, and is under 5 KiB on each.
  private static final int CONTEXT_BYTES = 8 << 10;
  private static final int CONTEXT_ALIGNMENT = 64;
  private static final int NEXT_CONTEXT_OFFSET = 8;
  private static final int STACK_OFFSET = 16;
  private static final int STACK_SIZE_OFFSET = 32;

  /** Enough for a signal's handler too. */
  private static final int STACK_BYTES = 64 << 10;

  private final long id;

  /**
   * Starts the thread. The arena must stay open until {@link #join} has returned.
   *
   * @throws IOException if the system allows no more threads
   */
  NativeThread(Arena memory, List<Call> calls) throws IOException {
    // A context without a successor would end the whole process.
    long first = context(memory, Call.of("pthread_exit", 0), 0);
    for (Call call : calls.reversed()) {
      first = context(memory, call, first);
    }
    MemorySegment thread = memory.allocate(JAVA_LONG);
    int error =
        CLibrary.call(
            "pthread_create", thread.address(), 0, CLibrary.addressOf("setcontext"), first);
    if (error != 0) {
      throw new IOException("a thread could not be started: error " + error);
    }
    id = thread.get(JAVA_LONG, 0);
  }

  void join() {
    CLibrary.call("pthread_join", id, 0);
  }

  private static long context(Arena memory, Call call, long next) {
    MemorySegment context = memory.allocate(CONTEXT_BYTES, CONTEXT_ALIGNMENT);
    CLibrary.call("getcontext", context.address());
    context.set(JAVA_LONG, NEXT_CONTEXT_OFFSET, next);
    context.set(JAVA_LONG, STACK_OFFSET, memory.allocate(STACK_BYTES).address());
    context.set(JAVA_LONG, STACK_SIZE_OFFSET, STACK_BYTES);
    LongStream fixed =
        LongStream.of(
            context.address(), CLibrary.addressOf(call.function()), call.arguments().size());
    CLibrary.call(
        "makecontext",
        LongStream.concat(fixed, call.arguments().stream().mapToLong(Long::longValue)).toArray());
    return context.address();
  }
}
