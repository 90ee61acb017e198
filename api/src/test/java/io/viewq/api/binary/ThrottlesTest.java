package io.viewq.api.binary;

import static io.viewq.protocol.wire.Write.CommandCase.ENQUEUE;
import static io.viewq.protocol.wire.Write.CommandCase.EXTEND;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.api.binary.Throttles.Sender;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.ValidRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ThrottlesTest {
  private static final Sender FLOOD = new Sender(1, "flood", ENQUEUE);
  private static final int OFFERED = 1_000;

  private final Throttles throttles = new Throttles();
  private long nowNanos;

  @BeforeEach
  void refuseOnce() {
    throttles.answered(FLOOD, Replies.failure(ErrorCode.OVERLOADED, ""), nowNanos, nowNanos++);
  }

  @Test
  void onlyTheRefusedSessionIsThrottled() {
    assertThat(roundTrip(FLOOD, 1)).isEqualTo(Throttles.FIRST_LIMIT);
    assertThat(roundTrip(new Sender(1, "device", ENQUEUE), 1)).isEqualTo(OFFERED);
    assertThat(roundTrip(new Sender(2, "flood", ENQUEUE), 1)).isEqualTo(OFFERED);
    assertThat(roundTrip(new Sender(1, "flood", EXTEND), 1)).isEqualTo(OFFERED);
  }

  @Test
  void aLoadWithoutASessionThrottlesNoOtherProducerOnItsConnection() {
    Sender load = withoutSession("wh01", /* tasks= */ 2);
    throttles.answered(load, Replies.failure(ErrorCode.OVERLOADED, ""), nowNanos, nowNanos++);

    assertThat(roundTrip(load, 1)).isEqualTo(Throttles.FIRST_LIMIT);
    assertThat(roundTrip(withoutSession("wh01", /* tasks= */ 1), 1)).isEqualTo(OFFERED);
    assertThat(roundTrip(withoutSession("wh02", /* tasks= */ 2), 1)).isEqualTo(OFFERED);
  }

  private static Sender withoutSession(String zone, int tasks) {
    Enqueue.Builder enqueue = Enqueue.newBuilder().setQueue("pick");
    for (int i = 0; i < tasks; i++) {
      enqueue.addTasks(
          NewTask.newBuilder().setId("t" + i).setPayload(ByteString.copyFromUtf8("1")));
    }
    Write.Builder write = Write.newBuilder().setEnqueue(enqueue);
    return Sender.of(
        1, ValidRequest.ofNode(Request.newBuilder().setZone(zone).setWrite(write).build()));
  }

  @Test
  void promptAnswersRaiseTheLimitAndLateOnesLowerIt() {
    for (int i = 0; i < 5; i++) {
      roundTrip(FLOOD, 0);
    }

    assertThat(roundTrip(FLOOD, 100)).isEqualTo(128);
    assertThat(roundTrip(FLOOD, 500)).isEqualTo(128);
    assertThat(roundTrip(FLOOD, 500)).isEqualTo(64);
  }

  @Test
  void answersToWhatCameBeforeTheThrottleMakeNoRoom() {
    throttles.answered(FLOOD, Reply.getDefaultInstance(), -1, nowNanos);

    assertThat(roundTrip(FLOOD, 1)).isEqualTo(Throttles.FIRST_LIMIT);
  }

  @Test
  void itIsLiftedOnceItHasRefusedNothingForAWhile() {
    roundTrip(FLOOD, 1);
    nowNanos += Throttles.LAPSE_NANOS;

    assertThat(roundTrip(FLOOD, 1)).isEqualTo(OFFERED);
  }

  /** Offers many writes, answers those admitted after that time, and returns their number. */
  private int roundTrip(Sender session, long millis) {
    long sentNanos = nowNanos;
    int admitted = 0;
    for (int i = 0; i < OFFERED; i++) {
      admitted += throttles.admit(session, sentNanos) ? 1 : 0;
    }
    nowNanos += MILLISECONDS.toNanos(millis);
    for (int i = 0; i < admitted; i++) {
      throttles.answered(session, Reply.getDefaultInstance(), sentNanos, nowNanos);
    }
    return admitted;
  }
}
