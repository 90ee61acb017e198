package io.viewq.cli.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.viewq.cli.CommandException;
import io.viewq.cli.ExitCode;
import io.viewq.cli.text.Json;
import io.viewq.fleet.link.Credentials;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.server.backup.Frozen;
import io.viewq.server.config.Address;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import tools.jackson.databind.JsonNode;

/** Copies each group from one of its replicas, and starts again at the next if that one fails. */
final class Download implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** A node failed. Failures of the local disk are of another type, and end the backup. */
  private static final class NodeFailure extends Exception {
    private static final long serialVersionUID = 1;

    NodeFailure(String why) {
      super(why);
    }
  }

  private final ClusterMap map;
  private final Credentials credentials;
  private final HttpClient http;
  private final Set<Integer> failedNodes = ConcurrentHashMap.newKeySet();

  Download(ClusterMap map, Credentials credentials) {
    this.map = map;
    this.credentials = credentials;
    this.http = credentials.httpClient();
  }

  Frozen copy(int group, Path directory) throws IOException, InterruptedException {
    List<String> problems = new ArrayList<>();
    for (NodeAddress node : sourcesOf(group)) {
      try {
        return copy(group, new Address(node.getHost(), node.getPort()), directory);
      } catch (NodeFailure e) {
        failedNodes.add(node.getNumber());
        problems.add("n" + node.getNumber() + ": " + e.getMessage());
      }
    }
    throw new CommandException(
        ExitCode.UNAVAILABLE,
        "no replica could give group %d, so no backup was written; see 'viewq status'. %s"
            .formatted(group, String.join(" ", problems)));
  }

  /** Followers come first, in turn. The sequencer is busier, and a silent node costs a timeout. */
  private List<NodeAddress> sourcesOf(int group) {
    GroupPlacement placement = map.getGroups(group);
    List<Integer> replicas = new ArrayList<>(placement.getReplicasList());
    int sequencer = placement.getSequencer() == 0 ? replicas.getFirst() : placement.getSequencer();
    Set<Integer> failed = Set.copyOf(failedNodes);
    replicas.sort(
        Comparator.<Integer, Boolean>comparing(failed::contains)
            .thenComparing(it -> it == sequencer));
    return replicas.stream()
        .flatMap(number -> map.getNodesList().stream().filter(node -> node.getNumber() == number))
        .toList();
  }

  private Frozen copy(int group, Address node, Path directory)
      throws IOException, InterruptedException, NodeFailure {
    JsonNode begun = Json.MAPPER.readTree(post(node, "/v1/node/backup/" + group).body());
    String cursor = begun.path("next").asString("");
    try (GroupFile file = new GroupFile(directory, group)) {
      HttpResponse<byte[]> chunk;
      do {
        chunk = post(node, "/v1/node/chunks/" + cursor);
        file.add(chunk.body());
        cursor = chunk.headers().firstValue("Viewq-Next").orElse("");
      } while (chunk.body().length > 0);
    }
    return Json.MAPPER.treeToValue(begun, Frozen.class);
  }

  private HttpResponse<byte[]> post(Address node, String path)
      throws InterruptedException, NodeFailure {
    HttpRequest request =
        credentials
            .request(node, path)
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofString("{}"))
            .build();
    CompletableFuture<HttpResponse<byte[]>> answer =
        http.sendAsync(request, BodyHandlers.ofByteArray());
    HttpResponse<byte[]> response;
    try {
      // A request's own timeout would not cover a body that stops halfway.
      response = answer.get(TIMEOUT.toMillis(), MILLISECONDS);
    } catch (ExecutionException _) {
      throw new NodeFailure("It cannot be reached.");
    } catch (TimeoutException _) {
      answer.cancel(true);
      throw new NodeFailure("It is silent.");
    }
    if (response.statusCode() == 200) {
      return response;
    }
    String why = Json.MAPPER.readTree(response.body()).at("/error/message").asString("");
    if (response.statusCode() == 401 || response.statusCode() == 403) {
      throw new CommandException(ExitCode.DENIED, why);
    }
    throw new NodeFailure(why);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
