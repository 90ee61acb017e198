package io.viewq.cli;

import io.viewq.client.NoAnswerException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * Keeps a command on a busy host from blaming the cluster. Its first call loads classes and sets up
 * TLS, which there can take the whole deadline.
 */
final class OwnDelay {
  private static final int MOST_TRIES = 10;

  /** Long enough for the kernel to give other threads their turns. */
  private static final long SAMPLE_NANOS = 50_000_000;

  private OwnDelay() {}

  /** Repeats a call that gets no answer, until a processor was to be had for half of a deadline. */
  static <T> T allowedFor(Supplier<T> call) {
    return allowedFor(
        call,
        () ->
            CompletableFuture.supplyAsync(OwnDelay::shareOfAProcessor, Thread.ofPlatform()::start)
                .join());
  }

  static <T> T allowedFor(Supplier<T> call, DoubleSupplier shareOfAProcessor) {
    double deadlines = 0;
    for (int tries = 1; ; tries++) {
      try {
        return call.get();
      } catch (NoAnswerException e) {
        deadlines += shareOfAProcessor.getAsDouble();
        if (deadlines >= 0.5 || tries == MOST_TRIES) {
          throw e;
        }
      }
    }
  }

  /** Needs a platform thread, since a virtual one has no CPU time. */
  private static double shareOfAProcessor() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long beganNanos = System.nanoTime();
    long endCpuNanos = threads.getCurrentThreadCpuTime() + SAMPLE_NANOS;
    while (threads.getCurrentThreadCpuTime() < endCpuNanos) {
      Thread.onSpinWait();
    }
    return (double) SAMPLE_NANOS / (System.nanoTime() - beganNanos);
  }
}
