package io.viewq.service;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps that use a replica's state, and makes their first throw an {@link ApplyFailure}.
 */
final class ApplyGuard {
  private @Nullable Consumer<ApplyFailure> handler;
  private long position;
  private boolean hasFailed;

  /** Without a handler, every throw passes to the caller. */
  void setHandler(Consumer<ApplyFailure> handler) {
    this.handler = handler;
  }

  void notePosition(long reached) {
    position = reached;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** Runs a step unless one has failed. Steps must not nest, or the outer one would go on. */
  void run(Runnable step) {
    if (!hasFailed) {
      runEvenIfFailed(step);
    }
  }

  /** For a step that answers callers, and then does so without the state. */
  void runEvenIfFailed(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error thrown) {
      fail(thrown);
    }
  }

  /** Takes what a step has thrown that is too frequent to be made a {@link Runnable}. */
  void fail(Throwable thrown) {
    if (handler == null || hasFailed || ApplyFailure.concernsTheNode(thrown)) {
      if (thrown instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) thrown;
    }
    hasFailed = true;
    handler.accept(new ApplyFailure(position, thrown));
  }
}
