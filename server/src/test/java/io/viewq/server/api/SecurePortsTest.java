package io.viewq.server.api;

import static io.viewq.server.api.NativeSocket.ping;
import static io.viewq.server.api.NativeSocket.read;
import static io.viewq.server.api.TestPorts.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.viewq.dispatch.Caller;
import io.viewq.protocol.Framing;
import io.viewq.protocol.wire.Authenticate;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Request;
import io.viewq.server.api.HttpSocket.Answer;
import io.viewq.server.api.connection.PortLimits;
import io.viewq.server.config.Address;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.NodeFile;
import io.viewq.server.config.Protection;
import io.viewq.server.security.Certificates;
import io.viewq.server.security.Grant;
import io.viewq.server.security.NodeSecurity;
import io.viewq.server.security.Role;
import io.viewq.server.security.SecureDirectory;
import io.viewq.server.security.TokenIssuer;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecurePortsTest {
  private static final int MANY = 1_000;
  private static final Duration LONG = Duration.ofMinutes(1);

  private static NodeSecurity security;
  private static TokenIssuer issuer;
  private static SSLContext trust;

  private TestPorts node;

  @BeforeAll
  static void create(@TempDir Path directory) throws IOException {
    ClusterConfig cluster =
        new ClusterConfig(
            1, List.of(Address.parse("127.0.0.1:7400")), 1, 1, LONG, LONG, Protection.SECURE);
    Path home =
        SecureDirectory.create(directory, cluster, Certificates.generated(cluster)).getFirst();
    security = NodeSecurity.read(home, NodeFile.read(home));
    issuer = TokenIssuer.of(directory);
    SslContextBuilder client = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    trust =
        ((JdkSslContext) client.trustManager(directory.resolve("ca.pem").toFile()).build())
            .context();
  }

  @AfterAll
  static void free() {
    security.tls().close();
  }

  @AfterEach
  void stop() throws IOException {
    node.close();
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

  @Test
  void eachRequestIsJudgedByItsOwnToken() throws IOException {
    open(MANY, LONG);
    HttpSocket client = new HttpSocket(secure(node.port, "TLSv1.3"));

    assertThat(client.get("/metrics", bearer(Role.READ_ONLY)).status()).isEqualTo(200);
    assertThat(client.get("/metrics", bearer(Role.DEVICE)).error()).isEqualTo("403 forbidden");
    assertThat(recover(client, Grant.of(Role.ADMIN, "w"))).isEqualTo(200);
    assertThat(recover(client, Grant.of(Role.ADMIN, "w").inZones("z"))).isEqualTo(403);
    assertThat(recover(client, Grant.of(Role.SUPERVISOR, "w"))).isEqualTo(403);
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
        greeted().send(authenticate(issuer.issue(Grant.of(Role.DEVICE, "w")))).send(read(2));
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
    NativeSocket client = greeted().send(authenticate(issuer.issue(Grant.of(Role.DEVICE, "w"))));
    client.send(NativeSocket.waitingClaim(2));
    Caller caller = node.backend.nextCall().caller();

    client.close();

    eventually(caller::isGone);
  }

  private void open(int handshakes, Duration patience) {
    node =
        new TestPorts(
            new PortLimits(MANY, 1 << 20, 1 << 20, LONG, handshakes, patience, MANY, MANY),
            new ClientPorts.Secured(security, 1));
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

  private static int recover(HttpSocket client, Grant grant) throws IOException {
    String authorization = "authorization: bearer " + issuer.issue(grant);
    return client
        .send(HttpSocket.head("POST /v1/node/recover", authorization, "Content-Length: 2") + "{}")
        .receive()
        .status();
  }

  private static String bearer(Role role) {
    return "Authorization: Bearer " + issuer.issue(Grant.of(role, "w"));
  }

  private static Request.Builder authenticate(String token) {
    return Request.newBuilder().setId(1).setAuthenticate(Authenticate.newBuilder().setToken(token));
  }
}
