package io.viewq.api;

import static io.viewq.api.HttpSocket.head;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.HttpSocket.Answer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StaticFilesTest {
  @AutoClose private final TestPorts node = new TestPorts();

  @Test
  void theDashboardNeedsNoGroupAndRunsOnlyItsOwnScripts() throws Exception {
    node.backend.ready = false;
    HttpSocket client = node.http();

    Answer page = client.get("/");

    assertThat(page.body()).contains("dashboard/main.js");
    assertThat(page.headers().get("Content-Security-Policy"))
        .contains("default-src 'none'", "script-src 'self';", "frame-ancestors 'none'");
    assertThat(client.get("/dashboard/main.js").headers())
        .containsEntry("Content-Type", "text/javascript; charset=utf-8");
    assertThat(client.get("/openapi.yaml").body()).startsWith("openapi: 3.1");
  }

  @Test
  void noOtherResourceIsServed() throws Exception {
    HttpSocket client = node.http();

    for (String path :
        List.of(
            "/dashboard/none.js",
            "/dashboard/",
            "/dashboard/../openapi.yaml",
            "/dashboard/..%2Fopenapi.yaml",
            "/io/viewq/api/ClientPorts.class")) {
      assertThat(client.get(path).error()).as(path).isEqualTo("404 not_found");
    }
  }

  @Test
  void aPageUnderAStrangersNameGetsNothing() throws Exception {
    HttpSocket client = node.http();

    for (String path : List.of("/", "/v1/overview")) {
      String request = head("GET " + path, "Host: stranger.example:" + node.port);
      assertThat(client.send(request).receive().error()).isEqualTo("403 forbidden");
    }
  }
}
