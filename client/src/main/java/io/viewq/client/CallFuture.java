package io.viewq.client;

import io.viewq.client.engine.Engine;
import io.viewq.client.engine.Exchange;
import io.viewq.client.engine.Fate;
import io.viewq.client.io.Frame;
import io.viewq.protocol.Limits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a call. It turns the end of the run's exchange into a typed result or exception. */
final class CallFuture<T> extends ResultFuture<T> implements Exchange.Listener {
  private static final Reply ABORTED =
      Replies.failure(
          ErrorCode.OPERATION_ABORTED,
          "The operation was given up, and was not applied. Make a new one if you still want it.");

  private final Engine engine;
  private final Supplier<Request> source;
  private final Fate fate;
  private final Function<Reply, T> result;
  private final long dueAt;
  private final long waitEndNanos;
  private volatile Request request;
  private volatile Exchange exchange;

  /** Whether it is a waiting read of events that first gets a cursor, without waiting. */
  private volatile boolean seeksCursor;

  CallFuture(
      Engine engine,
      Supplier<Request> source,
      Fate fate,
      Function<Reply, T> result,
      @Nullable Duration deadline) {
    this.engine = engine;
    this.source = source;
    this.request = source.get();
    this.fate = fate;
    this.result = result;
    this.dueAt = Engine.dueAt(deadline);
    // An abandoned operation must not be applied now, behind those that were started since. Once it
    // is resolved, sending it can only fetch its original result.
    boolean resolvesFirst = Requests.isOperation(request) && fate.isAbandoned();
    int waitMillis = Requests.waitMillis(request);
    this.waitEndNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
    // Each copy of a wait from "now" would begin later. An invalid wait is for the node to judge.
    this.seeksCursor =
        Requests.lacksCursor(request) && waitMillis > 0 && waitMillis <= Limits.WAIT_MILLIS;
    Request first = seeksCursor ? Requests.withWait(request, 0) : request;
    Frame frame =
        source instanceof NumberedOnce && !resolvesFirst
            ? ((NumberedOnce) source).encode(first)
            : new Frame(resolvesFirst ? Exchange.resolving(request) : first);
    this.exchange = new Exchange(frame, fate, this);
  }

  void send() {
    engine.submit(exchange, dueAt);
  }

  @Override
  public void onReply(Reply reply) {
    if (reply.hasFailure()) {
      fail(reply);
    } else if (request.hasWrite() && reply.hasResolved()) {
      onResolved(reply.getResolved());
    } else if (seeksCursor && reply.getEvents().getEventsCount() == 0) {
      waitAfter(reply.getEvents().getNext());
    } else {
      try {
        super.complete(result.apply(reply));
      } catch (RuntimeException e) {
        super.completeExceptionally(e);
      }
    }
  }

  @Override
  public @Nullable Request renumber() {
    Request next =
        source instanceof NumberedOnce && !fate.isAbandoned()
            ? ((NumberedOnce) source).renumber()
            : null;
    if (next != null) {
      request = next;
    }
    return next;
  }

  @Override
  public boolean mayReplace(long generation) {
    return !(source instanceof Reopening) || ((Reopening) source).mayReplace(generation);
  }

  private void onResolved(Resolved resolved) {
    if (!resolved.hasOriginal()) {
      // A node would say the same of a copy, but with a full disk it refuses that unseen.
      fail(ABORTED);
      return;
    }
    goOnWith(request);
  }

  private void waitAfter(String cursor) {
    seeksCursor = false;
    int leftMillis =
        (int) Math.max(0, TimeUnit.NANOSECONDS.toMillis(waitEndNanos - System.nanoTime()));
    goOnWith(
        request.toBuilder()
            .setReadEvents(
                request.getReadEvents().toBuilder().setAfter(cursor).setWaitMs(leftMillis))
            .build());
  }

  private void goOnWith(Request next) {
    exchange = new Exchange(next, fate, this);
    if (!isDone()) {
      send();
    }
  }

  private void fail(Reply failure) {
    super.completeExceptionally(ViewqException.of(failure));
  }

  @Override
  public void onOutcomeUnknown(Reply refusal) {
    fate.abandon();
    ErrorCode code = refusal.getFailure().getCode();
    // Other codes are read as "not applied", so they must not show.
    boolean isTooLate = code == ErrorCode.OPERATION_EXPIRED || code == ErrorCode.SESSION_EXPIRED;
    super.completeExceptionally(
        OutcomeUnknownException.of(
            request,
            isTooLate ? code : ErrorCode.OUTCOME_UNKNOWN,
            refusal.getFailure().getMessage()));
  }

  @Override
  public void onNoAnswer(String cause) {
    super.completeExceptionally(abandon(cause));
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return endFromOutside(() -> super.cancel(mayInterruptIfRunning));
  }

  @Override
  public boolean complete(T value) {
    return endFromOutside(() -> super.complete(value));
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    return endFromOutside(() -> super.completeExceptionally(failure));
  }

  /** Nobody would hear the answer any more, so the call must not go on and take a task. */
  private boolean endFromOutside(BooleanSupplier end) {
    if (!isDone()) {
      fate.abandon();
    }
    boolean hasEnded = end.getAsBoolean();
    engine.cancel(exchange);
    return hasEnded;
  }

  T await() {
    try {
      return get();
    } catch (InterruptedException e) {
      engine.cancel(exchange);
      Thread.currentThread().interrupt();
      throw abandon("the thread was interrupted");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ViewqException) {
        // The I/O thread's stack would not show which call failed.
        throw (ViewqException) e.getCause().fillInStackTrace();
      }
      throw new IllegalStateException("a node's reply does not fit the request", e);
    }
  }

  private NoAnswerException abandon(String cause) {
    fate.abandon();
    return Fate.isChange(request)
        ? OutcomeUnknownException.of(request, ErrorCode.OUTCOME_UNKNOWN, cause)
        : new NoAnswerException(ErrorCode.OUTCOME_UNKNOWN, cause);
  }
}
