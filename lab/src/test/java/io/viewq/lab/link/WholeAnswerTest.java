package io.viewq.lab.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.DirectoryClient;
import io.viewq.admin.connect.WholeAnswer;
import io.viewq.cluster.config.Address;
import io.viewq.lab.stage.EventReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The node sends its headers and one byte, and then nothing. */
@Timeout(60)
class WholeAnswerTest {
  private HttpServer node;
  private Address address;

  @BeforeEach
  void start() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext(
        "/",
        call -> {
          call.sendResponseHeaders(200, 2);
          call.getResponseBody().write('{');
          call.getResponseBody().flush();
        });
    node.start();
    address = new Address("127.0.0.1", node.getAddress().getPort());
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void theRequestTimesOut() {
    HttpRequest request =
        Credentials.NONE.request(address, "/").timeout(Duration.ofSeconds(1)).build();

    try (HttpClient http = Credentials.NONE.httpClient()) {
      assertThatThrownBy(WholeAnswer.to(request, http)::get)
          .hasCauseInstanceOf(HttpTimeoutException.class);
    }
  }

  @Test
  void aReaderOfEventsTurnsToTheNextNode() throws Exception {
    byte[] page =
        "{\"events\":[],\"next\":\"on\",\"more\":false,\"unavailable_groups\":[]}".getBytes(UTF_8);
    HttpServer next =
        HttpServer.create(new InetSocketAddress(node.getAddress().getAddress(), 0), 0);
    next.createContext(
        "/",
        call -> {
          call.sendResponseHeaders(200, page.length);
          call.getResponseBody().write(page);
          call.close();
        });
    next.start();
    List<Address> nodes = List.of(address, new Address("127.0.0.1", next.getAddress().getPort()));

    try (EventReader reader = new EventReader(nodes, Credentials.NONE)) {
      assertThat(reader.next(Duration.ZERO).next()).isEqualTo("on");
    } finally {
      next.stop(0);
    }
  }

  @Test
  void theDirectorysClientGoesOn() throws Exception {
    try (var client = new DirectoryClient(List.of(address), Credentials.NONE, Duration.ZERO)) {
      assertThat(client.roleAt(address)).isEqualTo("no answer");
    }
  }
}
