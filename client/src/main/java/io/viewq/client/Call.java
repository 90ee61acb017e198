package io.viewq.client;

import io.viewq.client.engine.Engine;
import io.viewq.client.engine.Fate;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A request that has been prepared. Nothing is sent until {@link #run} or {@link #start}; from then
 * on the client repeats it, on any node, until it is answered or its deadline passes. Failures are
 * {@link ViewqException}s. A call is immutable.
 */
public class Call<T> {
  private final Engine engine;
  private final Supplier<Request> request;
  private final Fate fate;
  private final UnaryOperator<Reply> check;
  private final Function<Reply, T> result;
  private final @Nullable Duration deadline;

  Call(Engine engine, Supplier<Request> request, Function<Reply, T> result) {
    this(engine, request, UnaryOperator.identity(), result);
  }

  /** Creates a call that fails if {@code check} throws, in whatever form its result is wanted. */
  Call(
      Engine engine,
      Supplier<Request> request,
      UnaryOperator<Reply> check,
      Function<Reply, T> result) {
    this.engine = engine;
    this.request = request;
    this.fate = new Fate(request instanceof NumberedOnce);
    this.check = check;
    this.result = result;
    this.deadline = null;
  }

  private Call(Call<?> call, Function<Reply, T> result, @Nullable Duration deadline) {
    this.engine = call.engine;
    this.request = call.request;
    this.fate = call.fate;
    this.check = call.check;
    this.result = result;
    this.deadline = deadline;
  }

  /**
   * Returns this call with a limit on its time, counted from its start and including a claim's
   * wait. After it, an operation or the opening of a worker's session fails with {@link
   * OutcomeUnknownException}, and any other call with {@link NoAnswerException}.
   */
  public final Call<T> deadline(Duration limit) {
    return new Call<>(this, result, limit);
  }

  /** Returns this call with the whole reply as its result: position, replay flag and all. */
  public final Call<Reply> wholeReply() {
    return returning(reply -> reply);
  }

  /**
   * Sends the request and waits for its result. An interrupt acts as a deadline, and stays set.
   *
   * @throws IllegalStateException on an I/O thread, which would otherwise wait for itself
   */
  public final T run() {
    ResultFuture.refuseIoThread();
    return send().await();
  }

  /**
   * Sends the request and returns at once. The future completes on the client's I/O thread, so what
   * is chained to it must be quick, or use an executor. It may start more calls, but waiting for
   * one there throws {@link IllegalStateException}. Cancelling this very future, or ending it in
   * another way such as {@code orTimeout}, acts as a deadline: an operation may have been applied.
   */
  public final CompletableFuture<T> start() {
    return send();
  }

  final <R> Call<R> returning(Function<Reply, R> result) {
    return new Call<>(this, result, deadline);
  }

  final Fate fate() {
    return fate;
  }

  final Request request() {
    return request.get();
  }

  private CallFuture<T> send() {
    CallFuture<T> future = new CallFuture<>(engine, request, fate, check.andThen(result), deadline);
    future.send();
    return future;
  }
}
