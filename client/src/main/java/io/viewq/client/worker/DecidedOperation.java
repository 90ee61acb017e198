package io.viewq.client.worker;

import io.viewq.client.Operation;
import io.viewq.client.ViewqException;
import io.viewq.protocol.wire.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An operation under way that is resolved if it is cancelled or left in doubt. It then has its
 * result after all, or fails as {@code OPERATION_ABORTED}.
 */
final class DecidedOperation<T> {
  private final Operation<?> operation;
  private final CompletableFuture<?> first;
  private final CompletableFuture<T> result;

  DecidedOperation(Operation<T> operation) {
    this(operation, Function.identity());
  }

  /** Starts it out of order, since a report that a full disk refuses must hold up no renewal. */
  <R> DecidedOperation(Operation<R> operation, Function<R, T> convert) {
    CompletableFuture<R> started = operation.unordered().start();
    this.operation = operation;
    first = started;
    result =
        started
            .handle((value, error) -> started.isCancelled() || isInDoubt(error))
            .thenCompose(mustResolve -> mustResolve ? operation.start() : started)
            .thenApply(convert);
  }

  CompletableFuture<T> result() {
    return result;
  }

  boolean wasTurnedAway() {
    return operation.wasTurnedAway();
  }

  void cancel() {
    first.cancel(/* mayInterruptIfRunning= */ false);
  }

  private static boolean isInDoubt(@Nullable Throwable error) {
    return error instanceof ViewqException
        && ((ViewqException) error).code() == ErrorCode.OUTCOME_UNKNOWN;
  }
}
