package io.viewq.admin.connect;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.viewq.cluster.config.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import org.junit.jupiter.api.Test;

class CredentialsTest {
  @Test
  void theHostsWebProxyIsNotAskedForANode() throws Exception {
    HttpServer node = answering(204);
    HttpServer proxy = answering(403);
    ProxySelector usual = ProxySelector.getDefault();
    ProxySelector.setDefault(ProxySelector.of(proxy.getAddress()));
    try (HttpClient http = Credentials.NONE.httpClient()) {
      Address address = new Address("127.0.0.1", node.getAddress().getPort());
      HttpRequest request = Credentials.NONE.request(address, "/v1/node").build();

      assertThat(http.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(204);
    } finally {
      ProxySelector.setDefault(usual);
      node.stop(0);
      proxy.stop(0);
    }
  }

  private static HttpServer answering(int status) throws Exception {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer server = HttpServer.create(anyPort, 0);
    server.createContext("/", exchange -> exchange.sendResponseHeaders(status, -1));
    server.start();
    return server;
  }
}
