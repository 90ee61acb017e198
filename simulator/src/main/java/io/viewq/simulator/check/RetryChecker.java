package io.viewq.simulator.check;

import io.viewq.group.Checkpoint;
import io.viewq.protocol.wire.Reply;
import io.viewq.simulator.observe.Attempt;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Answered;
import java.time.Duration;

/**
 * Promise 2: within the retry window an operation has one answer, and after it, it is refused
 * explicitly.
 */
final class RetryChecker extends Checker {
  /** From this long after the window, the refusal is certain. */
  private static final long EXPIRY_GRACE_MILLIS = 2_000;

  private static final long SESSION_MILLIS = Duration.ofHours(24).toMillis();

  private final long windowMillis;

  RetryChecker(History history, long windowMillis) {
    super(history);
    this.windowMillis = windowMillis;
  }

  @Override
  public void observe(Observation observation) {
    if (observation instanceof Answered answered) {
      History.Fate fate = history.fateOf(answered.attempt().operation());
      if (fate.operation.request().hasWrite()) {
        checkRefusal(fate, answered);
        answered.result().ifPresent(result -> checkResult(fate, answered.attempt(), result));
      } else if (fate.result != null && answered.reply().hasSessionOpened()) {
        String session = answered.reply().getSessionOpened().getSession();
        require(
            !isInWindow(fate) || session.equals(fate.result.getSessionOpened().getSession()),
            "one key opened two sessions",
            answered.attempt());
      }
    }
  }

  private void checkRefusal(History.Fate fate, Answered answered) {
    Attempt attempt = answered.attempt();
    switch (answered.code()) {
      case OPERATION_EXPIRED -> require(!isInWindow(fate), "an operation expired early", attempt);
      case SESSION_EXPIRED ->
          require(history.nowMillis() > SESSION_MILLIS, "a session expired early", attempt);
      // Clients never reuse an ID.
      case OPERATION_MISMATCH ->
          require(false, "a true retry was not recognised", attempt, answered.reply());
      default ->
          require(
              !answered.rulesOut() || fate.result == null,
              "an applied operation was ruled out",
              attempt);
    }
  }

  private void checkResult(History.Fate fate, Attempt attempt, Reply result) {
    require(!fate.ruledOut, "an operation was applied although it was ruled out", attempt);
    if (fate.result != null) {
      require(
          fate.result.equals(result), "a retry got another result", attempt, fate.result, result);
    }
    Checkpoint ordered = history.stepAt(fate.operation, result.getPosition()).after();
    long ageMillis = history.departureOf(attempt).head().elapsedMillis() - ordered.elapsedMillis();
    require(
        ageMillis <= windowMillis + EXPIRY_GRACE_MILLIS,
        "a retry was answered after the window",
        attempt,
        ageMillis + " ms old");
  }

  private boolean isInWindow(History.Fate fate) {
    return history.nowMillis() - fate.began.realMillis()
        < windowMillis - GroupTimeChecker.ROUNDING_MILLIS;
  }
}
