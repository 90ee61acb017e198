package io.viewq.admin.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.WholeAnswer;
import io.viewq.admin.nodes.StandbyPage;
import io.viewq.admin.text.Json;
import io.viewq.api.backend.StandbyHealth;
import io.viewq.cluster.config.Address;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Asks nodes, local or remote, about their groups. Nodes that do not answer are passed over. */
public final class Inspector {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final int MOST_NODES_POLLED = 16;

  private static final String FAILOVER = "failover";
  private static final Set<String> CAUSES_WITHOUT_FLUSH =
      Set.of("founded", "resumed", "joined", "removed");
  private static final JsonMapper JSON = new JsonMapper();

  /** A group's members and sequencer. */
  public record View(long id, List<String> members, String sequencer, String cause) {
    public boolean isFailover() {
      return cause.equals(FAILOVER);
    }
  }

  /** A view with its place in the group's order. */
  public record ViewChange(
      long id, long position, List<String> members, String sequencer, String cause, String reason) {
    public boolean isFailover() {
      return cause.equals(FAILOVER);
    }

    public boolean isFlush() {
      return !CAUSES_WITHOUT_FLUSH.contains(cause);
    }
  }

  private record Replica(int group, @Nullable View view, boolean ready) {}

  private record Node(List<Replica> groups) {}

  private record History(List<ViewChange> views) {}

  private final List<Address> nodes;

  private final Credentials credentials;
  private final HttpClient http;

  public Inspector(List<Address> nodes, Credentials credentials) {
    this(nodes, credentials, credentials.httpClient());
  }

  private Inspector(List<Address> nodes, Credentials credentials, HttpClient http) {
    this.credentials = credentials;
    this.http = http;
    this.nodes = nodes;
  }

  /** Returns one that asks only that node. */
  public Inspector onlyAt(Address node) {
    return new Inspector(List.of(node), credentials, http);
  }

  /** Whether each of many benches may ask each node: they ask in turn, and wait for the silent. */
  public boolean isCheapToPoll() {
    return nodes.size() <= MOST_NODES_POLLED;
  }

  /** Returns what the node finds of the standbys, or none if it does not answer. */
  public List<StandbyHealth> standbysAt(Address node) throws InterruptedException {
    return get(node, "/v1/standbys")
        .map(body -> Json.MAPPER.readValue(body, StandbyPage.class).standbys())
        .orElse(List.of());
  }

  public boolean isReady(Address node) throws InterruptedException {
    return get(node, "/ready").isPresent();
  }

  /** Returns, by group, the newest view that any node has delivered. */
  public Map<Integer, View> views() throws InterruptedException {
    Map<Integer, View> newest = new TreeMap<>();
    sightings().forEach((group, seen) -> newest.put(group, newestOf(seen)));
    return newest;
  }

  /** Returns the views that a group has had since the given one, of its last hundred. */
  public List<ViewChange> changesSince(int group, View since) throws InterruptedException {
    return changesAt(nodes, group, since);
  }

  /** Returns, by group, the views since an earlier result of {@link #views}. */
  public Map<Integer, List<ViewChange>> changesSince(Map<Integer, View> before)
      throws InterruptedException {
    Map<Integer, List<ViewChange>> changes = new TreeMap<>();
    for (Map.Entry<Integer, Map<Address, View>> now : sightings().entrySet()) {
      int group = now.getKey();
      View then = before.get(group);
      if (then != null && then.id() != newestOf(now.getValue()).id()) {
        changes.put(group, changesAt(now.getValue().keySet(), group, then));
      }
    }
    return changes;
  }

  public int countChangesSince(Map<Integer, View> before) throws InterruptedException {
    return changesSince(before).values().stream().mapToInt(List::size).sum();
  }

  /** Counts the groups in which a node is a caught-up voter. */
  public int countReadyGroups(Address node) throws InterruptedException {
    return (int) replicasOn(node).stream().filter(Replica::ready).count();
  }

  /** Counts the connections that all nodes have open from clients. */
  public long countConnections() throws InterruptedException {
    return total("viewq_client_connections"::equals);
  }

  /** Counts the requests that the nodes' present processes have answered. */
  public long countRequests() throws InterruptedException {
    return total(series -> series.startsWith("viewq_request_duration_seconds_count"));
  }

  /** Adds up, over all nodes, the metrics whose series (a name with its labels) pass a test. */
  public long total(Predicate<String> series) throws InterruptedException {
    return Math.round(values(series).stream().mapToDouble(Double::doubleValue).sum());
  }

  /** Returns the longest time that any node's replica of a group took for its last flush. */
  public double lastFlushMillis(int group) throws InterruptedException {
    String series = "viewq_group_last_flush_seconds{group=\"" + group + "\"}";
    return 1e3 * values(series::equals).stream().mapToDouble(Double::doubleValue).max().orElse(0);
  }

  /** Returns, by group, the last view of each node that has one. */
  private Map<Integer, Map<Address, View>> sightings() throws InterruptedException {
    Map<Integer, Map<Address, View>> sightings = new TreeMap<>();
    for (Address node : nodes) {
      for (Replica replica : replicasOn(node)) {
        if (replica.view() != null) {
          sightings
              .computeIfAbsent(replica.group(), _ -> new LinkedHashMap<>())
              .put(node, replica.view());
        }
      }
    }
    return sightings;
  }

  private static View newestOf(Map<Address, View> seen) {
    return Collections.max(seen.values(), Comparator.comparingLong(View::id));
  }

  private List<ViewChange> changesAt(Collection<Address> asked, int group, View since)
      throws InterruptedException {
    Map<Long, ViewChange> changes = new TreeMap<>();
    for (Address node : asked) {
      get(node, "/v1/node/groups/" + group, History.class).stream()
          .flatMap(history -> history.views().stream())
          .filter(view -> view.id() > since.id())
          .forEach(view -> changes.put(view.id(), view));
    }
    return List.copyOf(changes.values());
  }

  private List<Double> values(Predicate<String> series) throws InterruptedException {
    List<Double> values = new ArrayList<>();
    for (Address node : nodes) {
      for (String line : get(node, "/metrics").orElse("").lines().toList()) {
        int gap = line.lastIndexOf(' ');
        if (gap > 0 && series.test(line.substring(0, gap))) {
          values.add(Double.parseDouble(line.substring(gap)));
        }
      }
    }
    return values;
  }

  private List<Replica> replicasOn(Address node) throws InterruptedException {
    return get(node, "/v1/node", Node.class).map(Node::groups).orElse(List.of());
  }

  private <T> Optional<T> get(Address node, String path, Class<T> type)
      throws InterruptedException {
    return get(node, path).map(body -> JSON.readValue(body, type));
  }

  private Optional<String> get(Address node, String path) throws InterruptedException {
    try {

      HttpResponse<byte[]> response =
          WholeAnswer.await(credentials.request(node, path).timeout(PATIENCE).build(), http);
      return response.statusCode() == 200
          ? Optional.of(new String(response.body(), UTF_8))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
