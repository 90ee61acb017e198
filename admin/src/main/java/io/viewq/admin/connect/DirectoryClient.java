package io.viewq.admin.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.admin.ClusterException;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.Origin;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.TopologyJson;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Reads and changes a cluster's map, through whichever of some nodes answers. */
public final class DirectoryClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int SETTINGS_COMPARED = 5;
  private static final Duration SETTINGS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** The cluster's final word against a request. */
  public static final class Refusal extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;

    Refusal(int status, String message) {
      super(message);
      this.status = status;
    }

    /** Whether the node did not understand the request, as one of an earlier release may not. */
    public boolean isNotUnderstood() {
      return status == 400;
    }

    /** Whether it was the token that was refused. */
    public boolean isDenial() {
      return status == 401 || status == 403;
    }
  }

  /**
   * A node's answer to an order to recover the directory.
   *
   * @param refusal why it would not begin the directory again; empty if that was not at issue
   */
  public record Recovery(boolean hasBegun, String refusal) {}

  /** A revocation is in the map, but some groups did not show in time that they have it. */
  public static final class Unconfirmed extends IOException {
    private static final long serialVersionUID = 1;

    Unconfirmed(String message) {
      super(message);
    }
  }

  private final List<Address> nodes;
  private final Credentials credentials;
  private final Duration patience;
  private final HttpClient http;

  /** The nodes that gave no answer. They are passed over until all the others have failed too. */
  private final BitSet failed = new BitSet();

  private int current;
  private boolean wasOutOfReach;
  private int lastStatus;
  private boolean wasTokenTaken;
  private boolean isBehindProxy;

  /** What a node last said of a revocation that some groups lack. */
  private Optional<String> unconfirmed = Optional.empty();

  /**
   * Each call goes on trying for as long as the patience lasts, not counting one wait for each node
   * that is out of reach, and then throws {@link ClusterException}.
   */
  public DirectoryClient(List<Address> nodes, Credentials credentials, Duration patience) {
    this.nodes = List.copyOf(nodes);
    this.credentials = credentials;
    this.patience = patience;
    this.http = credentials.httpClient();
  }

  /**
   * Returns a node's copy of the map, which is that version or a newer one. Nodes take turns, since
   * one that is cut off or removed would give the same for ever.
   */
  public MapPage map(long leastVersion) throws IOException, InterruptedException {
    MapPage page =
        persist(
            node -> credentials.request(node, "/v1/cluster/map"),
            json -> mapIn(json, Math.max(1, leastVersion)));
    moveOn();
    return page;
  }

  /**
   * Returns the page with the settings of whichever of a few nodes keeps events longest. One node's
   * time may have been shortened for its own disk, and would have others delete events.
   */
  public MapPage withLongestKeptEvents(MapPage page) {
    List<CompletableFuture<MapPage.Settings>> asked =
        nodes.stream()
            .limit(SETTINGS_COMPARED)
            .map(
                node ->
                    credentials.request(node, "/v1/cluster/map").timeout(SETTINGS_TIMEOUT).build())
            .map(
                request ->
                    WholeAnswer.to(request, http)
                        .thenApply(
                            answer ->
                                MapPage.read(TopologyJson.MAPPER.readTree(answer.body()))
                                    .settings())
                        .exceptionally(_ -> page.settings()))
            .toList();
    MapPage.Settings longest =
        asked.stream()
            .map(CompletableFuture::join)
            .filter(settings -> settings.clusterId().equals(page.settings().clusterId()))
            .reduce(
                page.settings(),
                BinaryOperator.maxBy(Comparator.comparing(MapPage.Settings::keepEvents)));
    return new MapPage(longest, page.map());
  }

  /** Returns the map with the change in it. */
  public MapPage propose(Proposal proposal) throws IOException, InterruptedException {
    byte[] body = TopologyJson.MAPPER.writeValueAsBytes(proposal);
    AtomicInteger tries = new AtomicInteger();
    unconfirmed = Optional.empty();
    try {
      return persist(
          node -> {
            tries.incrementAndGet();
            return post(node, "/v1/cluster/changes", body);
          },
          json -> mapIn(json, 0));
    } catch (ClusterException e) {
      throwIfUnconfirmed();
      throw e;
    } catch (Refusal e) {
      throwIfUnconfirmed();
      // The token may have been good for an earlier try, ours or a proxy's, whose answer was lost.
      boolean mayHaveEnded = e.status == 401 && (tries.get() > 1 || wasTokenTaken);
      if ((mayHaveEnded || (e.isDenial() && isBehindProxy)) && !proposal.dryRun()) {
        throw new ClusterException(
            "the token was refused (%s), but the directory may have got an earlier try"
                .formatted(e.getMessage()));
      }
      throw e;
    }
  }

  /** Returns the first node that added nodes must keep calling. Every node's settings give it. */
  public Optional<Origin.Founder> founder() throws IOException, InterruptedException {
    JsonNode page = persist(node -> credentials.request(node, "/v1/cluster/founder"), Optional::of);
    return page.isEmpty()
        ? Optional.empty()
        : Optional.of(TopologyJson.MAPPER.treeToValue(page, Origin.Founder.class));
  }

  /** Returns the fingerprint of the key that signs tokens, or 0 if a node does not say. */
  public int tokenKey() throws IOException, InterruptedException {
    JsonNode page = persist(node -> credentials.request(node, "/v1/whoami"), Optional::of);
    return page.path("token_key").asInt(0);
  }

  /** Gives the proposal to each of those nodes once, and waits for answers without heeding them. */
  public void leaveWith(List<Address> keepers, Proposal proposal) {
    byte[] body = TopologyJson.MAPPER.writeValueAsBytes(proposal);
    keepers.stream()
        .map(node -> post(node, "/v1/cluster/changes", body).timeout(TIMEOUT).build())
        .map(request -> WholeAnswer.to(request, http).handle((_, _) -> true))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Vouches for the directory's disks at a node. */
  public Recovery recoverAt(Address node) throws Refusal, InterruptedException {
    return send(post(node, "/v1/node/directory/recover", "{}".getBytes(UTF_8)))
        .map(
            page ->
                new Recovery(
                    page.required("recovering").asBoolean(), page.path("refusal").asString("")))
        .orElse(new Recovery(/* hasBegun= */ false, ""));
  }

  /** Tells a node that the cluster has never served, and returns whether it has been founded. */
  public boolean permitFoundingAt(Address node) throws Refusal, InterruptedException {
    return send(post(node, "/v1/node/directory/found", "{}".getBytes(UTF_8)))
        .map(page -> page.required("founded").asBoolean())
        .orElse(false);
  }

  /** Returns a node's role in the directory group, or what it waits for. */
  public String roleAt(Address node) throws Refusal, InterruptedException {
    return send(credentials.request(node, "/v1/node/directory"))
        .map(
            page ->
                page.has("waiting_for")
                    ? "waiting for " + page.required("waiting_for").asString()
                    : page.required("role").asString())
        .orElse("no answer");
  }

  /** Returns why no group may move to a node, if it answers and says so. */
  public Optional<String> arrivalObstacleAt(Address node) throws Refusal, InterruptedException {
    return send(credentials.request(node, "/v1/node"))
        .map(page -> page.get("arrival_obstacle"))
        .map(JsonNode::asString)
        .filter(why -> !why.isEmpty());
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private void throwIfUnconfirmed() throws Unconfirmed {
    if (unconfirmed.isPresent()) {
      throw new Unconfirmed(unconfirmed.get());
    }
  }

  private HttpRequest.Builder post(Address node, String path, byte[] body) {
    return credentials
        .request(node, path)
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofByteArray(body));
  }

  private static Optional<MapPage> mapIn(JsonNode json, long leastVersion) {
    return Optional.of(MapPage.read(json)).filter(page -> page.map().version() >= leastVersion);
  }

  private <T> T persist(
      Function<Address, HttpRequest.Builder> request, Function<JsonNode, Optional<T>> read)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(patience);
    BitSet excused = new BitSet();
    Set<Integer> statuses = new HashSet<>();
    while (true) {
      Instant asked = Instant.now();
      Optional<T> page = send(request.apply(nodes.get(current))).flatMap(read);
      if (page.isPresent()) {
        return page.get();
      }
      if (!wasOutOfReach) {
        statuses.add(lastStatus);
      }
      // A machine that is off says nothing of the directory, so its first turn does not count.
      // Once the directory has answered, the silent ones are likely those of the lacking groups.
      if (wasOutOfReach && !excused.get(current) && unconfirmed.isEmpty()) {
        excused.set(current);
        deadline = deadline.plus(Duration.between(asked, Instant.now())).plus(PAUSE);
      }
      if (Instant.now().isAfter(deadline)) {
        throw new ClusterException(
            statuses.equals(Set.of(404))
                ? "no node that answers knows this request, so they seem to run an earlier release. Upgrade them, or use that release's viewq"
                : "the directory gave no answer in %d s".formatted(patience.toSeconds()));
      }
      failed.set(current);
      moveOn();
      Thread.sleep(PAUSE);
    }
  }

  private void moveOn() {
    if (failed.cardinality() == nodes.size()) {
      failed.clear();
    }
    do {
      current = (current + 1) % nodes.size();
    } while (failed.get(current));
  }

  /** Returns nothing if another node, or another moment, might do better. */
  private Optional<JsonNode> send(HttpRequest.Builder request)
      throws Refusal, InterruptedException {
    HttpResponse<byte[]> response;
    try {
      response = WholeAnswer.to(request.timeout(TIMEOUT).build(), http).get();
    } catch (ExecutionException _) {
      wasOutOfReach = true;
      return Optional.empty();
    }
    wasOutOfReach = false;
    int status = response.statusCode();
    lastStatus = status;
    wasTokenTaken |= status == 200;
    isBehindProxy = Stream.of("Server", "Via").anyMatch(response.headers().map()::containsKey);
    if (status == 503 && new String(response.body(), UTF_8).contains("revocation_unconfirmed")) {
      unconfirmed =
          Optional.of(
              TopologyJson.MAPPER.readTree(response.body()).at("/error/message").asString());
    }
    if (status >= 500 || status == 404 || status == 421) {
      return Optional.empty();
    }
    JsonNode page = TopologyJson.MAPPER.readTree(response.body());
    if (status != 200) {
      throw new Refusal(status, page.at("/error/message").asString());
    }
    return Optional.of(page);
  }
}
