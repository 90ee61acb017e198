package io.viewq.api;

import static io.viewq.api.NativeSocket.ping;
import static io.viewq.api.NativeSocket.read;
import static io.viewq.api.TestPorts.eventually;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.viewq.api.HttpSocket.Answer;
import io.viewq.api.backend.Administration;
import io.viewq.api.binary.FirstToken;
import io.viewq.api.connection.PortLimits;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.security.Certificates;
import io.viewq.cluster.security.Gate;
import io.viewq.cluster.security.NodeSecurity;
import io.viewq.cluster.security.Role;
import io.viewq.cluster.security.SecureDirectory;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.cluster.security.TokenIssuer;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.detector.Waits;
import io.viewq.protocol.Framing;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Authenticate;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.service.Caller;
import io.viewq.service.holders.HolderCommands;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SecurePortsTest {
  private static final int MANY = 1_000;
  private static final Duration LONG = Duration.ofMinutes(1);

  private static Path home;
  private static TokenIssuer issuer;
  private static SSLContext trust;

  private NodeSecurity security;
  private TestPorts node;

  @BeforeAll
  static void create(@TempDir Path directory) throws IOException {
    ClusterConfig cluster =
        new ClusterConfig(
            1, List.of(Address.parse("127.0.0.1:7400")), 1, 1, LONG, LONG, Protection.SECURE);
    home = SecureDirectory.create(directory, cluster, Certificates.generated(cluster)).getFirst();
    issuer = TokenIssuer.of(directory);
    SslContextBuilder client = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    trust =
        ((JdkSslContext) client.trustManager(directory.resolve("ca.pem").toFile()).build())
            .context();
  }

  @BeforeEach
  void load() throws IOException {
    security = NodeSecurity.read(home, home, NodeFile.read(home));
  }

  @AfterEach
  void stop() throws IOException {
    node.close();
    security.tls().close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
  void onlyTheProbesNeedNoToken(String protocol) throws IOException {
    open(MANY, LONG);
    HttpSocket client = new HttpSocket(secure(node.port, protocol));

    assertThat(client.get("/v1/cluster", bearer(Role.DEVICE)).status()).isEqualTo(200);
    assertThat(client.get("/live").status()).isEqualTo(200);
    assertThat(client.get("/ready").status()).isEqualTo(200);
    for (String path :
        List.of("/v1/cluster", "/metrics", "/v1/node", "/v1/zones/z/queues", "/nowhere")) {
      Answer refusal = client.get(path);
      assertThat(refusal.error()).isEqualTo("401 unauthenticated");
      assertThat(refusal.headers()).containsEntry("WWW-Authenticate", "Bearer");
    }
    assertThat(client.get("/v1/cluster", "Authorization: Bearer a.b.c").status()).isEqualTo(401);
    assertThat(node.backend.calls).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/node/backup/0          | {"copy": true}
          /v1/node/backed-up         | {"sites": [{"site": "", "age_ms": 0}]}
          /v1/node/gap               | {"group": 0, "after": 0}
          /v1/node/left-out          | {"file": "x"}
          /v1/node/forgotten/discard | {}
          """)
  void aNodeThatHasMissedARevocationDoesNothingForThatAdmin(String path, String body)
      throws IOException {
    open(MANY, LONG);
    TokenGrant admin = TokenGrant.of(Role.ADMIN, "ada");
    Topology present = Topology.of(NodeFile.read(home).cluster()).withRevoked(List.of(admin.id()));
    List<String> deeds = new CopyOnWriteArrayList<>();
    InvocationHandler directory =
        (_, method, _) -> {
          deeds.add(method.getName());
          return CompletableFuture.completedFuture(new ProposalResult.Accepted(present));
        };
    node.backend.administration =
        (Administration)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Administration.class}, directory);

    assertThat(post(https(), admin, path, body)).isEqualTo(401);
    assertThat(deeds).containsOnly("propose");
  }

  @Test
  void onlyAnAdminOfAllZonesMayPostToANodeOrTheCluster() throws IOException {
    open(MANY, LONG);
    String specification;
    try (InputStream in = ClientPorts.class.getResourceAsStream("/web/openapi.yaml")) {
      specification = new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
    List<String> paths =
        Pattern.compile("(/v1/(node|cluster)/\\S+):\\s+post:")
            .matcher(specification)
            .results()
            .map(it -> it.group(1).replaceAll("\\{\\w+}", "0"))
            .toList();
    Set<Role> lesser = EnumSet.complementOf(EnumSet.of(Role.ADMIN));
    HttpSocket client = https();

    assertThat(paths).hasSizeGreaterThanOrEqualTo(9);
    for (TokenGrant grant :
        List.of(TokenGrant.of(lesser, "w"), TokenGrant.of(Role.ADMIN, "w").atSite("wh"))) {
      for (String path : paths) {
        assertThat(post(client, grant, path, "{}")).as(path).isEqualTo(403);
      }
    }
  }

  @Test
  void oneTokensWaitingClaimsKeepNoOtherTokenOut() throws Exception {
    int seats = 16;
    open(new PortLimits(seats, 1 << 20, 1 << 20, LONG, MANY, LONG, MANY, MANY));
    for (int i = 0; i < seats; i++) {
      https().send(waitingClaim(TokenGrant.of(Role.DEVICE, "greedy")));
      node.backend.nextCall();
    }

    for (String name : List.of("robot-1", "robot-2")) {
      https().send(waitingClaim(TokenGrant.of(Role.DEVICE, name)));
      assertThat(node.backend.nextCall().request().getActingAs()).isEqualTo(name);
    }
    assertThatThrownBy(() -> https().get("/live")).isInstanceOf(IOException.class);
  }

  @Test
  void strangersThatSpeakAndLoseTheirSeatsStopNoRequeues() throws Exception {
    open(new PortLimits(4, 1 << 20, 1 << 20, LONG, MANY, LONG, MANY, MANY));

    for (int i = 0; i < 30; i++) {
      assertThat(https().get("/live").status()).isEqualTo(200);
    }

    assertThat(holdersWait()).isLessThan(Waits.UNBOUNDED_MILLIS);
  }

  @Test
  void answersStayWholeAndInOrderThoughTheSocketFillsAmidARecord() throws Exception {
    open(MANY, LONG);
    HttpSocket client = https();
    String request = HttpSocket.head("GET /v1/zones/z/tasks/a", bearer(Role.DEVICE));
    List<String> payloads = new ArrayList<>();
    while (node.gauge("viewq_client_buffered_bytes") < 20_000) {
      payloads.add("1".repeat(10_000) + payloads.size());
      client.send(request);
      TaskInfo.Builder task =
          TaskInfo.newBuilder().setPayload(ByteString.copyFromUtf8(payloads.getLast()));
      node.backend.nextCall().reply(Reply.newBuilder().setTask(task));
    }

    for (String payload : payloads) {
      assertThat(client.receive().body()).contains(payload);
    }
  }

  @Test
  void aLargeAnswerShowsItsLengthInARecordThatFitsOnePacket() throws Exception {
    open(MANY, LONG);
    Socket socket = secure(node.port, "TLSv1.3");
    new HttpSocket(socket).send(HttpSocket.head("GET /v1/zones/z/tasks/a", bearer(Role.DEVICE)));
    ByteString payload = ByteString.copyFromUtf8("1".repeat(100_000));
    node.backend
        .nextCall()
        .reply(Reply.newBuilder().setTask(TaskInfo.newBuilder().setPayload(payload)));

    // A read of a TLS socket gives one record at most.
    byte[] record = new byte[payload.size()];
    int length = socket.getInputStream().read(record);

    assertThat(length).isLessThan(1_000);
    assertThat(new String(record, 0, length, US_ASCII)).contains("Content-Length: 100");
    assertThat(socket.getInputStream().readNBytes(payload.size() - length)).endsWith('1');
  }

  @Test
  void aHoldersCommandCountsThoughItsClientHangsUpRightBehindItsHandshake() throws Exception {
    open(MANY, LONG);
    CompletableFuture<Void> released = new CompletableFuture<>();
    node.loops.execute(released::join);
    try {
      https().send(completion(bearer(Role.DEVICE))).close();
    } finally {
      released.complete(null);
    }

    eventually(() -> holdersWait() == Waits.UNBOUNDED_MILLIS || !node.backend.calls.isEmpty());
  }

  @Test
  void aStrangerCannotStopRequeuesThatWay() throws Exception {
    open(MANY, LONG);
    https().send(completion("Authorization: Bearer a.b.c")).close();

    eventually(() -> node.gauge("viewq_client_connections") == 0);
    assertThat(https().get("/live").status()).isEqualTo(200);
    assertThat(holdersWait()).isLessThan(Waits.UNBOUNDED_MILLIS);
  }

  @Test
  void aConnectionThatTheNodeKeepsWaitingCountsUntilItsRequestCanHaveCome() throws Exception {
    // A node that has yet to learn the revocations accepts nobody for two seconds.
    node = new TestPorts(PortLimits.standard(), new ClientPorts.Secured(security, 1));
    ((SSLSocket) secure(node.port, "TLSv1.3")).startHandshake();

    for (int i = 0; i < 10; i++) {
      Thread.sleep(HolderCommands.PERIOD_MILLIS);
      assertThat(holdersWait()).isGreaterThan(1_000);
    }
  }

  @Test
  void eachRequestIsJudgedByItsOwnToken() throws IOException {
    open(MANY, LONG);
    HttpSocket client = new HttpSocket(secure(node.port, "TLSv1.3"));

    assertThat(client.get("/metrics", bearer(Role.READ_ONLY)).status()).isEqualTo(200);
    assertThat(client.get("/metrics", bearer(Role.DEVICE)).error()).isEqualTo("403 forbidden");
    assertThat(recover(client, TokenGrant.of(Role.ADMIN, "w"))).isEqualTo(200);
    assertThat(recover(client, TokenGrant.of(Role.ADMIN, "w").inZones("z"))).isEqualTo(403);
    assertThat(recover(client, TokenGrant.of(Role.SUPERVISOR, "w"))).isEqualTo(403);
    assertThat(
            client
                .send(
                    HttpSocket.head(
                            "POST /v1/zones/z/release",
                            bearer(Role.DEVICE),
                            "Idempotency-Key: s:1",
                            "Content-Length: 12")
                        + "{\"task\":\"a\"}")
                .receive()
                .error())
        .isEqualTo("403 forbidden");
    assertThat(node.backend.calls).isEmpty();
  }

  @Test
  void aRequestDoesNotPassOneWhoseTokenIsBeingChecked() throws IOException {
    open(MANY, LONG);
    HttpSocket client = new HttpSocket(secure(node.port, "TLSv1.3"));

    client.send(
        HttpSocket.head("GET /metrics", bearer(Role.DEVICE)) + HttpSocket.head("GET /live"));

    assertThat(client.receive().status()).isEqualTo(403);
    assertThat(client.receive().status()).isEqualTo(200);
  }

  @Test
  void nothingBehindARefusedTokenIsServed() throws Exception {
    open(MANY, LONG);
    for (Request.Builder first : List.of(ping(1), authenticate("a.b.c"))) {
      NativeSocket client = greeted().send(first).send(read(2));

      assertThat(client.receive().getFailure().getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
      assertThat(client.in.read()).isNegative();
    }
    assertThat(node.backend.calls).isEmpty();

    NativeSocket client =
        greeted().send(authenticate(issuer.issue(TokenGrant.of(Role.DEVICE, "w")))).send(read(2));
    assertThat(client.receive().hasFailure()).isFalse();
    assertThat(node.backend.nextCall().request().getId()).isEqualTo(2);
  }

  @Test
  void plainTextIsToldWhatIsWrong() throws IOException {
    open(MANY, LONG);

    assertThat(node.http().get("/live").body()).contains("https://");
    assertThat(node.greeted().receive().getFailure().getMessage()).contains("TLS");
  }

  @Test
  void aHandshakeHasADeadline() throws IOException {
    open(MANY, Duration.ofMillis(50));

    assertThat(node.http().isAtEnd()).isTrue();
  }

  @Test
  void silentClientsMakeRoomForOthers() throws Exception {
    open(4, LONG);
    HttpSocket oldest = node.http();
    for (int i = 0; i < 200; i++) {
      node.http();
    }

    assertThat(new HttpSocket(secure(node.port, "TLSv1.3")).get("/live").status()).isEqualTo(200);
    assertThat(oldest.isAtEnd()).isTrue();
    eventually(() -> node.gauge("viewq_client_connections") == 4);
  }

  @Test
  void aWaitingClaimEndsWithItsConnection() throws Exception {
    open(MANY, LONG);
    NativeSocket client =
        greeted().send(authenticate(issuer.issue(TokenGrant.of(Role.DEVICE, "w"))));
    client.send(NativeSocket.waitingClaim(2));
    Caller caller = node.backend.nextCall().caller();

    client.close();

    eventually(caller::isGone);
  }

  @Test
  void aNodeThatMayLackRevocationsServesOnlyItsOwnPagesToOperators() throws Exception {
    node = new TestPorts(PortLimits.standard(), new ClientPorts.Secured(security, 1));
    HttpSocket http = https();
    NativeSocket device =
        greeted().send(authenticate(issuer.issue(TokenGrant.of(Role.DEVICE, "w"))));

    assertThat(device.receive().getFailure().getCode()).isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(device.send(read(2)).receive().getFailure().getCode())
        .isEqualTo(ErrorCode.NO_QUORUM);
    assertThat(http.get("/v1/whoami", bearer(Role.DEVICE)).error()).isEqualTo("503 no_quorum");
    assertThat(http.get("/v1/zones/z/queues", bearer(Role.ADMIN)).status()).isEqualTo(503);
    for (String path : List.of("/v1/cluster/changes", "/v1/node/backup/0")) {
      http.send(HttpSocket.head("POST " + path, bearer(Role.ADMIN)));
      assertThat(http.receive().error()).isEqualTo("503 no_quorum");
    }
    assertThat(http.get("/metrics", bearer(Role.ADMIN)).status()).isEqualTo(200);
    assertThat(node.backend.calls).isEmpty();

    security.tokens().markCurrent();

    device.send(read(3));
    assertThat(node.backend.nextCall().request().getId()).isEqualTo(3);
  }

  @Test
  void aRevokedTokensWaitingReadIsRefusedOutright() throws Exception {
    open(MANY, LONG);
    TokenGrant stolen = TokenGrant.of(Role.ADMIN, "w");
    HttpSocket reader =
        https()
            .send(
                HttpSocket.head(
                    "GET /v1/zones/z/events?wait_ms=60000",
                    "Authorization: Bearer " + issuer.issue(stolen)));
    node.backend.nextCall();

    security.tokens().revoke(List.of(stolen.id()));

    assertThat(reader.receive().error()).isEqualTo("401 unauthenticated");
  }

  @Test
  void aRevocationEndsTheWaitsOfThatTokenAlone() throws Exception {
    open(MANY, LONG);
    TokenGrant stolen = TokenGrant.of(Role.DEVICE, "w");
    HttpSocket http = https().send(waitingClaim(stolen));
    FakeBackend.Call overHttp = node.backend.nextCall();
    NativeSocket gateway = greeted().send(authenticate(issuer.issue(stolen)));
    gateway.send(NativeSocket.waitingClaim(2));
    FakeBackend.Call underStolen = node.backend.nextCall();
    gateway.send(authenticate(issuer.issue(TokenGrant.of(Role.DEVICE, "w"))));
    gateway.send(NativeSocket.waitingClaim(3));
    FakeBackend.Call underGood = node.backend.nextCall();
    gateway.receive();
    gateway.receive();

    security.tokens().revoke(List.of(stolen.id()));

    assertThat(http.receive().error()).isEqualTo("504 outcome_unknown");
    Reply ended = gateway.receive();
    assertThat(ended.getId()).isEqualTo(2);
    assertThat(ended.getFailure().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(overHttp.caller().isGone()).isTrue();
    assertThat(underStolen.caller().isGone()).isTrue();
    assertThat(underGood.caller().isGone()).isFalse();

    // Tasks that were on their way do not reach the thief.
    List.of(overHttp, underStolen, underGood)
        .forEach(call -> call.reply(Reply.newBuilder().setClaims(Claims.getDefaultInstance())));
    assertThat(gateway.receive().getId()).isEqualTo(3);
    assertThat(http.send(waitingClaim(stolen)).receive().error()).isEqualTo("401 unauthenticated");
  }

  @Test
  void noClaimWaitsPastTheEndOfItsToken() throws Exception {
    open(MANY, LONG);
    TokenGrant brief = TokenGrant.of(Role.DEVICE, "w").until(Instant.now().plusSeconds(40));

    https().send(waitingClaim(brief));
    greeted().send(authenticate(issuer.issue(brief))).send(NativeSocket.waitingClaim(2));

    assertThat(node.backend.nextCall().request().getWrite().getWaitMs()).isBetween(1, 40_000);
    assertThat(node.backend.nextCall().request().getWrite().getWaitMs()).isBetween(1, 40_000);
  }

  @Test
  void strangersGiveTheirSeatsToNewcomersAndTokensKeepTheirs() throws Exception {
    open(new PortLimits(4, 1 << 20, 1 << 20, LONG, MANY, LONG, MANY, MANY));
    HttpSocket device = https();
    assertThat(device.get("/v1/whoami", bearer(Role.DEVICE)).status()).isEqualTo(200);
    HttpSocket silent = node.http();
    HttpSocket refused = https();
    assertThat(refused.get("/v1/whoami").status()).isEqualTo(401);
    NativeSocket unnamed = greeted();

    NativeSocket robot =
        greeted().send(authenticate(issuer.issue(TokenGrant.of(Role.DEVICE, "w"))));
    assertThat(robot.receive().hasFailure()).isFalse();
    for (int probe = 0; probe < 10; probe++) {
      assertThat(https().get("/ready").status()).isEqualTo(200);
    }

    assertThat(silent.isAtEnd()).isTrue();
    assertThat(refused.isAtEnd()).isTrue();
    assertThat(unnamed.in.read()).isNegative();
    assertThat(device.get("/live").status()).isEqualTo(200);
    assertThat(robot.send(ping(2)).receive().hasCluster()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
  void aSessionIsResumedAfterARestartUnlessTheTicketsKeyIsGone(String protocol) throws Exception {
    open(MANY, LONG);
    security.renewal().check();
    long begun = beginningOfSession(protocol);

    restart();
    assertThat(beginningOfSession(protocol)).isEqualTo(begun);

    Files.delete(home.resolve("tickets.key"));
    restart();
    assertThat(beginningOfSession(protocol)).isGreaterThan(begun);
  }

  private void restart() throws IOException {
    stop();
    load();
    open(MANY, LONG);
  }

  /** The JDK dates a resumed session as before, and looks it up by a port that must not change. */
  private long beginningOfSession(String protocol) throws IOException {
    Socket wire =
        new Socket(InetAddress.getLoopbackAddress(), node.port) {
          @Override
          public int getPort() {
            return protocol.hashCode() & 0xff;
          }
        };
    try (SSLSocket socket =
        (SSLSocket) trust.getSocketFactory().createSocket(wire, "127.0.0.1", node.port, true)) {
      socket.setEnabledProtocols(new String[] {protocol});
      assertThat(new HttpSocket(socket).get("/live").status()).isEqualTo(200);
      return socket.getSession().getCreationTime();
    }
  }

  @Test
  void aFirstTokenIsCheckedAheadOnceItsFrameIsWholeAndThatAdmitsNobody() {
    open(MANY, LONG);
    Gate gate = new Gate(security.tokens());
    long second = gate.latestIssueSecond() + 1_000;
    String token = issuer.issue(TokenGrant.of(Role.DEVICE, "w").issuedAt(second));
    byte[] frame = authenticate(token).build().toByteArray();
    ByteBuf input =
        Unpooled.buffer().writeInt(Framing.PREAMBLE).writeInt(frame.length).writeBytes(frame);

    for (int length = 0; length < input.readableBytes(); length++) {
      assertThat(FirstToken.check(input.slice(0, length), gate)).isFalse();
    }
    assertThat(FirstToken.check(input, gate)).isTrue();

    assertThat(gate.latestIssueSecond()).as("the verifier has seen it").isEqualTo(second);
    assertThat(gate.isStranger()).isTrue();
    assertThat(input.readerIndex()).isZero();
  }

  @Test
  void aFullNodeClosesAnIdleConnectionForANewcomerButNotAWaitingOne() throws Exception {
    open(new PortLimits(2, 1 << 20, 1 << 20, LONG, MANY, LONG, MANY, MANY));
    HttpSocket waiting = https().send(waitingClaim(TokenGrant.of(Role.DEVICE, "w")));
    var claim = node.backend.nextCall();
    NativeSocket standby =
        greeted().send(authenticate(issuer.issue(TokenGrant.of(Role.DEVICE, "w"))));
    assertThat(standby.receive().hasFailure()).isFalse();

    Thread.sleep(Duration.ofMillis(5_200));

    assertThat(https().get("/v1/whoami", bearer(Role.DEVICE)).status()).isEqualTo(200);
    assertThat(standby.in.read()).isNegative();
    claim.reply(Reply.newBuilder().setClaims(Claims.getDefaultInstance()));
    assertThat(waiting.receive().status()).isEqualTo(200);
  }

  @Test
  void aRevokedTokenKeepsNoSeat() throws Exception {
    open(new PortLimits(1, 1 << 20, 1 << 20, LONG, MANY, LONG, MANY, MANY));
    TokenGrant stolen = TokenGrant.of(Role.DEVICE, "w");
    NativeSocket thief = greeted().send(authenticate(issuer.issue(stolen)));
    assertThat(thief.receive().hasFailure()).isFalse();
    assertThat(node.http().isAtEnd()).isTrue();

    security.tokens().revoke(List.of(stolen.id()));
    node.loops.submit(() -> {}).sync();

    assertThat(https().get("/live").status()).isEqualTo(200);
    assertThat(thief.in.read()).isNegative();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 20})
  void aRequestThatStallsInsideATlsRecordIsCutOff(int bytesOfRecord) throws Exception {
    open(new PortLimits(MANY, 1 << 20, 1 << 20, Duration.ofSeconds(1), MANY, LONG, MANY, MANY));
    HttpSocket idle = https();
    assertThat(idle.get("/live").status()).isEqualTo(200);
    Socket wire = node.connect(node.port);
    SSLSocket tls =
        (SSLSocket) trust.getSocketFactory().createSocket(wire, "127.0.0.1", node.port, true);
    tls.startHandshake();

    // Application data, of 100 bytes.
    wire.getOutputStream().write(Arrays.copyOf(new byte[] {23, 3, 3, 0, 100}, bytesOfRecord));

    assertThat(new HttpSocket(tls).receive().error()).isEqualTo("408 request_timeout");
    assertThat(idle.get("/live").status()).isEqualTo(200);
  }

  private void open(int handshakes, Duration patience) {
    open(new PortLimits(MANY, 1 << 20, 1 << 20, LONG, handshakes, patience, MANY, MANY));
  }

  private void open(PortLimits limits) {
    security.tokens().markCurrent();
    node = new TestPorts(limits, new ClientPorts.Secured(security, 1));
  }

  private int holdersWait() {
    return node.backend.longestWaitIn(ZoneTable.of(FakeBackend.GROUPS).groupOf("z"));
  }

  private static String completion(String authorization) {
    return HttpSocket.write("complete", "{\"task\":\"t\",\"token\":1}")
        .replaceFirst("\r\n", "\r\n" + authorization + "\r\n");
  }

  private HttpSocket https() throws IOException {
    return new HttpSocket(secure(node.port, "TLSv1.3"));
  }

  private static String waitingClaim(TokenGrant grant) {
    return HttpSocket.write("claim", "{\"queues\":[\"q\"],\"wait_ms\":60000}")
        .replaceFirst("\r\n", "\r\nAuthorization: Bearer " + issuer.issue(grant) + "\r\n");
  }

  private Socket secure(int port, String protocol) throws IOException {
    SSLSocket socket =
        (SSLSocket)
            trust.getSocketFactory().createSocket(node.connect(port), "127.0.0.1", port, true);
    socket.setEnabledProtocols(new String[] {protocol});
    return socket;
  }

  private NativeSocket greeted() throws IOException {
    NativeSocket socket = new NativeSocket(secure(node.port + Framing.PORT_OFFSET, "TLSv1.3"));
    socket.out.writeInt(Framing.PREAMBLE);
    assertThat(socket.in.readInt()).isEqualTo(Framing.PREAMBLE);
    return socket;
  }

  private static int recover(HttpSocket client, TokenGrant grant) throws IOException {
    return post(client, grant, "/v1/node/recover", "{}");
  }

  private static int post(HttpSocket client, TokenGrant grant, String path, String body)
      throws IOException {
    String authorization = "authorization: bearer " + issuer.issue(grant);
    return client
        .send(
            HttpSocket.head("POST " + path, authorization, "Content-Length: " + body.length())
                + body)
        .receive()
        .status();
  }

  private static String bearer(Role role) {
    return "Authorization: Bearer " + issuer.issue(TokenGrant.of(role, "w"));
  }

  private static Request.Builder authenticate(String token) {
    return Request.newBuilder().setId(1).setAuthenticate(Authenticate.newBuilder().setToken(token));
  }
}
