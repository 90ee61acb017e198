package io.viewq.api.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.RecordingCaller;
import io.viewq.group.Clock;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class WaitingReadTest {
  private static final Reply EVENT =
      Reply.newBuilder()
          .setEvents(EventPage.newBuilder().addEvents(Event.getDefaultInstance()))
          .build();

  private final List<String> asked = new ArrayList<>();
  private long nowMillis;

  @Test
  void nothingWaitsWithTheWordNow() throws Exception {
    assertThat(read("now", Duration.ofDays(1), empty("a"), EVENT)).isEqualTo(EVENT);
    assertThat(asked).containsExactly("now for 0", "a for 50000");
  }

  @Test
  void aReaderFromNowGetsItsCursorThoughTheWaitFails() throws Exception {
    Reply reply =
        read("now", Duration.ofDays(1), empty("a"), Replies.failure(ErrorCode.NO_QUORUM, "down"));

    assertThat(reply.getEvents())
        .isEqualTo(EventPage.newBuilder().setNext("a").setMore(true).build());
  }

  @Test
  void aLongWaitRenewsItsCursorBeforeThatCanExpire() throws Exception {
    assertThat(read("a", Duration.ofSeconds(80), empty("b"), empty("c"), empty("d")))
        .isEqualTo(empty("d"));
    assertThat(asked).containsExactly("a for 20000", "b for 20000", "c for 10000");
  }

  private static Reply empty(String next) {
    return Reply.newBuilder().setEvents(EventPage.newBuilder().setNext(next)).build();
  }

  private Reply read(String after, Duration keepEvents, Reply... answers)
      throws InterruptedException {
    RecordingCaller caller = new RecordingCaller();
    BiConsumer<Request, Caller> feed =
        (request, waiter) -> {
          ReadEvents read = request.getReadEvents();
          asked.add(read.getAfter() + " for " + read.getWaitMs());
          nowMillis += read.getWaitMs();
          waiter.reply(answers[asked.size() - 1]);
        };
    Request request =
        Request.newBuilder()
            .setReadEvents(ReadEvents.newBuilder().setAfter(after).setWaitMs(50_000))
            .build();
    new WaitingRead(request, caller, feed, keepEvents, Clock.following(() -> nowMillis)).begin();
    return caller.await();
  }
}
