package io.viewq.admin.connect;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Fetches an HTTP answer with its body. A request's own timeout ends with the headers, so a host
 * that died after those would be waited for without end. Here it also bounds each silence within
 * the body, which may take longer in all, since the link may be slow.
 */
public final class WholeAnswer {
  private final CompletableFuture<HttpResponse<byte[]>> result = new CompletableFuture<>();
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final long silenceNanos;
  private volatile long heardNanos;

  private WholeAnswer(HttpRequest request) {
    this.silenceNanos = request.timeout().orElseThrow().toNanos();
  }

  /** Sends a request that has a timeout. A silence ends in {@link HttpTimeoutException}. */
  public static CompletableFuture<HttpResponse<byte[]>> to(HttpRequest request, HttpClient http) {
    WholeAnswer answer = new WholeAnswer(request);
    CompletableFuture<HttpResponse<byte[]>> exchange = http.sendAsync(request, _ -> answer.read());
    var _ =
        exchange
            .thenApply(answer.result::complete)
            .exceptionally(answer.result::completeExceptionally);
    var _ = answer.result.whenComplete((_, _) -> exchange.cancel(true));
    return answer.result;
  }

  /** Like {@link #to}, but waits, and fails as {@link HttpClient#send} does. */
  public static HttpResponse<byte[]> await(HttpRequest request, HttpClient http)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<byte[]>> answer = to(request, http);
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } finally {
      answer.cancel(true);
    }
  }

  private BodySubscriber<byte[]> read() {
    heardNanos = System.nanoTime();
    watch();
    return BodySubscribers.mapping(
        BodySubscribers.ofByteArrayConsumer(this::add), _ -> body.toByteArray());
  }

  private void add(Optional<byte[]> part) {
    heardNanos = System.nanoTime();
    part.ifPresent(body::writeBytes);
  }

  private void watch() {
    long leftNanos = heardNanos + silenceNanos - System.nanoTime();
    if (leftNanos <= 0) {
      result.completeExceptionally(new HttpTimeoutException("the answer stopped"));
    } else if (!result.isDone()) {
      var _ = result.copy().orTimeout(leftNanos, NANOSECONDS).whenComplete((_, _) -> watch());
    }
  }
}
