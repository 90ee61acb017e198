package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.Credentials;
import io.viewq.cli.CommandTest.Outcome;
import io.viewq.client.AccessException;
import io.viewq.client.Call;
import io.viewq.client.NoAnswerException;
import io.viewq.client.Operation;
import io.viewq.client.OperationId;
import io.viewq.client.Session;
import io.viewq.client.ViewqClient;
import io.viewq.client.ViewqException;
import io.viewq.client.Zone;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.MemoryPlan;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.config.NodeFile;
import io.viewq.cluster.config.Sizing;
import io.viewq.cluster.security.Role;
import io.viewq.cluster.security.TokenGrant;
import io.viewq.cluster.security.TokenIssuer;
import io.viewq.group.NodeId;
import io.viewq.node.Node;
import io.viewq.node.NodePlaces;
import io.viewq.protocol.Framing;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Update;
import io.viewq.storage.identity.MappedWitness;
import io.viewq.storage.identity.Owner;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five secure nodes in one process. The only group is on n1, n2 and n3, so the others relay. */
@Timeout(120)
class SecureClusterTest {
  private static final List<Throwable> FAILURES = new CopyOnWriteArrayList<>();
  private static final Map<Integer, Node> NODES = new TreeMap<>();

  @TempDir private static Path scratch;
  private static Path directory;
  private static ClusterConfig cluster;

  private final List<ViewqClient> clients = new ArrayList<>();

  @BeforeAll
  static void start() throws Exception {
    SecureRandom random = new SecureRandom();
    String subnet = "127.%d.%d.".formatted(1 + random.nextInt(250), random.nextInt(250));
    List<String> nodes = IntStream.rangeClosed(1, 5).mapToObj(n -> subnet + n + ":17400").toList();
    directory = scratch.resolve("cluster");
    run(
        "init",
        directory.toString(),
        "--secure",
        "--groups=1",
        "--replicas=3",
        "--nodes",
        String.join(",", nodes));
    cluster = NodeFile.read(directory.resolve("n1")).cluster();
    for (int number = 1; number <= 5; number++) {
      startNode(number);
    }
    awaitReady();
  }

  @AfterAll
  static void noNodeFailed() throws IOException {
    NODES.values().forEach(Node::close);
    for (int number : NODES.keySet()) {
      MappedWitness.delete(new Owner(cluster.name(), new NodeId(number)));
    }
    assertThat(FAILURES).isEmpty();
  }

  @AfterEach
  void closeClients() {
    clients.forEach(ViewqClient::close);
  }

  @ParameterizedTest
  @CsvSource({
    "device, open resolve claim complete requeue extend queues",
    "producer, open resolve enqueue cancel update queues worker",
    "supervisor, open resolve claim complete requeue extend enqueue cancel update release configure queues worker",
    "admin, open resolve claim complete requeue extend enqueue cancel update release configure queues worker impersonate",
    "read-only, queues worker"
  })
  void eachRoleMayDoItsOwnJobOnly(String role, String expected) throws IOException {
    ViewqClient client = client(token(role, "w", "--zones=roles-"));
    Zone zone = client.zone("roles-" + role);
    ClaimedTask task = ClaimedTask.newBuilder().setId("a").setToken(1).build();
    Supplier<Session> session = () -> zone.openSession("w").run();
    Map<String, Supplier<Call<?>>> calls = new TreeMap<>();
    calls.put("open", zone::openSession);
    calls.put("impersonate", () -> zone.openSession("other"));
    calls.put("resolve", () -> zone.resolve(OperationId.parse("s:1")));
    calls.put("claim", () -> session.get().claim("q"));
    calls.put("complete", () -> session.get().complete(task));
    calls.put("requeue", () -> session.get().requeue(task, Duration.ZERO));
    calls.put("extend", () -> session.get().extend(task));
    calls.put("enqueue", () -> session.get().enqueue("q", "1"));
    calls.put("cancel", () -> session.get().cancel("a"));
    calls.put(
        "update",
        () -> session.get().update(Update.newBuilder().setTask("a").setPriority(1).build()));
    calls.put("release", () -> session.get().release("a"));
    calls.put(
        "configure", () -> session.get().configure(Configure.newBuilder().setQueue("q").build()));
    calls.put("queues", zone::queues);
    calls.put("worker", () -> zone.heldBy("other"));
    calls.put("elsewhere", () -> client.zone("rolesx").queues());

    assertThat(calls.keySet().stream().filter(name -> isAllowed(calls.get(name))))
        .containsExactlyInAnyOrder(expected.split(" ", -1));
  }

