package io.viewq.lab.audit;

import static io.viewq.protocol.wire.ErrorCode.OPERATION_ABORTED;
import static io.viewq.protocol.wire.ErrorCode.OPERATION_EXPIRED;
import static io.viewq.protocol.wire.ErrorCode.OPERATION_MISMATCH;
import static io.viewq.protocol.wire.ErrorCode.OUTCOME_UNKNOWN;
import static io.viewq.protocol.wire.ErrorCode.SESSION_EXPIRED;
import static io.viewq.protocol.wire.ErrorCode.SESSION_SUPERSEDED;
import static java.util.Objects.requireNonNull;

import io.viewq.lab.audit.Findings.Evidence;
import io.viewq.lab.audit.model.Clocks;
import io.viewq.lab.audit.model.Rule;
import io.viewq.lab.audit.model.Step;
import io.viewq.lab.history.Entry.Exchange;
import io.viewq.lab.history.Text;
import io.viewq.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All the exchanges about one operation ID, which together must tell one story. */
final class Operation {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long EXPIRY_GRACE_NANOS = 2 * SECOND_NANOS;

  private final List<Exchange> exchanges = new ArrayList<>(1);

  /** Adds an exchange that was sent after those before it. */
  void add(Exchange exchange) {
    exchanges.add(exchange);
  }

  Exchange first() {
    return exchanges.getFirst();
  }

  /** Returns the exchange that first told of its result, or that it was aborted or superseded. */
  Optional<Exchange> decision() {
    return earliest(exchange -> result(exchange) != null || rulesOut(exchange));
  }

  /** Returns the first copy that could have been applied. */
  Optional<Exchange> firstLiveCopy() {
    return exchanges.stream().filter(e -> isCopy(e) && !isRefusal(e)).findFirst();
  }

  boolean hasExpired() {
    return exchanges.stream().anyMatch(exchange -> exchange.failedWith(OPERATION_EXPIRED));
  }

  /** Returns the operation as a step, if it was applied. */
  Optional<Step> step() {
    return earliest(exchange -> result(exchange) != null)
        .map(
            told ->
                new Step(
                    first().request(),
                    requireNonNull(result(told)),
                    firstLiveCopy().orElse(first()).sentNanos(),
                    told.receivedNanos()));
  }

  /** Takes from when its session may have been superseded. */
  void check(long windowNanos, long supersededNanos, Findings findings) {
    decision().ifPresent(decision -> checkDecision(decision, findings));
    for (Exchange exchange : exchanges) {
      if (!exchange.isAnswered()) {
        findings.saw(isRefusal(exchange) ? Evidence.COPIES_REFUSED : Evidence.COPIES_UNANSWERED);
      } else if (exchange.failedWith(OPERATION_EXPIRED)) {
        checkExpiry(exchange, windowNanos, findings);
      } else if (exchange.request().hasWrite() && !isCopy(exchange)) {
        if (!exchange.failedWith(OPERATION_MISMATCH) && !rulesOut(exchange)) {
          findings.violation(Rule.RETRY, "another command passed under a used ID", exchange);
        }
      } else if (result(exchange) != null || rulesOut(exchange)) {
        checkAgainst(decision().orElseThrow(), exchange, findings);
        // What a superseded session never made stays ruled out for as long as the session lasts.
        boolean mayBeSuperseded =
            exchange.reply().hasResolved()
                && rulesOut(exchange)
                && exchange.receivedNanos() >= supersededNanos;
        if (!mayBeSuperseded && !exchange.failedWith(SESSION_SUPERSEDED)) {
          checkInWindow(exchange, windowNanos, findings);
        }
      } else {
        Rule rule = exchange.failedWith(SESSION_EXPIRED) ? Rule.SESSION : Rule.RESULT;
        findings.violation(rule, "nothing calls for this answer", exchange);
      }
    }
  }

  private void checkDecision(Exchange decision, Findings findings) {
    Predicate<Exchange> inTime = exchange -> exchange.sentNanos() <= decision.receivedNanos();
    if (result(decision) != null) {
      findings.saw(Evidence.WRITES_APPLIED);
      if (firstLiveCopy().filter(inTime).isEmpty()) {
        findings.violation(Rule.REFUSAL, "applied, though every copy was refused", decision);
      }
    } else if (decision.failedWith(SESSION_SUPERSEDED)) {
      findings.saw(Evidence.OPERATIONS_SUPERSEDED);
    } else {
      findings.saw(Evidence.OPERATIONS_ABORTED);
      if (exchanges.stream().filter(inTime).noneMatch(Operation::mayAbort)) {
        findings.violation(Rule.RESULT, "aborted, though nobody resolved it", decision);
      }
    }
  }

