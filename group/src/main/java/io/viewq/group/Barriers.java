package io.viewq.group;

/** Serves the application's barriers, one exchange with the sequencer for all that are waiting. */
final class Barriers {
  private static final long RESEND_MILLIS = 200;
  private static final long UNANSWERED = Long.MAX_VALUE;

  private final Local local;
  private final Application application;

  private long requested = Long.MIN_VALUE;
  private long passed = Long.MIN_VALUE;

  /** The barriers up to this one share the exchange under way; none is if they have passed. */
  private long covered = Long.MIN_VALUE;

  private long exchange;
  private long answerIndex = UNANSWERED;
  private long resendAt;

  Barriers(Local local, Application application) {
    this.local = local;
    this.application = application;
  }

  void request(long barrier) {
    requested = barrier;
  }

  void send(Route route) {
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
  void interrupt() {
    resendAt = 0;
  }

  void onReply(Message.BarrierReply reply) {
    if (covered > passed && reply.id() == exchange) {
      answerIndex = Math.min(answerIndex, reply.index());
    }
  }

  /** Passes the barriers that delivery has reached, and returns whether more are waiting. */
  boolean pass(long deliveredIndex) {
    if (deliveredIndex < answerIndex) {
      return false;
    }
    answerIndex = UNANSWERED;
    passed = covered;
    application.barrierPassed(passed);
    return requested > passed;
  }
}