  @Test
  void anOperationIsShownToItsWorkerAndToAllButOtherDevices() throws IOException {
    Session robot = client(token("device", "robot-1")).zone("asked").openSession().run();
    Operation<?> claim = robot.claim("q");
    claim.run();

    for (String role : List.of("device", "producer", "supervisor", "read-only")) {
      Zone zone = client(token(role, "other")).zone("asked");
      assertThat(isAllowed(() -> zone.operation(claim.id())))
          .as(role)
          .isEqualTo(!role.equals("device"));
    }
    Zone own = client(token("device", "robot-1")).zone("asked");
    assertThat(own.operation(claim.id()).run().getOriginal().hasClaims()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void aDeviceCannotActAsAnother(int node) throws Exception {
    String zone = "bay-" + node;
    client(token("producer", "wms")).zone(zone).openSession().run().enqueue("q", "1").run();
    Session victim = client(token("device", "robot-1")).zone(zone).openSession("robot-1").run();
    ClaimedTask task = victim.claim("q").run().getFirst();
    String token = token("device", "robot-10");
    String own = client(token).zone(zone).openSession("robot-10").run().id();
    String claim = "{\"queues\":[\"q\"]}";
    String holding = "{\"task\":\"%s\",\"token\":%d}".formatted(task.getId(), task.getToken());
    Credentials other = credentials(token);

    try (HttpClient http = other.httpClient()) {
      Poster post = new Poster(http, other, node, zone);
      assertThat(
              List.of(
                  post.status("sessions", "k", "{\"worker\":\"robot-1\"}"),
                  post.status("claim", victim.id() + ":1", claim),
                  post.status("claim", victim.id() + ":2", claim),
                  post.status(
                      "claim", victim.id() + ":2", "{\"queues\":[\"q\"],\"wait_ms\":60000}"),
                  post.status("resolve", victim.id() + ":1", "{}"),
                  post.status("resolve", victim.id() + ":2", "{}"),
                  post.status("complete", own + ":1", holding),
                  post.status("requeue", own + ":1", holding),
                  post.status("extend", own + ":1", holding)))
          .containsOnly(403);
      assertThat(post.status("claim", own + ":1", claim))
          .as("an ID that was only refused")
          .isEqualTo(200);

      // One copy only: the Java client hedges a late answer, and may then get a replay.
      Poster asVictim = new Poster(http, credentials(token("device", "robot-1")), node, zone);
      HttpResponse<String> completed = asVictim.send("complete", victim.id() + ":2", holding);
      assertThat(completed.statusCode()).isEqualTo(200);
      assertThat(completed.body()).doesNotContain("\"replayed\":true");
      assertThat(asVictim.send("complete", victim.id() + ":2", holding).body())
          .contains("\"replayed\":true");
      assertThat(post.status("complete", own + ":2", holding)).as("a stale token").isEqualTo(409);
    }
  }

  @Test
  void largeOperationsSurviveAFailover() throws Exception {
    ViewqClient client = client(token("supervisor", "boss"));
    Session session = client.zone("failover").openSession().run();
    String payload = '"' + "x".repeat(200_000) + '"';
    int sequencer = session.enqueue("q", payload).wholeReply().run().getSequencer();
    List<CompletableFuture<EnqueuedTask>> sent =
        Stream.generate(() -> session.enqueue("q", payload).start()).limit(39).toList();

    NODES.get(sequencer).close();

    assertThat(sent).allMatch(enqueued -> enqueued.join().getCreated());
    startNode(sequencer);
    awaitReady();
    assertThat(session.zone().queue("q").run().getReady()).isEqualTo(40);
    assertThat(
            session
                .claim(Duration.ZERO, Claim.newBuilder().addQueues("q").setMax(10).build())
                .run())
        .hasSize(10)
        .allMatch(task -> task.getPayload().toStringUtf8().equals(payload));
  }

  @Test
  void aClientThatCannotGetInFailsWithoutADeadline() throws IOException {
    Path other = scratch.resolve("other");
    run("init", other.toString(), "--secure", "--nodes=127.0.0.1:7400");
    String token = token("admin", "a");

    assertDenied(Credentials.of(other.resolve("ca.pem"), token), "TLS failed");
    assertDenied(credentials(Files.readString(other.resolve("admin.token"))), "not this cluster's");
    assertDenied(credentials(token("admin", "a", "--expires=0s")), "expired");
    assertDenied(credentials(""), "needs a bearer token");
    assertDenied(Credentials.NONE, "needs TLS");
  }

  @Test
  void aNodeMustHaveTheNameByWhichItWasDialled() throws IOException {
    try (ServerSocket proxy = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"))) {
      Thread.startVirtualThread(new FutureTask<>(() -> passOn(proxy, cluster.nodes().getFirst())));
      String alias = "127.0.0.1:" + (proxy.getLocalPort() - Framing.PORT_OFFSET);
      clients.add(credentials(token("admin", "a")).javaClient(List.of(alias)).build());
      CompletableFuture<ClusterMap> answer = clients.getLast().describeCluster().start();

      assertThatThrownBy(() -> answer.get(1, TimeUnit.MINUTES))
          .cause()
          .isInstanceOf(AccessException.class)
          .hasMessageContaining("No subject alternative names matching IP address 127.0.0.1");
    }
  }

  @Test
  void anExpiredTokenStopsWorkingOnOpenConnectionsUnlessItIsReplaced() throws Exception {
    TokenIssuer issuer = TokenIssuer.of(directory);
    Instant expiry = Instant.now().plusSeconds(4);
    String first = issuer.issue(TokenGrant.of(Role.PRODUCER, "wms").until(expiry));
    String second = issuer.issue(TokenGrant.of(Role.PRODUCER, "wms"));
    AtomicReference<String> token = new AtomicReference<>(first);
    try (ViewqClient client = credentials("").javaClient(addresses()).token(token::get).build()) {
      Session session = client.zone("renewal").openSession().run();
      Session stale = client(first).zone("renewal").openSession().run();
      token.set(second);
      Thread.sleep(Duration.between(Instant.now(), expiry));

      assertThat(session.enqueue("q", "1").run().getCreated()).isTrue();
      assertThatThrownBy(stale.enqueue("q", "2")::run)
          .isInstanceOf(AccessException.class)
          .hasMessageContaining("expired");
      assertThat(session.zone().queue("q").run().getReady()).isEqualTo(1);
    }
  }

  @Test
  void aTokenSupplierMayFailJustAsItsFormerTokenExpires() throws Exception {
    TokenIssuer issuer = TokenIssuer.of(directory);
    Instant expiry = Instant.now().plusSeconds(4);
    String first = issuer.issue(TokenGrant.of(Role.PRODUCER, "wms").until(expiry));
    String second = issuer.issue(TokenGrant.of(Role.PRODUCER, "wms"));
    AtomicReference<String> token = new AtomicReference<>(first);
    try (ViewqClient client = credentials("").javaClient(addresses()).token(token::get).build()) {
      Session session = client.zone("late-renewal").openSession().run();
      token.set("");
      Thread.sleep(Duration.between(Instant.now(), expiry));

      assertThatThrownBy(session.zone().queues().deadline(Duration.ofSeconds(3))::run)
          .isInstanceOf(NoAnswerException.class)
          .hasMessageContaining("token supplier failed");
      var enqueued = session.enqueue("q", "1").start();
      token.set(second);

      assertThat(enqueued.get().getCreated()).isTrue();
    }
  }

  @Test
  void theCommandsUseTheClientFileOrAnyOtherToken() {
    String admin = "--cluster=" + directory;
    Path file = scratch.resolve("robot.token");
    token("device", "robot-1", "--out=" + file);
    String robot = "--token-file=" + file;

    assertThat(run("enqueue", "cli", "q", "7", admin).exitCode()).isZero();
    assertThat(run("status", admin).exitCode()).isZero();
    assertThat(
            run(
                    "claim",
                    "cli",
                    "q",
                    "--nodes=" + addresses().getLast(),
                    "--ca=" + directory.resolve("ca.pem"),
                    robot)
                .exitCode())
        .isZero();
    for (Outcome denied :
        List.of(
            run("release", "cli", "a", admin, robot),
            run("status", admin, robot),
            run("queues", "cli", "--nodes=" + addresses().getLast()))) {
      assertThat(denied.exitCode()).as("%s", denied).isEqualTo(ExitCode.DENIED.number());
    }
  }

  /** A command may ask any of them first. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aNodeWithAnotherSigningKeyIsShownAsRefusingAndNeverReliedOn(int number) throws Exception {
    String node = "n" + number;
    String site = "--cluster=" + directory;
    Path other = scratch.resolve("other-" + node);
    run("init", other.toString(), "--secure", "--groups=1", "--nodes=127.0.0.1:17400");
    Path key = directory.resolve(node).resolve("token.pub");
    String good = Files.readString(key);
    try {
      Files.writeString(key, Files.readString(other.resolve("n1/token.pub")));
      restart(number);

      Outcome status = run("status", site);
      assertThat(status.exitCode()).as("%s", status).isZero();
      assertThat(status.out()).contains(node + ": refuses the token", "0 more failures");
      assertThat(run("can-stop", node, site).exitCode()).isZero();
      assertThat(run("can-stop", "n" + (number % 3 + 1), site).exitCode())
          .isEqualTo(ExitCode.REFUSED.number());
      assertThat(run("recover", site).exitCode()).isEqualTo(ExitCode.DENIED.number());
    } finally {
      Files.writeString(key, good);
      restart(number);
    }
    String foreign = "--token-file=" + other.resolve("admin.token");
    assertThat(run("status", site, foreign).exitCode()).isEqualTo(ExitCode.DENIED.number());
    assertThat(run("can-stop", node, site, foreign).exitCode()).isEqualTo(ExitCode.DENIED.number());
  }

  private static void restart(int number) throws Exception {
    NODES.remove(number).close();
    startNode(number);
    awaitReady();
  }

  private record Poster(HttpClient http, Credentials sender, int node, String zone) {
    int status(String verb, String key, String body) throws Exception {
      return send(verb, key, body).statusCode();
    }

    HttpResponse<String> send(String verb, String key, String body) throws Exception {
      return http.send(
          sender
              .request(cluster.addressOf(new NodeId(node)), "/v1/zones/" + zone + "/" + verb)
              .header("Idempotency-Key", key)
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  /** Takes every connection until it is closed, since a client tries a lone address again. */
  private static Void passOn(ServerSocket proxy, Address node) throws IOException {
    while (true) {
      Socket fromClient = proxy.accept();
      Socket toNode = new Socket(node.host(), node.nativePort());
      forward(fromClient, toNode);
      forward(toNode, fromClient);
    }
  }

  private static void forward(Socket from, Socket to) {
    Thread.startVirtualThread(
        new FutureTask<>(
            () -> {
              try (to) {
                return from.getInputStream().transferTo(to.getOutputStream());
              }
            }));
  }

  private static boolean isAllowed(Supplier<Call<?>> call) {
    try {
      call.get().run();
      return true;
    } catch (ViewqException e) {
      return !(e instanceof AccessException && e.code() == ErrorCode.FORBIDDEN);
    }
  }

  private static void assertDenied(Credentials credentials, String cause) {
    try (ViewqClient client = credentials.javaClient(addresses()).build()) {
      assertThatThrownBy(client.zone("z").openSession()::run)
          .isInstanceOf(AccessException.class)
          .hasMessageContaining(cause);
    }
  }

  private static String token(String role, String name, String... options) {
    Stream<String> command =
        Stream.of("token", directory.toString(), "--role", role, "--name", name);
    return run(Stream.concat(command, Stream.of(options)).toArray(String[]::new)).out();
  }

  private ViewqClient client(String token) throws IOException {
    clients.add(credentials(token).javaClient(addresses()).build());
    return clients.getLast();
  }

  private static Credentials credentials(String token) throws IOException {
    return Credentials.of(directory.resolve("ca.pem"), token);
  }

  private static List<String> addresses() {
    return cluster.nodes().stream().map(Address::toString).toList();
  }

  private static void startNode(int number) throws IOException {
    Path home = directory.resolve("n" + number);
    NodeConfig config = NodeFile.read(home);
    NODES.put(
        number,
        Node.start(
            config,
            new NodePlaces(home, home, home.resolve("data")),
            new Sizing(1, 1, 1, new MemoryPlan(32 << 20)),
            FAILURES::add));
  }

  private static void awaitReady() throws InterruptedException {
    while (!NODES.values().stream().allMatch(node -> node.backend().isReady())) {
      Thread.sleep(10);
    }
  }
}
