package io.viewq.admin.connect;

import io.viewq.client.NoAnswerException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.http.HttpTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/**
 * Keeps a command on a busy host from blaming the cluster. Its first call loads classes and sets up
 * TLS, which there can take the whole deadline.
 */
public final class OwnDelay {
  private static final int MOST_TRIES = 10;

  /** Long enough for the kernel to give other threads their turns. */
  private static final long SAMPLE_NANOS = 50_000_000;

  private final DoubleSupplier shareOfAProcessor;
  private double measuredShare;

  /** Makes the allowance for one command's HTTP requests. */
  public OwnDelay() {
    this(OwnDelay::sampleOnANewThread);
  }

  OwnDelay(DoubleSupplier shareOfAProcessor) {
    this.shareOfAProcessor = shareOfAProcessor;
  }

  /** Like {@link #allowedFor}, for an HTTP request that is safe to repeat. */
  public <T> CompletableFuture<T> repeatIfSilent(Supplier<CompletableFuture<T>> request) {
    return repeatIfSilent(request, 1);
  }

  private <T> CompletableFuture<T> repeatIfSilent(
      Supplier<CompletableFuture<T>> request, int tries) {
    return request
        .get()
        .exceptionallyComposeAsync(
            failure ->
                isSilence(failure) && !isEnough(tries * share(), tries)
                    ? repeatIfSilent(request, tries + 1)
                    : CompletableFuture.failedFuture(failure),
            Thread::startVirtualThread);
  }

  private static boolean isSilence(Throwable failure) {
    return failure instanceof HttpTimeoutException
        || failure.getCause() instanceof HttpTimeoutException;
  }

  /** Measures once, since the samples of many silent requests would compete with each other. */
  private synchronized double share() {
    if (measuredShare == 0) {
      measuredShare = shareOfAProcessor.getAsDouble();
    }
    return measuredShare;
  }

  /** Repeats a call that gets no answer, until a processor was to be had for half of a deadline. */
  static <T> T allowedFor(Supplier<T> call) {
    return allowedFor(call, OwnDelay::sampleOnANewThread);
  }

  static <T> T allowedFor(Supplier<T> call, DoubleSupplier shareOfAProcessor) {
    double deadlines = 0;
    for (int tries = 1; ; tries++) {
      try {
        return call.get();
      } catch (NoAnswerException e) {
        deadlines += shareOfAProcessor.getAsDouble();
        if (isEnough(deadlines, tries)) {
          throw e;
        }
      }
    }
  }

  private static boolean isEnough(double deadlines, int tries) {
    return deadlines >= 0.5 || tries == MOST_TRIES;
  }

  /** Needs a platform thread, since a virtual one has no CPU time. */
  private static double sampleOnANewThread() {
    return CompletableFuture.supplyAsync(OwnDelay::sample, Thread.ofPlatform()::start).join();
  }

  private static double sample() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long beganNanos = System.nanoTime();
    long endCpuNanos = threads.getCurrentThreadCpuTime() + SAMPLE_NANOS;
    while (threads.getCurrentThreadCpuTime() < endCpuNanos) {
      Thread.onSpinWait();
    }
    return (double) SAMPLE_NANOS / (System.nanoTime() - beganNanos);
  }
}
