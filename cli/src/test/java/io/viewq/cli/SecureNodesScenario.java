package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.connect.Credentials;
import io.viewq.admin.tokens.IssuedTokens;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.client.Session;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterDirectory;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Sizing;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.NodeId;
import io.viewq.node.Node;
import io.viewq.node.NodePlaces;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Secure nodes in one process, which an operator changes from the command line. */
abstract class SecureNodesScenario {
  final NodeFailures failures = new NodeFailures();
  final Map<Integer, Node> nodes = new TreeMap<>();
  final String subnet =
      "127.%d.%d.".formatted(1 + new SecureRandom().nextInt(250), new SecureRandom().nextInt(250));

  @TempDir Path scratch;

  @AfterEach
  void noNodeFailed() throws IOException {
    nodes.values().forEach(Node::close);
    for (NodeId node : ClusterDirectory.nodesIn(site())) {
      MappedWitness.delete(new Owner(NodeFile.read(home(node.number())).cluster().name(), node));
    }
    assertThat(failures.unexpected).isEmpty();
  }

  void awaitSaved(String token, int node) throws Exception {
    Path saved = home(node).resolve("data/map");
    while (Files.notExists(saved)
        || !TopologyJson.unpack(Files.readAllBytes(saved), Topology.class)
            .revoked()
            .contains(token)) {
      Thread.sleep(10);
    }
  }

  /** Run on the site itself, it would write the revocation into stopped nodes' directories. */
  void revokeFromAnotherHost(String name) throws IOException {
    Path spare = copyOfClientFiles();
    Files.copy(site().resolve(IssuedTokens.FILE), spare.resolve(IssuedTokens.FILE));
    succeed(run("revoke", "--name=" + name, "--cluster=" + spare));
  }

  Path copyOfClientFiles() throws IOException {
    Path spare = Files.createDirectory(scratch.resolve("spare"));
    for (String file : List.of("client.toml", "ca.pem", "admin.token")) {
      Files.copy(site().resolve(file), spare.resolve(file));
    }
    return spare;
  }

  Credentials device() throws IOException {
    Outcome issued = run("token", site().toString(), "--role=device", "--name=w");
    return Credentials.of(site().resolve("ca.pem"), issued.out());
  }

  int statusOfWhoami(Credentials credentials, int node) throws Exception {
    try (HttpClient http = credentials.httpClient()) {
      HttpRequest request = credentials.request(Address.parse(address(node)), "/v1/whoami").build();
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  Topology mapAt(int node) {
    return nodes.get(node).backend().administration().map().map();
  }

  static void enqueue(Session session, String queue) {
    session.enqueue(queue, "1").run();
  }

  void found(int count, String... options) throws Exception {
    String addresses =
        IntStream.rangeClosed(1, count).mapToObj(this::address).collect(joining(","));
    Stream<String> init = Stream.of("init", site().toString(), "--secure", "--nodes=" + addresses);
    succeed(run(Stream.concat(init, Stream.of(options)).toArray(String[]::new)));
    start(IntStream.rangeClosed(1, count).toArray());
    await(() -> nodes.values().stream().allMatch(node -> node.backend().isReady()));
  }

  void start(int... numbers) throws IOException {
    for (int number : numbers) {
      Path home = home(number);
      NodeConfig config = NodeFile.read(home);
      Sizing small = new Sizing(1, 1, 1, new MemoryPlan(32 << 20));
      nodes.put(
          number,
          Node.start(
              config,
              new NodePlaces(home, home, home.resolve("data")),
              small,
              failures.listenerFor(number)));
    }
  }

  Outcome cluster(String... words) {
    return run(
        Stream.of(List.of("cluster"), List.of(words), List.of("--cluster=" + site()))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  static void succeed(Outcome outcome) {
    assertThat(outcome.exitCode()).as("%s", outcome).isZero();
  }

  static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  String address(int host) {
    return subnet + host + ":17400";
  }

  Path site() {
    return scratch.resolve("site");
  }

  Path home(int number) {
    return site().resolve("n" + number);
  }
}
