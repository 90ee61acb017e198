package io.viewq.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.viewq.cluster.Mutations;
import io.viewq.protocol.WireWriter;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.InvalidRequestException;
import io.viewq.state.validation.ValidRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class HttpFuzzTest {
  private static final int RUNS = 20_000;
  private static final String BODY =
      """
      {"queue":"é","tasks":[{"id":"\\ud83e\\udd16","payload":{"🤖":[1.5e3,null]},"priority":-1}]}""";
  private static final String HEAD =
      "POST /v1/zones/%C3%A9/enqueue HTTP/1.1\r\nIdempotency-Key: s:1\r\n";
  private static final String CHUNKED =
      HEAD + "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n";
  private static final String SIZED = HEAD + "Content-Length: 2\r\n\r\n{}";
  private static final List<String> SCALARS =
      List.of(
          "0",
          "-1.10",
          "1E+400",
          "12345678901234567890",
          "true",
          "null",
          "\"\"",
          "\"🤖倉é\"",
          "\"\\\"}\\\\\"",
          "\"\\ud800\\u0000\"");

  private final Random random = new Random(1);

  @Test
  void payloadsAreSlicedOutExactly() throws Exception {
    for (int run = 0; run < RUNS / 4; run++) {
      List<String> payloads = List.of(value(4), value(4));
      StringJoiner tasks = new StringJoiner(",", "{\"queue\":\"q\",\"tasks\":[", "]}");
      for (String payload : payloads) {
        String rest = random.nextBoolean() ? "" : ",\"priority\":1";
        tasks.add("{\"payload\":" + space() + payload + space() + rest + "}");
      }

      assertThat(enqueue(tasks.toString().getBytes(UTF_8)).getWrite().getEnqueue().getTasksList())
          .extracting(task -> task.getPayload().toStringUtf8())
          .isEqualTo(payloads);
    }
  }

  @Test
  void aDamagedBodyIsValidOrGetsAWellFormedRefusal() {
    int accepted = 0;
    for (int run = 0; run < RUNS; run++) {
      byte[] body = Mutations.of(BODY.getBytes(UTF_8), random);
      try {
        NewTask task = enqueue(body).getWrite().getEnqueue().getTasks(0);
        assertThat(new String(body, UTF_8)).contains(task.getPayload().toStringUtf8());
        accepted++;
      } catch (InvalidRequestException e) {
        assertWellFormed(e);
      }
    }
    assertThat(accepted).isBetween(RUNS / 100, RUNS / 2);
  }

  @Test
  void damagedRequestsAreReadAlikeHoweverTheyAreSplit() {
    int whole = 0;
    for (int run = 0; run < RUNS / 4; run++) {
      byte[] stream = Mutations.of((CHUNKED + SIZED).getBytes(UTF_8), random);
      List<String> atOnce = read(stream, stream.length);

      assertThat(read(stream, 1 + random.nextInt(9))).isEqualTo(atOnce);
      whole += atOnce.size();
    }
    assertThat(whole).isGreaterThan(RUNS / 100);
  }

  /** Returns the requests that come before the first refusal. */
  private static List<String> read(byte[] stream, int step) {
    List<String> requests = new ArrayList<>();
    RequestReader reader = new RequestReader(() -> {}, _ -> true);
    ByteBuf input = Unpooled.buffer();
    try {
      for (int at = 0; at < stream.length; at += step) {
        input.writeBytes(stream, at, Math.min(step, stream.length - at));
        for (Received next = reader.read(input); next != null; next = reader.read(input)) {
          requests.add(
              Target.parse(next.head().uri())
                  + " "
                  + OperationId.of(next.head())
                  + new String(next.body(), UTF_8));
        }
      }
    } catch (InvalidRequestException e) {
      assertWellFormed(e);
    }
    reader.forget();
    return requests;
  }

  private static void assertWellFormed(InvalidRequestException refusal) {
    byte[] body = ReplyJson.responseTo(refusal.reply()).body();
    assertThat(ByteString.copyFrom(body).isValidUtf8()).isTrue();
    assertThat(JsonMapper.shared().readTree(body).at("/error/message").asString()).isNotEmpty();
  }

  private static Request enqueue(byte[] body) throws InvalidRequestException {
    WireWriter frame = new WireWriter().text(Request.ZONE_FIELD_NUMBER, "z");
    int write = frame.begin(Request.WRITE_FIELD_NUMBER);
    frame.text(Write.SESSION_FIELD_NUMBER, "s").number(Write.SEQ_FIELD_NUMBER, 1);
    Commands.decoderOf("enqueue").decode(body, frame);
    frame.end(write);
    return ValidRequest.of(frame.toByteArray()).request();
  }

  private String value(int depth) {
    int kind = depth == 0 ? 0 : random.nextInt(3);
    if (kind == 0) {
      return SCALARS.get(random.nextInt(SCALARS.size()));
    }
    StringJoiner items =
        kind == 1 ? new StringJoiner(",", "[", "]") : new StringJoiner(",", "{", "}");
    for (int count = random.nextInt(4); count > 0; count--) {
      items.add(space() + (kind == 1 ? "" : "\"payload\":") + value(depth - 1) + space());
    }
    return items.toString();
  }

  private String space() {
    return " \r\n\t".substring(random.nextInt(5));
  }
}
