package io.viewq.api.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewq.loop.SharedBudget;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.state.validation.InvalidRequestException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Bounds the work that requests for pages give the node's other threads. A page can take the
 * ordering thread a state of every replica, and a request can come on every connection at once. Any
 * thread may call it.
 */
final class PagesUnderWay {
  private static final long MAX_BYTES = 16 << 20;
  private static final int PAGE_BYTES = 64 << 10;

  /** A body that lists short strings takes this many times its size, once it is decoded. */
  private static final int DECODED_TIMES = 16;

  private static final Response TOO_MANY =
      Errors.of(ErrorCode.OVERLOADED, "This node has too many such requests under way. Try again.");

  /** Begins a page. The future always completes, and never with an exception. */
  interface Page {
    CompletableFuture<Response> begin() throws InvalidRequestException;
  }

  private final SharedBudget budget = new SharedBudget(MAX_BYTES);
  private final Map<String, CompletableFuture<Response>> byPath = new ConcurrentHashMap<>();

  /** Gives all who ask for one of a few fixed paths while its page is under way that same page. */
  CompletableFuture<Response> shared(String path, Supplier<CompletableFuture<Response>> page) {
    CompletableFuture<Response> response = byPath.computeIfAbsent(path, _ -> page.get());
    // Nobody is answered before it is forgotten, so the same client's next request gets a new one.
    return response.whenComplete((_, _) -> byPath.remove(path, response));
  }

  /** Begins a page for one request alone, or refuses that. */
  CompletableFuture<Response> bounded(Received request, Page page) throws InvalidRequestException {
    long bytes = PAGE_BYTES + (long) DECODED_TIMES * request.body().length;
    if (!budget.tryTake(bytes)) {
      return completedFuture(TOO_MANY);
    }
    try {
      return page.begin().whenComplete((_, _) -> budget.giveBack(bytes));
    } catch (InvalidRequestException | RuntimeException e) {
      budget.giveBack(bytes);
      throw e;
    }
  }
}
