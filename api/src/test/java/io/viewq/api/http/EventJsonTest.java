package io.viewq.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.Times;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class EventJsonTest {
  private static final Event FULL =
      Event.newBuilder()
          .setZone("z")
          .setTask("t\"\\\n\u0001é😀")
          .setQueue("q")
          .setKind(Event.Kind.COMPLETED)
          .setAtMs(1_007)
          .setPosition(1L << 40)
          .setAttempt(2)
          .setWorker("w")
          .setBy("b")
          .setLock("k")
          .addLocks("k")
          .addLocks("l")
          .setTag("g")
          .setReason("")
          .setResult(ByteString.copyFromUtf8("{\"a\": 1}"))
          .build();

  @Test
  void anEventHasItsOwnFieldsAndNoneOfTheOneBefore() {
    assertThat(jsonOf(List.of(FULL, Event.getDefaultInstance())))
        .startsWith(
            """
            {"events":[{"zone":"z","task":"t\\"\\\\\\n\\u0001é😀","queue":"q","event":"completed",\
            "at":"1970-01-01T00:00:01.007Z","position":1099511627776,"attempt":2,"worker":"w",\
            "by":"b","lock":"k","locks":["k","l"],"tag":"g","reason":"","result":{"a": 1}},\
            {"zone":"","task":"","queue":"","event":"kind_unspecified",\
            "at":"1970-01-01T00:00:00.000Z","position":0,"attempt":0}]""");
  }

  @Test
  void timesWithinASecondAndAcrossSecondsAreRight() {
    List<Long> times = List.of(1_999L, 1_000L, 1_020L, 2_000L, 1_999L, -1L, -1_000L, 1L << 50);
    String json = jsonOf(times.stream().map(it -> FULL.toBuilder().setAtMs(it).build()).toList());

    assertThat(new JsonMapper().readTree(json).findValues("at"))
        .map(JsonNode::asString)
        .isEqualTo(times.stream().map(Times::format).toList());
  }

  @Test
  void aLongReasonIsEscapedThroughout() {
    String reason = "é\"\u0002😀".repeat(5_000);
    String json = jsonOf(List.of(FULL.toBuilder().setReason(reason).build()));

    assertThat(new JsonMapper().readTree(json).findValue("reason").asString()).isEqualTo(reason);
  }

  @Test
  void aPageIsTheSameInEitherForm() throws Exception {
    Reply sent = replyOf(List.of(FULL, Event.getDefaultInstance()));
    Reply kept = EncodedEvents.encoded(sent);

    assertThat(kept.getEvents().getEventsList()).isEmpty();
    assertThat(Reply.parseFrom(EncodedEvents.toWire(kept))).isEqualTo(sent);
    assertThat(ReplyJson.bodyOf(kept)).isEqualTo(ReplyJson.bodyOf(sent));
    assertThat(EncodedEvents.in(kept.getEvents()))
        .map(EncodedEvents::atMillisOf)
        .containsExactly(1_007L, 0L);
  }

  private static String jsonOf(List<Event> events) {
    return new String(ReplyJson.bodyOf(EncodedEvents.encoded(replyOf(events))), UTF_8);
  }

  private static Reply replyOf(List<Event> events) {
    EventPage.Builder page = EventPage.newBuilder().addAllEvents(events).setNext("n").setMore(true);
    return Reply.newBuilder().setPosition(9).setEvents(page).build();
  }
}
