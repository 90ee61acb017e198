package io.viewq.admin.nodes;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.viewq.admin.CommandException;
import io.viewq.admin.ExitCode;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.OwnDelay;
import io.viewq.admin.connect.Reached;
import io.viewq.admin.connect.WholeAnswer;
import io.viewq.admin.text.Json;
import io.viewq.api.backend.LeftOutEvents;
import io.viewq.api.backend.LogEnds;
import io.viewq.api.backend.NodeVersion;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.ForgottenPage;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.NodeId;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.NodeAddress;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Asks a cluster's nodes, over HTTP, what each of them knows by itself. */
public final class Nodes implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final String MAP = "/v1/cluster/map";

  /** The node may first have to ask the directory, and other nodes. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(5);

  /** The node writes all its unfinished tasks first. */
  private static final Duration DISCARD_TIMEOUT = Duration.ofHours(1);

  /** A thousand handshakes at once would take this process so long that nodes seemed silent. */
  private static final int AT_ONCE = 32;

  /** A node that takes longer is waited for, but no longer holds up the others. */
  private static final int TURN_MILLIS = 500;

  /** A node of an earlier release gives only the first two. */
  private record NodePage(
      String node,
      List<NodeReport.Replica> groups,
      @Nullable List<String> suspected,
      @Nullable String arrivalObstacle,
      @Nullable NodeVersion program) {
    NodeReport.Notes notes() {
      return new NodeReport.Notes(
          requireNonNullElse(suspected, List.of()),
          requireNonNullElse(arrivalObstacle, ""),
          program);
    }
  }

  private record SetAsidePage(
      String node, List<Copy> groups, List<String> taskFiles, @Nullable List<Integer> underWay) {
    record Copy(int group, long timeMs, String logEnd) {}
  }

  private record DiscardPage(List<String> taskFiles) {}

  private record VitalsPage(String node, Overview.Vitals vitals) {}

  /** The answer of a node that may be able to give the page a little later. */
  static final class NotReady extends IllegalStateException {
    private static final long serialVersionUID = 1;

    NotReady(String message) {
      super(message);
    }
  }

  /** A node's answer that it has no such page, as one of an earlier release may give. */
  private static final class NoSuchPage extends IllegalStateException {
    private static final long serialVersionUID = 1;

    NoSuchPage() {
      super("HTTP status 404");
    }
  }

  private record RecoverBody(List<RecoverBody.Group> groups, boolean startEmpty) {
    record Group(
        int group, String logEnd, @JsonInclude(JsonInclude.Include.NON_EMPTY) String setAsideAt) {}
  }

  /**
   * A node's answer to an order to recover.
   *
   * @param groups those that it is recovering
   * @param refusals absent from a node of an earlier release
   */
  record RecoverPage(List<Integer> groups, @Nullable List<Refusal> refusals) {
    record Refusal(int group, String reason) {}
  }

  private final Reached reached;
  private final ClusterMap map;
  private final Credentials credentials;
  private final HttpClient http;
  private final Semaphore turns = new Semaphore(AT_ONCE);
  private final OwnDelay ownDelay = new OwnDelay();

  private Nodes(Reached reached) {
    this.reached = reached;
    this.credentials = reached.credentials();
    this.http = credentials.httpClient();
    this.map = reached.map();
  }

  public static Nodes of(Reached reached) {
    return new Nodes(reached);
  }

  public ClusterMap map() {
    return map;
  }

  /** Asks all nodes about their replicas. */
  Health survey() {
    List<NodeReport> reports = await(askAll());
    return Health.of(map, reports, await(askDirectory(wholeMap(), reports)));
  }

  /**
   * Like {@link #survey}, but a node that refuses the token is reported so, if the others show that
   * every group serves. Otherwise nothing can be said, and its refusal is thrown. This is not for a
   * recovery, which would go on without the logs of a node that runs.
   */
  public Health surveyPastRefusals() {
    List<CompletableFuture<NodeReport>> asked = askAll();
    List<NodeReport> reports = new ArrayList<>();
    for (NodeAddress node : map.getNodesList()) {
      // Only a refusal makes a report fail.
      NodeReport refusing = new NodeReport(node, NodeReport.REFUSES, List.of());
      reports.add(asked.get(reports.size()).exceptionally(_ -> refusing).join());
    }
    Health health = Health.of(map, reports, await(askDirectory(wholeMap(), reports)));
    if (!health.waiting().isEmpty() || !health.directory().serves()) {
      var _ = await(asked);
    }
    return health;
  }

  /** Like {@link #survey}, with what a recovery would go on from. */
  public RecoveryPlan planRecovery() {
    List<NodeReport> reports = await(askAll());
    Topology whole = MapPage.read(mapPage()).map();
    RecoveryPlan plan = RecoveryPlan.of(map, whole, reports, await(askDirectory(whole, reports)));
    return plan.lostChildren().isEmpty() ? plan : withSetAside(plan, reports);
  }

  /** Gives each lost child the latest copy that any node has set aside, or has it wait for one. */
  private RecoveryPlan withSetAside(RecoveryPlan plan, List<NodeReport> reports) {
    List<NodeReport> running = reports.stream().filter(NodeReport::answered).toList();
    List<CompletableFuture<SetAsidePage>> asked =
        running.stream().map(node -> backupsAt(node, plan.lostChildren())).toList();
    Map<Integer, Long> latestMillis = new HashMap<>();
    Map<Integer, RecoveryPlan.Source> found = new HashMap<>();
    Set<Integer> underWay = new HashSet<>();
    for (int i = 0; i < running.size(); i++) {
      SetAsidePage page = asked.get(i).join();
      underWay.addAll(requireNonNullElse(page.underWay(), List.of()));
      for (SetAsidePage.Copy copy : page.groups()) {
        if (latestMillis.merge(copy.group(), copy.timeMs(), Math::max) == copy.timeMs()) {
          found.put(
              copy.group(), new RecoveryPlan.Source(running.get(i), LogEnds.parse(copy.logEnd())));
        }
      }
    }
    return plan.withSetAside(found).awaitingCopiesOf(underWay);
  }

  /** A running node that fails to list its copies may have any of those sought. */
  private CompletableFuture<SetAsidePage> backupsAt(NodeReport node, List<Integer> sought) {
    return fetch(request(node.address(), "/v1/node/set-aside"), SetAsidePage.class)
        .exceptionally(
            failure ->
                new SetAsidePage(
                    node.name(),
                    List.of(),
                    List.of(),
                    failure.getCause() instanceof NoSuchPage ? List.of() : sought));
  }

  private List<CompletableFuture<NodeReport>> askAll() {
    return map.getNodesList().stream()
        .map(node -> report(node, fetch(request(node, "/v1/node"), NodePage.class)))
        .toList();
  }

  /** The clients' map leaves out the directory, and where groups are going. */
  private Topology wholeMap() {
    return MapPage.readKnownPart(mapPage()).map();
  }

  /** The node that the command reached may have stopped since, or been removed by that command. */
  private JsonNode mapPage() {
    try {
      return askContact(MAP, JsonNode.class, TIMEOUT);
    } catch (CommandException e) {
      List<Address> others =
          map.getNodesList().stream()
              .filter(node -> node.getNumber() != map.getNode())
              .map(Nodes::addressOf)
              .toList();
      if (e.exitCode() != ExitCode.UNAVAILABLE
          || reached.tunnel().isPresent()
          || others.isEmpty()) {
        throw e;
      }
      // A site's nodes have consecutive numbers, and leave together.
      int stride = Math.ceilDiv(others.size(), AT_ONCE);
      List<Address> spread =
          IntStream.iterate(0, it -> it < others.size(), it -> it + stride)
              .mapToObj(others::get)
              .toList();
      return Collections.max(
          askAt(spread, MAP, JsonNode.class, TIMEOUT),
          comparingLong(page -> page.path("map").path("version").asLong()));
    }
  }

  private List<CompletableFuture<NodeReport>> askDirectory(
      Topology whole, List<NodeReport> reports) {
    List<NodeId> roster = whole.replicasOf(map.getGroupsCount());
    return reports.stream()
        .filter(node -> roster.contains(new NodeId(node.address().getNumber())))
        .map(this::askDirectoryAt)
        .toList();
  }

  /** That page does not name its node, so it is asked only where the right one has answered. */
  private CompletableFuture<NodeReport> askDirectoryAt(NodeReport node) {
    if (!node.answered()) {
      return CompletableFuture.completedFuture(node);
    }
    return fetch(request(node.address(), "/v1/node/directory"), NodeReport.Replica.class)
        .thenApply(replica -> new NodeReport(node.address(), "", List.of(replica), node.notes()))
        .exceptionally(failure -> unanswered(node.address(), failure));
  }

  /** Has those nodes try their disks. */
  public Checkups checkUp(List<String> names) {
    Map<String, CompletableFuture<Checkups.Page>> asked = new TreeMap<>();
    for (NodeAddress node : map.getNodesList()) {
      String name = "n" + node.getNumber();
      if (names.contains(name)) {
        asked.put(
            name,
            fetch(request(node, "/v1/node/checkup"), Checkups.Page.class)
                .exceptionallyCompose(failure -> checkUpByVitals(node, failure))
                .exceptionally(failure -> new Checkups.Page(describe(failure))));
      }
    }
    Map<String, Checkups.Page> pages = new TreeMap<>();
    asked.forEach((name, page) -> pages.put(name, page.join()));
    return new Checkups(pages);
  }

  /** Nodes before 0.2.0 cannot try their disks, and must still be stopped for their upgrade. */
  private CompletableFuture<Checkups.Page> checkUpByVitals(NodeAddress node, Throwable failure) {
    return failure.getCause() instanceof NoSuchPage
        ? fetch(request(node, "/v1/node/report"), VitalsPage.class)
            .thenApply(page -> Checkups.Page.of(page.vitals()))
        : CompletableFuture.failedFuture(failure);
  }

  /** Returns those of the named nodes that say that their disks are low. */
  public Set<String> withLowDisks(List<String> names) {
    return askEach(names::contains, "/v1/node/report", VitalsPage.class).stream()
        .filter(page -> page.vitals().diskLow())
        .map(VitalsPage::node)
        .collect(toSet());
  }

  /** Returns the files of tasks that the named nodes have set aside, and who has each. */
  public Map<String, List<String>> taskFilesAt(List<String> names) {
    List<SetAsidePage> pages = askEach(names::contains, "/v1/node/set-aside", SetAsidePage.class);
    Map<String, List<String>> holders = new TreeMap<>();
    for (SetAsidePage page : pages) {
      page.taskFiles()
          .forEach(file -> holders.computeIfAbsent(file, _ -> new ArrayList<>()).add(page.node()));
    }
    return holders;
  }

  /** Returns the start of one of the {@link #taskFilesAt} a node, if the node gives it. */
  public Optional<LeftOutEvents> leftOutEventsAt(String name, String file) {
    record Question(String file) {}
    record Page(List<String> lines, boolean whole) {}
    NodeId node = new NodeId(Integer.parseInt(name.substring(1)));
    return post(node, "/v1/node/left-out", new Question(file), Page.class, TIMEOUT)
        .handle((page, _) -> Optional.ofNullable(page))
        .join()
        .map(page -> new LeftOutEvents(page.lines(), page.whole()));
  }

  /** Returns the pages that are given, in that order. Release 0.4.0 has none. */
  public Map<Address, ForgottenPage> forgottenAt(List<Address> addresses) {
    Map<Address, CompletableFuture<JsonNode>> asked = new LinkedHashMap<>();
    for (Address address : addresses) {
      asked.put(
          address,
          fetch(
              credentials.request(address, "/v1/node/forgotten").timeout(TIMEOUT), JsonNode.class));
    }
    Map<Address, ForgottenPage> pages = new LinkedHashMap<>();
    asked.forEach(
        (address, answer) ->
            answer
                .handle((page, _) -> Optional.ofNullable(page))
                .join()
                .ifPresent(
                    it ->
                        pages.put(
                            address, TopologyJson.MAPPER.treeToValue(it, ForgottenPage.class))));
    return pages;
  }

  /** Has a node give up what the directory has forgotten, and returns its files of tasks. */
  public List<String> discardAt(Address address) {
    HttpRequest.Builder post =
        credentials
            .request(address, "/v1/node/forgotten/discard")
            .header("Content-Type", "application/json")
            .timeout(DISCARD_TIMEOUT)
            .POST(BodyPublishers.ofString("{}"));
    try {
      return fetch(post, DiscardPage.class).join().taskFiles();
    } catch (CompletionException e) {
      rethrowDenial(e);
      throw new CommandException(
          ExitCode.OUTCOME_UNKNOWN,
          "%s did not say that it has discarded its data (%s). See its log, and 'viewq status'"
              .formatted(address, describe(e)));
    }
  }

  /** Asks all nodes for a page, and returns those that are given. */
  <T> List<T> askEach(String path, Class<T> page) {
    return askEach(_ -> true, path, page);
  }

  private <T> List<T> askEach(Predicate<String> names, String path, Class<T> page) {
    List<CompletableFuture<T>> asked =
        map.getNodesList().stream()
            .filter(node -> names.test("n" + node.getNumber()))
            .map(node -> fetch(request(node, path), page))
            .toList();
    return asked.stream()
        .flatMap(it -> it.handle((found, _) -> Stream.ofNullable(found)).join())
        .toList();
  }

  /** Returns the version of the map at each of those nodes that answers. It needs no good token. */
  Map<NodeAddress, Long> mapVersionsAt(List<NodeAddress> nodes) {
    Map<NodeAddress, CompletableFuture<Optional<Long>>> asked = new HashMap<>();
    for (NodeAddress node : nodes) {
      asked.put(
          node,
          sendInTurn(request(node, "/live").build())
              .thenApply(this::mapVersionIn)
              .exceptionally(_ -> Optional.empty()));
    }
    Map<NodeAddress, Long> versions = new HashMap<>();
    asked.forEach((node, answer) -> answer.join().ifPresent(it -> versions.put(node, it)));
    return versions;
  }

  /**
   * Returns, for each node that answers, the latest date that a token may have by its clock and the
   * tokens that it has seen. A node of 0.4.0 does not say.
   */
  public Map<NodeAddress, Optional<Instant>> latestIssues() {
    record WhoAmI(@Nullable Long latestIssueMs) {}
    Map<NodeAddress, CompletableFuture<Optional<WhoAmI>>> asked = new HashMap<>();
    for (NodeAddress node : map.getNodesList()) {
      asked.put(
          node,
          sendInTurn(request(node, "/v1/whoami").build())
              .thenApply(
                  answer ->
                      Optional.of(answer)
                          .filter(it -> it.statusCode() == 200)
                          .map(it -> Json.MAPPER.readValue(it.body(), WhoAmI.class)))
              .exceptionally(_ -> Optional.empty()));
    }
    Map<NodeAddress, Optional<Instant>> dates = new HashMap<>();
    asked.forEach(
        (node, answer) ->
            answer
                .join()
                .ifPresent(
                    it ->
                        dates.put(
                            node,
                            Optional.ofNullable(it.latestIssueMs()).map(Instant::ofEpochMilli))));
    return dates;
  }

  /**
   * Whether the nodes refuse every request, though groups serve. Secure ones do so while the
   * directory waits, if none has a map that it made: only such a map lists the revoked tokens.
   */
  public boolean refuseForLackOfAMap(Health health) {
    if (health.directory().serves() || health.groups().stream().noneMatch(Health.Group::serves)) {
      return false;
    }
    List<String> running = health.running();
    List<CompletableFuture<Boolean>> asked =
        map.getNodesList().stream()
            .filter(node -> running.contains("n" + node.getNumber()))
            .map(node -> sendInTurn(request(node, "/serving").build()))
            .map(answer -> answer.thenApply(this::refusesWithoutMap).exceptionally(_ -> false))
            .toList();
    return asked.stream().allMatch(CompletableFuture::join);
  }

  private boolean refusesWithoutMap(HttpResponse<?> response) {
    return response.statusCode() == 503
        && mapVersionIn(response).filter(version -> !Topology.isPublished(version)).isPresent();
  }

  private Optional<Long> mapVersionIn(HttpResponse<?> response) {
    String prefix = map.getClusterId() + ":";
    return response
        .headers()
        .firstValue("Viewq-Map")
        .filter(stamp -> stamp.startsWith(prefix))
        .map(stamp -> Long.valueOf(stamp.substring(prefix.length())));
  }

  /** Like {@link #askContact}, but returns nothing if the node's release lacks the page. */
  <T> Optional<T> askContactIfKnown(String path, Class<T> page, Duration timeout) {
    try {
      return Optional.of(
          fetch(credentials.request(reached.contact(), path).timeout(timeout), page).join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof NoSuchPage) {
        return Optional.empty();
      }
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "%s did not answer %s (%s)".formatted(reached.contact(), path, describe(e)));
    }
  }

  /** Asks the node that the command has reached for a page that any node can give. */
  <T> T askContact(String path, Class<T> page, Duration timeout) {
    return askAt(List.of(reached.contact()), path, page, timeout).getFirst();
  }

  /**
   * Asks those nodes at once for a page, and returns the answers, of which there is at least one. A
   * tunnel may lead to one of them, so it is asked too.
   */
  public <T> List<T> ask(List<Integer> numbers, String path, Class<T> page, Duration timeout) {
    Stream<Address> own =
        map.getNodesList().stream()
            .filter(node -> numbers.contains(node.getNumber()))
            .map(Nodes::addressOf);
    return askAt(Stream.concat(own, reached.tunnel().stream()).toList(), path, page, timeout);
  }

  private <T> List<T> askAt(List<Address> nodes, String path, Class<T> page, Duration timeout) {
    List<CompletableFuture<T>> asked =
        nodes.stream()
            .map(node -> fetch(credentials.request(node, path).timeout(timeout), page))
            .toList();
    List<T> answers = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      try {
        answers.add(asked.get(i).join());
      } catch (CompletionException e) {
        rethrowDenial(e);
        problems.add(nodes.get(i) + ": " + describe(e));
      }
    }
    if (answers.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          "no node answered %s (%s)".formatted(path, String.join("; ", problems)));
    }
    return answers;
  }

  /** Vouches at a node for those groups, each from no older log than the plan has shown. */
  CompletableFuture<RecoverPage> recover(
      NodeAddress node, List<RecoveryPlan.Step> steps, RecoveryPlan plan) {
    List<RecoverBody.Group> groups = new ArrayList<>();
    for (RecoveryPlan.Step step : steps) {
      String holder = plan.goesOnFromSetAside(step) ? step.newest().node().name() : "";
      groups.add(new RecoverBody.Group(step.group(), LogEnds.format(step.newest().end()), holder));
    }
    boolean mayStartEmpty = !plan.withoutData().isEmpty();
    String body = Json.MAPPER.writeValueAsString(new RecoverBody(groups, mayStartEmpty));
    HttpRequest.Builder post =
        request(node, "/v1/node/recover")
            .header("Content-Type", "application/json")
            .timeout(RECOVERY_TIMEOUT)
            .POST(BodyPublishers.ofString(body));
    return fetch(post, RecoverPage.class);
  }

  /** Asks one node for a page. It fails with {@link NotReady} if the node says so. */
  <T> CompletableFuture<T> post(
      NodeId node, String path, Record body, Class<T> page, Duration timeout) {
    return map.getNodesList().stream()
        .filter(it -> it.getNumber() == node.number())
        .findFirst()
        .map(
            it ->
                request(it, path)
                    .header("Content-Type", "application/json")
                    .timeout(timeout)
                    .POST(BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body))))
        .map(
            post ->
                send(post.build())
                    .thenApply(Nodes::unlessNotReady)
                    .thenApply(it -> pageIn(it, page)))
        .orElseGet(() -> CompletableFuture.failedFuture(new IllegalStateException("removed")));
  }

  private static HttpResponse<byte[]> unlessNotReady(HttpResponse<byte[]> response) {
    if (response.statusCode() == 503) {
      throw new NotReady(messageIn(response));
    }
    return response;
  }

  /** Says in a few words why a node gave no answer. */
  static String describe(Throwable failure) {
    return switch (failure) {
      case CompletionException e when e.getCause() != null -> describe(e.getCause());
      case HttpTimeoutException _ -> "silent";
      case ConnectException _ -> "unreachable";
      default -> String.valueOf(failure.getMessage());
    };
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private static CompletableFuture<NodeReport> report(
      NodeAddress node, CompletableFuture<NodePage> asked) {
    return asked
        // A node that replaces another may have its address, and must not count twice.
        .thenApply(
            page ->
                page.node().equals("n" + node.getNumber())
                    ? new NodeReport(node, "", page.groups(), page.notes())
                    : new NodeReport(node, page.node() + " answers instead", List.of()))
        .exceptionally(failure -> unanswered(node, failure));
  }

  private static NodeReport unanswered(NodeAddress node, Throwable failure) {
    rethrowDenial(failure);
    return new NodeReport(node, describe(failure), List.of());
  }

  private <T> CompletableFuture<T> fetch(HttpRequest.Builder request, Class<T> page) {
    return send(request.build()).thenApply(response -> pageIn(response, page));
  }

  private static <T> T pageIn(HttpResponse<byte[]> response, Class<T> page) {
    if (response.statusCode() == 401 || response.statusCode() == 403) {
      throw new CommandException(ExitCode.DENIED, messageIn(response));
    }
    if (response.statusCode() == 404) {
      throw new NoSuchPage();
    }
    if (response.statusCode() != 200) {
      throw new IllegalStateException(
          response.statusCode() == 421
              ? "of another cluster"
              : "HTTP status " + response.statusCode());
    }
    return Json.MAPPER.readValue(response.body(), page);
  }

  private static String messageIn(HttpResponse<byte[]> failure) {
    return Json.MAPPER.readTree(failure.body()).at("/error/message").asString();
  }

  private CompletableFuture<HttpResponse<byte[]>> send(HttpRequest request) {
    boolean isQuickRead =
        request.method().equals("GET") && request.timeout().equals(Optional.of(TIMEOUT));
    return isQuickRead ? ownDelay.repeatIfSilent(() -> sendInTurn(request)) : sendInTurn(request);
  }

  private CompletableFuture<HttpResponse<byte[]>> sendInTurn(HttpRequest request) {
    turns.acquireUninterruptibly();
    CompletableFuture<HttpResponse<byte[]>> answer = WholeAnswer.to(request, http);
    var _ =
        answer.copy().orTimeout(TURN_MILLIS, MILLISECONDS).whenComplete((_, _) -> turns.release());
    return answer;
  }

  private HttpRequest.Builder request(NodeAddress node, String path) {
    return credentials.request(addressOf(node), path).timeout(TIMEOUT);
  }

  private static Address addressOf(NodeAddress node) {
    return new Address(node.getHost(), node.getPort());
  }

  static <T> List<T> await(List<CompletableFuture<T>> reports) {
    try {
      return reports.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      rethrowDenial(e);
      throw e;
    }
  }

  /** A node that refuses the token is not down, and must not be reported so. */
  static void rethrowDenial(Throwable failure) {
    if (failure.getCause() instanceof CommandException denial) {
      throw denial;
    }
  }
}
