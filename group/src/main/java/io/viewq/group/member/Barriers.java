package io.viewq.group.member;

import io.viewq.group.Application;
import io.viewq.group.local.Local;
import io.viewq.group.message.Message;

/** Serves the application's barriers, one exchange with the sequencer for all that are waiting. */
public final class Barriers {
  private static final long RESEND_MILLIS = 200;
  private static final long UNANSWERED = Long.MAX_VALUE;

  private final Local local;
  private final Application application;

  private long requested = Long.MIN_VALUE;
  private long passed = Long.MIN_VALUE;

  /** The barriers up to this one share the exchange under way; none is if they have passed. */
  private long covered = Long.MIN_VALUE;

  /** That of the sequencers with which the exchange is made. */
  private long era;

  private long exchange;
  private long answerIndex = UNANSWERED;
  private long resendAt;

  public Barriers(Local local, Application application) {
    this.local = local;
    this.application = application;
  }

  public void request(long barrier) {
    requested = barrier;
  }

  public void send(RouteToSequencer route) {
    if (route.view().epoch().era() != era) {
      // A recovery may have gone back, so an earlier era's index can lie far beyond the log's end.
      era = route.view().epoch().era();
      covered = passed;
      answerIndex = UNANSWERED;
    }
    if (covered == passed && requested > passed) {
      covered = requested;
      // At random, so that a late reply to an earlier process cannot let a stale read through.
      exchange = local.environment().random().nextLong();
      interrupt();
    }
    if (covered > passed && answerIndex == UNANSWERED && local.awake().now() >= resendAt) {
      resendAt = local.awake().now() + RESEND_MILLIS;
      route.sequencer().accept(new Message.BarrierRequest(exchange));
    }
  }

  /** Notes that the request or its reply may have been lost. */
  public void interrupt() {
    resendAt = 0;
  }

  public void onReply(Message.BarrierReply reply) {
    if (covered > passed && reply.id() == exchange) {
      answerIndex = Math.min(answerIndex, reply.index());
    }
  }

  /** Passes the barriers that delivery has reached, and returns whether more are waiting. */
  public boolean pass(long deliveredIndex) {
    if (deliveredIndex < answerIndex) {
      return false;
    }
    answerIndex = UNANSWERED;
    passed = covered;
    application.barrierPassed(passed);
    return requested > passed;
  }
}
