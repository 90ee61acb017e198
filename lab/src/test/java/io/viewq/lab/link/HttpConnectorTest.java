package io.viewq.lab.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.viewq.admin.connect.Credentials;
import io.viewq.cluster.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpConnectorTest {
  private static final String REPLAYED_CLAIM =
      """
      {"position": 7, "replayed": true, "revoked": [], "tasks":
        [{"id": "t", "queue": "q", "payload": "abc", "priority": 0, "attempt": 1, "token": 9}]}""";

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> claimKeys = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void takesOneOperationIdPastABusyADyingAndASilentNode() throws Exception {
    List<Address> nodes =
        List.of(
            node(exchange -> reply(exchange, 503, "{}")),
            node(HttpExchange::close),
            node(_ -> {}),
            node(exchange -> reply(exchange, 200, REPLAYED_CLAIM)));

    try (Connector connector = new HttpConnector(nodes, Credentials.NONE, 1, 1)) {
      Answer answer = connector.open("z", "w").get().send(new Operation.Claim("q")).get();

      assertThat(claimKeys).hasSizeGreaterThanOrEqualTo(4).containsOnly("s:1");
      assertThat(answer.replayed() && answer.tookEffect()).isTrue();
      assertThat(answer.tasks().getFirst().payload()).asString(UTF_8).isEqualTo("\"abc\"");
    }
  }

  @Test
  void aLateCopyStaysOpenWhileTheStandbyGetsAnotherAndBothKeepTheirConnections() throws Exception {
    BlockingQueue<HttpExchange> copies = new LinkedBlockingQueue<>();
    List<Address> nodes = List.of(node(copies::add), node(copies::add));
    Set<InetSocketAddress> connections = new HashSet<>();

    try (HttpConnector connector = new HttpConnector(nodes, Credentials.NONE, 1, 1)) {
      Link link = connector.open("z", "w").get();
      while (!connector.hasAllStandbys()) {
        Thread.sleep(10);
      }

      for (int i = 0; i < 2; i++) {
        CompletableFuture<Answer> answer = link.send(new Operation.Claim("q"));
        HttpExchange first = copies.take();
        HttpExchange second = copies.take();
        reply(first, 200, REPLAYED_CLAIM);
        assertThat(answer.get().tookEffect()).isTrue();
        reply(second, 200, REPLAYED_CLAIM);
        connections.addAll(List.of(first.getRemoteAddress(), second.getRemoteAddress()));
      }
      assertThat(claimKeys).containsExactly("s:1", "s:1", "s:2", "s:2");
      assertThat(connections).hasSize(2);
    }
  }

  @Test
  void reportsAFinalRefusal() throws Exception {
    List<Address> nodes = List.of(node(exchange -> reply(exchange, 410, "session_expired")));

    try (Connector connector = new HttpConnector(nodes, Credentials.NONE, 1, 1)) {
      Link link = connector.open("z", "w").get();

      assertThatThrownBy(link.send(new Operation.Claim("q"))::get)
          .hasMessageContaining("410 session_expired");
    }
  }

  private Address node(HttpHandler claims) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/live", e -> reply(e, 200, "{}"));
    server.createContext("/v1/zones/z/sessions", e -> reply(e, 200, "{\"session\": \"s\"}"));
    server.createContext(
        "/v1/zones/z/claim",
        exchange -> {
          claimKeys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          claims.handle(exchange);
        });
    server.start();
    servers.add(server);
    return new Address("127.0.0.1", server.getAddress().getPort());
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    exchange.sendResponseHeaders(status, body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }
}
