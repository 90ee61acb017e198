package io.viewq.lab.stage;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.viewq.admin.ClusterException;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.WholeAnswer;
import io.viewq.cluster.config.Address;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the events of all zones over HTTP, in pages of the default size, and checks their order.
 */
public final class EventReader implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

  /** As much of an event as the bench looks at. */
  public record Event(
      String zone,
      String task,
      String queue,
      String event,
      String at,
      long position,
      @Nullable String worker) {}

  /** What one request gave. */
  public record Page(
      List<Event> events,
      String next,
      boolean more,
      @JsonProperty("unavailable_groups") List<Integer> unavailableGroups) {}

  private final List<Address> nodes;
  private final Credentials credentials;
  private final HttpClient http;
  private final Map<String, Object> question = new HashMap<>();
  private final Map<String, Long> positionsByZone = new HashMap<>();
  private int node;

  /** Begins with the oldest event that is kept. */
  public EventReader(List<Address> nodes, Credentials credentials) {
    this.nodes = nodes;
    this.credentials = credentials;
    http = credentials.httpClient();
  }

  /** Reads only the zones whose names begin with the prefix. */
  public void limitTo(String zonePrefix) {
    question.put("zone_prefix", zonePrefix);
  }

  /** From now on, reads only new events, of the zones whose names begin with the prefix. */
  public void skipToPresent(String zonePrefix) throws IOException, InterruptedException {
    limitTo(zonePrefix);
    question.put("after", "now");
    next(Duration.ZERO);
  }

  /** Asks one node after another until it has the next page. */
  public Page next(Duration wait) throws IOException, InterruptedException {
    question.put("wait_ms", wait.toMillis());
    Optional<HttpResponse<byte[]>> answer = ask(wait);
    while (answer.isEmpty()) {
      node = (node + 1) % nodes.size();
      Thread.sleep(RETRY_PAUSE);
      answer = ask(wait);
    }
    if (answer.get().statusCode() != 200) {
      throw new ClusterException(
          "the reader of events got " + new String(answer.get().body(), StandardCharsets.UTF_8));
    }
    Page page = JSON.readValue(answer.get().body(), Page.class);
    for (Event event : page.events()) {
      if (positionsByZone.merge(event.zone(), event.position(), Math::max) > event.position()) {
        throw new ClusterException("the reader of events got " + event + " after a later one");
      }
    }
    question.put("after", page.next());
    return page;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private Optional<HttpResponse<byte[]>> ask(Duration wait) throws InterruptedException {
    HttpRequest request =
        credentials
            .request(nodes.get(node), "/v1/events")
            .POST(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(question)))
            .timeout(PATIENCE.plus(wait))
            .build();
    try {
      return Optional.of(WholeAnswer.await(request, http))
          .filter(answer -> answer.statusCode() != 429 && answer.statusCode() < 500);
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
