package io.viewq.api;

import static io.viewq.api.HttpSocket.head;
import static io.viewq.api.HttpSocket.write;
import static io.viewq.api.TestPorts.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.api.FakeBackend.Call;
import io.viewq.api.HttpSocket.Answer;
import io.viewq.protocol.Limits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.WorkerInfo;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpTransportTest {
  private static final String CLAIM = "{\"queues\":[\"pick\"]}";
  private static final String POST_CLAIM = "POST /v1/zones/z/claim";

  @AutoClose private final TestPorts node = new TestPorts();

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws Exception {
    HttpSocket client = node.http();
    client.send(
        write("claim", CLAIM) + head("GET /live") + write("claim", "{") + write("claim", CLAIM));

    node.backend.nextCall().reply(nothingClaimed(7));
    node.backend.nextCall().reply(nothingClaimed(8));

    assertThat(client.receive().body()).isEqualTo("{\"tasks\":[],\"position\":7}\n");
    assertThat(client.receive().body()).contains("live");
    assertThat(client.receive().error()).isEqualTo("400 invalid_request");
    assertThat(client.receive().body()).contains("\"position\":8");
  }

  @Test
  void anAnswerEchoesItsOwnRequestsKeyIfThatIsFitForAHeader() throws Exception {
    HttpSocket client = node.http();
    client.send(write("claim", CLAIM) + write("claim", "{").replace("s:1", "\"s:2\""));
    node.backend.nextCall().reply(nothingClaimed(7));

    assertThat(client.receive().headers()).containsEntry("Idempotency-Key", "s:1");
    assertThat(client.receive().headers()).containsEntry("Idempotency-Key", "\"s:2\"");
    assertThat(client.get("/live").headers()).doesNotContainKey("Idempotency-Key");
    for (String unfit : new String[] {"é", "k".repeat(257)}) {
      assertThat(client.get("/live", "Idempotency-Key: " + unfit).headers())
          .doesNotContainKey("Idempotency-Key");
    }
  }

  @Test
  void everyAnswerNamesTheClusterAndTheVersionOfItsMap() throws Exception {
    HttpSocket client = node.http();
    client.send(write("claim", CLAIM));
    node.backend.nextCall().reply(nothingClaimed(7));

    assertThat(client.receive().headers()).containsEntry("Viewq-Map", "c1:0");
    assertThat(client.get("/live").headers()).containsEntry("Viewq-Map", "c1:0");
    assertThat(client.send("nonsense\r\n\r\n").receive().headers())
        .containsEntry("Viewq-Map", "c1:0");
  }

  @Test
  void aChunkedBodyMayArriveByteByByte() throws Exception {
    HttpSocket client = node.http();
    String request =
        head(POST_CLAIM, "Idempotency-Key: s:1", "Transfer-Encoding: chunked")
            + "a\r\n{\"queues\":\r\n9\r\n[\"pick\"]}\r\n0\r\n\r\n";
    for (int i = 0; i < request.length(); i++) {
      client.send(request.substring(i, i + 1));
      node.settle();
    }

    assertThat(node.backend.nextCall().request().getWrite().getClaim().getQueuesList())
        .containsExactly("pick");
  }

  @Test
  void aClientThatAsksIsInvitedToSendItsBody() throws Exception {
    HttpSocket client = node.http();
    String length = "Content-Length: " + CLAIM.length();
    client.send(head(POST_CLAIM, "Idempotency-Key: s:1", "Expect: 100-continue", length));

    assertThat(client.receive().status()).isEqualTo(100);
    client.send(CLAIM);
    node.backend.nextCall().reply(nothingClaimed(1));
    assertThat(client.receive().status()).isEqualTo(200);
  }

  @Test
  void anOversizedBodyIsNotInvited() throws Exception {
    HttpSocket client = node.http();
    client.send(head(POST_CLAIM, "Expect: 100-continue", "Content-Length: 99999999999"));

    assertThat(client.receive().error()).isEqualTo("413 too_large");
    assertThat(client.isAtEnd()).isTrue();
  }

  @Test
  void aClientThatSendsAllOfAnOversizedBodyStillReadsTheRefusal() throws Exception {
    String body = " ".repeat(Limits.REQUEST_BYTES + 1);
    String chunked =
        head(POST_CLAIM, "Transfer-Encoding: chunked")
            + (Integer.toHexString(body.length()) + "\r\n" + body + "\r\n0\r\n\r\n");

    assertThat(node.http().send(write("claim", body)).receive().error()).isEqualTo("413 too_large");
    assertThat(node.http().send(chunked).receive().error()).isEqualTo("413 too_large");
    assertThat(node.backend.calls).isEmpty();
  }

  @Test
  void theLargestBodyIsAccepted() throws Exception {
    node.http().send(write("claim", CLAIM + " ".repeat(Limits.REQUEST_BYTES - CLAIM.length())));

    assertThat(node.backend.nextCall().request().getWrite().hasClaim()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hello\r\n\r\n",
        "GET /live HTTP/1.1\r\nno colon\r\n\r\n",
        "POST /live HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
        "POST /live HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n",
        "POST /live HTTP/1.1\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        "POST /live HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
      })
  void brokenFramingIsRefusedAndEndsTheConnection(String request) throws Exception {
    HttpSocket client = node.http().send(request + head("GET /live"));

    Answer answer = client.receive();
    assertThat(answer.error()).isEqualTo("400 invalid_request");
    assertThat(answer.headers()).containsEntry("Connection", "close");
    assertThat(client.isAtEnd()).isTrue();
  }

  @Test
  void oversizedHeadsAreRefused() throws Exception {
    String filler = "x".repeat(20_000);

    assertThat(node.http().get("/" + filler).error()).isEqualTo("413 too_large");
    assertThat(node.http().get("/live", "A: " + filler).error()).isEqualTo("413 too_large");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /live HTTP/1.0\r\n\r\n",
        "GET /live HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"
      })
  void aClientMayDoWithoutKeepAlive(String request) throws Exception {
    HttpSocket client = node.http().send(request);

    assertThat(client.receive().status()).isEqualTo(200);
    assertThat(client.isAtEnd()).isTrue();
  }

  @Test
  void headHasNoBody() throws Exception {
    HttpSocket client = node.http().send(head("HEAD /ready"));

    assertThat(client.receiveHead().status()).isEqualTo(200);
    assertThat(client.get("/live").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"/LONG, a, 413", "/live, LONG, 413", "/live HTTP/1.1 x, a, 400"})
  void norHasItsRefusalIfItCannotBeRead(String target, String value, int status) throws Exception {
    String request = head("HEAD " + target, "X: " + value).replace("LONG", "a".repeat(20_000));
    HttpSocket client = node.http().send(request);

    assertThat(client.receiveHead().status()).isEqualTo(status);
    assertThat(client.isAtEnd()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/live", "/nowhere", "/v1/zones/z/claim"})
  void anAnswerHasItsDate(String path) throws Exception {
    Instant before = Instant.now().truncatedTo(ChronoUnit.SECONDS);

    String date = node.http().get(path).headers().get("Date");

    assertThat(date).matches("\\w{3}, \\d\\d \\w{3} \\d{4} \\d\\d:\\d\\d:\\d\\d GMT");
    assertThat(DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
        .isBetween(before, Instant.now());
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "NO_QUORUM", "DISK_FULL"})
  void aRefusalThatAsksForARetryHasNoneSoThatAProxyShows(ErrorCode code) throws Exception {
    HttpSocket client = node.http().send(write("claim", CLAIM));

    node.backend.nextCall().reply(Replies.failure(code, "").toBuilder());

    assertThat(client.receive().headers()).doesNotContainKey("Date");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "BR", "identity, deflate"})
  void aCompressedBodyIsRefusedAsSuch(String coding) throws Exception {
    String request = head(POST_CLAIM, "Content-Encoding: " + coding, "Content-Length: 2") + "{}";

    Answer answer = node.http().send(request).receive();

    assertThat(answer.error()).isEqualTo("415 unsupported_encoding");
    assertThat(answer.headers()).containsEntry("Accept-Encoding", "identity");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "UTF-8"})
  void aPlainOneIsNot(String coding) throws Exception {
    String header = "Content-Encoding: " + coding;
    node.http().send(write("claim", CLAIM).replace("Content-Type", header + "\r\nContent-Type"));

    assertThat(node.backend.nextCall().request().getWrite().hasClaim()).isTrue();
  }

  @Test
  void payloadsAreLeftOutOnRequest() throws Exception {
    HttpSocket client = node.http().send(head("GET /v1/zones/z/workers/w", "Viewq-Payloads: omit"));
    ClaimedTask.Builder task = ClaimedTask.newBuilder().setPayload(ByteString.copyFromUtf8("[1]"));

    node.backend
        .nextCall()
        .reply(Reply.newBuilder().setWorker(WorkerInfo.newBuilder().addHeld(task)));

    assertThat(client.receive().json().at("/held/0/payload").isNull()).isTrue();
  }

  @Test
  void aSemicolonInAQueryIsPartOfItsValue() throws Exception {
    node.http().send(head("GET /v1/tasks?name=a;limit=1"));

    assertThat(node.backend.nextCall().request().getSearch().getName()).isEqualTo("a;limit=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "GET /live HTTP/1.1\r\n\r\n"})
  void aWaitingClaimsCallerIsGoneWithItsConnection(String pipelined) throws Exception {
    HttpSocket client = node.http();
    client.send(write("claim", "{\"queues\":[\"pick\"],\"wait_ms\":60000}") + pipelined);
    Call claim = node.backend.nextCall();
    node.settle();
    assertThat(claim.caller().isGone()).isFalse();

    client.close();

    eventually(claim.caller()::isGone);
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:PORT,,200",
    "localhost:PORT,,200",
    "[::1]:PORT,,200",
    "localhost:PORT,http://localhost:PORT,200",
    "upstream,,200",
    "viewq_nodes,,200",
    "[fe80::1%eth0]:1,,200",
    "'',,200",
    "queue.example:1,,200",
    "127.0.0.1:PORT,https://evil.example,403",
    "127.0.0.1:PORT,http://127.0.0.1:1,403",
    "127.0.0.1:PORT,null,403",
    "evil.example:PORT,,403",
    "127.0.0.1.evil.example:PORT,,403",
    "evil.example:1,http://evil.example:1,403",
  })
  void webPagesAreKeptOutButNotLoadBalancers(String host, String origin, int status)
      throws Exception {
    String headers = "Host: " + host + (origin == null ? "" : "\r\nOrigin: " + origin);

    Answer answer = node.http().get("/v1/cluster", headers.replace("PORT", "" + node.port));

    assertThat(answer.status()).isEqualTo(status);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /live HTTP/1.1\r\n\r\n",
        "GET /live HTTP/1.1\r\nHost: a\r\nhost: a\r\n\r\n",
        "GET /live HTTP/1.0\r\nHost: a\r\nHost: b\r\n\r\n",
        "GET /live HTTP/1.1\r\nHost: a b\r\n\r\n",
        "GET /live HTTP/1.1\r\nHost: user@a\r\n\r\n",
        "GET /live HTTP/1.1\r\nHost: a/b\r\n\r\n",
        "GET /live HTTP/1.1\r\nHost: a:b\r\n\r\n",
        "GET /live HTTP/1.1\r\nHost: [::1\r\n\r\n"
      })
  void aMissingRepeatedOrInvalidHostIsRefused(String request) throws Exception {
    Answer answer = node.http().send(request).receive();

    assertThat(answer.error()).isEqualTo("400 invalid_request");
    assertThat(answer.body()).contains("Host");
  }

  @Test
  void aWaitEndsBeforeAProxyGivesUp() throws Exception {
    node.http().send(write("claim", "{\"queues\":[\"pick\"],\"wait_ms\":60000}"));

    assertThat(node.backend.nextCall().request().getWrite().getWaitMs()).isEqualTo(55_000);
  }

  private static Reply.Builder nothingClaimed(long position) {
    return Reply.newBuilder().setPosition(position).setClaims(Claims.getDefaultInstance());
  }
}
