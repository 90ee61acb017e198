package io.viewq.fleet.cluster;

import io.viewq.fleet.link.Credentials;
import io.viewq.server.config.Address;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Asks nodes, local or remote, about their groups. Nodes that do not answer are passed over. */
public final class Inspector {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final JsonMapper JSON = new JsonMapper();

  /** A group's members and sequencer. */
  public record View(long id, List<String> members, String sequencer) {}

  /** A view with its place in the group's order. */
  public record ViewChange(long id, long position, String sequencer, String reason) {}

  private record Replica(int group, @Nullable View view) {}

  private record Node(List<Replica> groups) {}

  private record History(List<ViewChange> views) {}

  private final List<Address> nodes;

  private final Credentials credentials;
  private final HttpClient http;

  public Inspector(List<Address> nodes, Credentials credentials) {
    this.credentials = credentials;
    this.http = credentials.httpClient();
    this.nodes = nodes;
  }

  boolean isReady(Address node) throws InterruptedException {
    return get(node, "/ready").isPresent();
  }

  /** Returns, by group, the newest view that any node has delivered. */
  public Map<Integer, View> views() throws InterruptedException {
    Map<Integer, View> newest = new TreeMap<>();
    for (Address node : nodes) {
      for (Replica replica :
          get(node, "/v1/node", Node.class).map(Node::groups).orElse(List.of())) {
        if (replica.view() != null) {
          newest.merge(replica.group(), replica.view(), (a, b) -> a.id() >= b.id() ? a : b);
        }
      }
    }
    return newest;
  }

  /** Returns the views that a group has had since the given one, of its last hundred. */
  public List<ViewChange> changesSince(int group, View since) throws InterruptedException {
    Map<Long, ViewChange> changes = new TreeMap<>();
    for (Address node : nodes) {
      get(node, "/v1/node/groups/" + group, History.class).stream()
          .flatMap(history -> history.views().stream())
          .filter(view -> view.id() > since.id())
          .forEach(view -> changes.put(view.id(), view));
    }
    return List.copyOf(changes.values());
  }

  /** Counts the views that all groups have had since an earlier result of {@link #views}. */
  public int countChangesSince(Map<Integer, View> before) throws InterruptedException {
    int changes = 0;
    for (Map.Entry<Integer, View> now : views().entrySet()) {
      View then = before.get(now.getKey());
      if (then != null && then.id() != now.getValue().id()) {
        changes += changesSince(now.getKey(), then).size();
      }
    }
    return changes;
  }

  private <T> Optional<T> get(Address node, String path, Class<T> type)
      throws InterruptedException {
    return get(node, path).map(body -> JSON.readValue(body, type));
  }

  private Optional<String> get(Address node, String path) throws InterruptedException {
    try {

      HttpResponse<String> response =
          http.send(
              credentials.request(node, path).timeout(PATIENCE).build(),
              HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