  private static void checkAgainst(Exchange decision, Exchange exchange, Findings findings) {
    Reply decided = result(decision);
    Reply result = result(exchange);
    if (!Objects.equals(decided, result)) {
      findings.violation(
          decided == null || result == null ? Rule.REFUSAL : Rule.RETRY,
          "two answers to one operation: " + Text.of(decision) + ", and",
          exchange);
    } else if (result != null && exchange.request().hasWrite()) {
      if (exchange.reply().getReplayed()) {
        findings.saw(Evidence.RETRIES_REPLAYED);
      } else if (exchange.sentNanos() > decision.receivedNanos()) {
        findings.violation(Rule.RETRY, "a retry is not marked as replayed", exchange);
      }
    }
  }

  private void checkInWindow(Exchange exchange, long windowNanos, Findings findings) {
    long ageNanos = exchange.sentNanos() - decision().orElseThrow().receivedNanos();
    if (ageNanos > windowNanos + EXPIRY_GRACE_NANOS) {
      findings.violation(Rule.WINDOW, "still remembered after " + Text.time(ageNanos), exchange);
    } else if (earliest(e -> e.failedWith(OPERATION_EXPIRED))
        .filter(expiry -> expiry.receivedNanos() < exchange.sentNanos())
        .isPresent()) {
      findings.violation(Rule.WINDOW, "remembered again after it had expired", exchange);
    } else if (ageNanos > windowNanos - SECOND_NANOS) {
      findings.saw(Evidence.REPLAYS_IN_THE_LAST_SECOND_OF_THE_WINDOW);
    }
  }

  private void checkExpiry(Exchange exchange, long windowNanos, Findings findings) {
    long ageNanos = exchange.receivedNanos() - first().sentNanos();
    if (ageNanos < Clocks.shortestNanos(windowNanos)) {
      findings.violation(Rule.WINDOW, "expired after only " + Text.time(ageNanos), exchange);
    } else if (ageNanos < windowNanos + EXPIRY_GRACE_NANOS + SECOND_NANOS) {
      findings.saw(Evidence.EXPIRIES_WITHIN_THREE_SECONDS_OF_THE_WINDOW);
    }
  }

  private Optional<Exchange> earliest(Predicate<Exchange> test) {
    return exchanges.stream().filter(test).min(Comparator.comparingLong(Exchange::receivedNanos));
  }

  private boolean isCopy(Exchange exchange) {
    return exchange.request().hasWrite() && exchange.request().equals(first().request());
  }

  private static boolean isRefusal(Exchange exchange) {
    return !exchange.isAnswered() && !exchange.failedWith(OUTCOME_UNKNOWN);
  }

  // The Java client resolves, by itself, an operation whose deadline has passed.
  private static boolean mayAbort(Exchange exchange) {
    return exchange.request().hasResolve()
        || (exchange.node() == Exchange.JAVA_CLIENT && !exchange.isAnswered());
  }

  private static boolean rulesOut(Exchange exchange) {
    return exchange.failedWith(OPERATION_ABORTED)
        || exchange.failedWith(SESSION_SUPERSEDED)
        || (exchange.reply().hasResolved() && !exchange.reply().getResolved().hasOriginal());
  }

  /** Returns the operation's own result, less what differs between its copies. */
  private static @Nullable Reply result(Exchange exchange) {
    Reply reply = exchange.reply();
    if (reply.hasResolved()) {
      if (!reply.getResolved().hasOriginal()) {
        return null;
      }
      reply = reply.getResolved().getOriginal();
    }
    return switch (reply.getFailure().getCode()) {
      case ERROR_CODE_UNSPECIFIED, TASK_NOT_FOUND, STALE_TOKEN, TASK_UNAVAILABLE ->
          reply.toBuilder().clearId().clearSequencer().clearReplayed().clearRevoked().build();
      default -> null;
    };
  }
}
