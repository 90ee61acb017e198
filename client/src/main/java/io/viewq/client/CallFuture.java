package io.viewq.client;

import io.viewq.client.engine.Engine;
import io.viewq.client.engine.Exchange;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the end of a started call's exchange into its typed result or exception. */
final class CallFuture<T> extends ResultFuture<T> implements Exchange.Listener {
  private final Engine engine;
  private final Request request;
  private final Function<Reply, T> result;
  private final Exchange exchange;

  CallFuture(Engine engine, Request request, Function<Reply, T> result) {
    this.engine = engine;
    this.request = request;
    this.result = result;
    this.exchange = new Exchange(request, this);
  }

  void send(@Nullable Duration deadline) {
    engine.submit(exchange, deadline);
  }

  @Override
  public void onReply(Reply reply) {
    if (reply.hasFailure()) {
      completeExceptionally(ViewqException.of(reply));
      return;
    }
    try {
      complete(result.apply(reply));
    } catch (RuntimeException e) {
      completeExceptionally(e);
    }
  }

  @Override
  public void onNoAnswer(String cause) {
    completeExceptionally(noAnswer(cause));
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    boolean cancelled = super.cancel(mayInterruptIfRunning);
    engine.cancel(exchange);
    return cancelled;
  }

  T await() {
    try {
      return get();
    } catch (InterruptedException e) {
      engine.cancel(exchange);
      Thread.currentThread().interrupt();
      throw noAnswer("the thread was interrupted");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ViewqException) {
        // The I/O thread's stack would not show which call failed.
        throw (ViewqException) e.getCause().fillInStackTrace();
      }
      throw new IllegalStateException("a node's reply does not fit the request", e);
    }
  }

  private NoAnswerException noAnswer(String cause) {
    return request.hasWrite()
        ? new OutcomeUnknownException(OperationId.of(request.getWrite()), cause)
        : new NoAnswerException(cause);
  }
}
