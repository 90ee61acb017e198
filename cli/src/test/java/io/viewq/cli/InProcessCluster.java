package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.Directories;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.text.Json;
import io.viewq.api.backend.Administration;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Sizing;
import io.viewq.cluster.topology.Topology;
import io.viewq.node.DiscardedException;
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
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A secure cluster whose nodes run in this process, each from its own host's copy of its files. */
final class InProcessCluster implements AutoCloseable {
  final NodeFailures failures = new NodeFailures();
  private final Map<Integer, Node> nodes = new TreeMap<>();
  private final Set<Owner> owners = new HashSet<>();
  private final String subnet =
      "127.%d.%d.".formatted(1 + new SecureRandom().nextInt(250), new SecureRandom().nextInt(250));
  private final Path root;

  InProcessCluster(Path root) {
    this.root = root;
  }

  /** Runs {@code viewq init}, and installs each host. */
  void init(int count, String... options) throws IOException {
    String addresses =
        IntStream.rangeClosed(1, count).mapToObj(this::address).collect(joining(","));
    Stream<String> init = Stream.of("init", files().toString(), "--secure", "--nodes=" + addresses);
    succeed(run(Stream.concat(init, Stream.of(options)).toArray(String[]::new)));
    for (int number = 1; number <= count; number++) {
      install(number, files());
    }
  }

  /** Leaves the host with nothing but a copy of its files from that cluster's directory. */
  void install(int number, Path from) throws IOException {
    if (Files.exists(home(number))) {
      reboot(number);
      Directories.delete(home(number));
    }
    copy(from.resolve("n" + number), home(number));
  }

  /** Returns a copy of the operator's files as they are now. */
  Path archive(String name) throws IOException {
    copy(files(), root.resolve(name));
    return root.resolve(name);
  }

  /** Returns a copy of a stopped host with its data, for {@link #install}. */
  Path image(int number) throws IOException {
    Path image = Files.createTempDirectory(root, "image");
    copy(home(number), image.resolve("n" + number));
    return image;
  }

  void start(int... numbers) throws IOException {
    for (int number : numbers) {
      Path home = home(number);
      NodeConfig config = NodeFile.read(home);
      owners.add(ownerOf(config));
      Sizing small = new Sizing(1, 1, 1, new MemoryPlan(32 << 20));
      nodes.put(
          number,
          Node.start(
              config,
              new NodePlaces(home, home, data(number)),
              small,
              failures.listenerFor(number)));
    }
  }

  void crash(int... numbers) {
    IntStream.of(numbers).forEach(number -> nodes.remove(number).close());
  }

  /** Has stopped nodes lose what their machines kept in memory. */
  void reboot(int... numbers) throws IOException {
    for (int number : numbers) {
      MappedWitness.delete(ownerOf(NodeFile.read(home(number))));
    }
  }

  /** Waits for so many nodes to ask for their end, as discarded ones do, and ends those named. */
  void awaitDiscarded(int... numbers) throws Exception {
    awaitEnd(DiscardedException.class, numbers);
  }

  void awaitEnd(Class<? extends Throwable> reason, int... numbers) throws Exception {
    await(() -> failures.unexpected.size() == numbers.length);
    assertThat(failures.unexpected).hasOnlyElementsOfType(reason);
    crash(numbers);
    failures.unexpected.clear();
  }

  void awaitReady() throws Exception {
    await(() -> nodes.keySet().stream().allMatch(this::isReady));
  }

  boolean isReady(int number) {
    return nodes.get(number).backend().isReady();
  }

  Administration administrationAt(int number) {
    return nodes.get(number).backend().administration();
  }

  Topology mapAt(int number) {
    return administrationAt(number).map().map();
  }

  /** Runs a command with {@code --cluster}. */
  Outcome viewq(String line) {
    return run((line + " --cluster=" + files()).split(" ", -1));
  }

  /** Adds one task to the zone's queue "pick". */
  void enqueue(String zone) {
    succeed(viewq("enqueue %s pick 1".formatted(zone)));
  }

  /** Counts that queue's ready tasks. It asks until the node has an answer. */
  int readyIn(String zone, int node) throws Exception {
    String path = "/v1/zones/%s/queues/pick".formatted(zone);
    await(() -> get(node, path).has("ready"));
    return get(node, path).get("ready").asInt();
  }

  JsonNode get(int number, String path) throws Exception {
    return send(operator().request(Address.parse(address(number)), path));
  }

  JsonNode post(int number, String path, String body) throws Exception {
    return send(
        operator()
            .request(Address.parse(address(number)), path)
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  int statusOf(int number, String path, String token) throws Exception {
    return getWith(token, number, path).statusCode();
  }

  /** Uses the operator's token if that one is empty. */
  HttpResponse<String> getWith(String token, int number, String path) throws Exception {
    Credentials bearer =
        token.isEmpty() ? operator() : Credentials.of(files().resolve("ca.pem"), token);
    try (HttpClient http = bearer.httpClient()) {
      HttpRequest request = bearer.request(Address.parse(address(number)), path).build();
      return http.send(request, HttpResponse.BodyHandlers.ofString());
    }
  }

  HttpResponse<String> postWith(String token, int number, String path, String body)
      throws Exception {
    Credentials bearer = Credentials.of(files().resolve("ca.pem"), token);
    try (HttpClient http = bearer.httpClient()) {
      HttpRequest request =
          bearer
              .request(Address.parse(address(number)), path)
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      return http.send(request, HttpResponse.BodyHandlers.ofString());
    }
  }

  Credentials operator() throws IOException {
    return Credentials.ofOperator(files());
  }

  String address(int number) {
    return subnet + number + ":17400";
  }

  /** Returns the directory that {@code viewq init} wrote, which the operator keeps. */
  Path files() {
    return root.resolve("files");
  }

  Path home(int number) {
    return root.resolve("host" + number);
  }

  Path data(int number) {
    return home(number).resolve("data");
  }

  static Outcome succeed(Outcome outcome) {
    assertThat(outcome.exitCode()).as("%s", outcome).isZero();
    return outcome;
  }

  /** The test's own time limit ends it. */
  static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  @Override
  public void close() throws IOException {
    nodes.values().forEach(Node::close);
    nodes.clear();
    for (Owner owner : owners) {
      MappedWitness.delete(owner);
    }
    assertThat(failures.unexpected).isEmpty();
  }

  private JsonNode send(HttpRequest.Builder request) throws Exception {
    try (HttpClient http = operator().httpClient()) {
      return Json.MAPPER.readTree(
          http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
    }
  }

  private static Owner ownerOf(NodeConfig node) {
    return new Owner(node.cluster().name(), node.self());
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path).toString()), COPY_ATTRIBUTES);
      }
    }
  }
}
