package io.viewq.client;

import io.viewq.client.engine.Engine;
import io.viewq.protocol.wire.Reply;
import java.util.function.Function;

/**
 * A call that changes a zone. It is applied once, however often it is sent or started. After an
 * {@link OutcomeUnknownException} or a cancelled future, a further run never applies it: it gives
 * the original result, or fails as {@code OPERATION_ABORTED}.
 */
public final class Operation<T> extends Call<T> {
  Operation(Engine engine, NumberedOnce request, Function<Reply, T> result) {
    super(engine, request, result);
  }

  /**
   * Returns the operation's ID, also before it is sent. An application that saves it first can ask
   * {@link Zone#resolve} what happened, even after its own restart.
   */
  public OperationId id() {
    return OperationId.of(request().getWrite());
  }
}
