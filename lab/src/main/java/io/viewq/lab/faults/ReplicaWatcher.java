package io.viewq.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import io.viewq.admin.ClusterException;
import io.viewq.admin.connect.Credentials;
import io.viewq.admin.connect.WholeAnswer;
import io.viewq.cluster.config.Address;
import io.viewq.lab.history.Entry.Regrouped;
import io.viewq.lab.history.Entry.Replica;
import io.viewq.lab.history.Entry.Setup;
import io.viewq.lab.history.Entry.View;
import io.viewq.lab.history.Recorder;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Records what nodes say of their replicas, throughout a run, since a wipe erases the evidence. */
final class ReplicaWatcher {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(200);
  private static final JsonMapper JSON = new JsonMapper();

  /** Ends a wait that has become hopeless. */
  interface Guard {
    void check() throws ClusterException;
  }

  private record GroupPage(int group, long delivered, String digest, List<View> views) {}

  private record Listed(int node, int group, View view) {}

  private final Credentials credentials;
  private final HttpClient http;
  private final List<Address> nodes;
  private final Recorder recorder;
  private final Set<Listed> recorded = new HashSet<>();

  ReplicaWatcher(List<Address> nodes, Credentials credentials, Recorder recorder) {
    this.nodes = nodes;
    this.credentials = credentials;
    this.http = credentials.httpClient();
    this.recorder = recorder;
  }

  /** Records until the thread is interrupted. */
  void watch() {
    try {
      while (true) {
        survey(_ -> true);
        Thread.sleep(INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Waits until each of those nodes is ready. */
  void awaitReady(List<Address> awaited, Duration limit, Guard guard)
      throws InterruptedException, ClusterException {
    long deadlineNanos = recorder.nowNanos() + limit.toNanos();
    for (Address node : awaited) {
      while (get(node, "/ready").isEmpty()) {
        guard.check();
        if (recorder.nowNanos() > deadlineNanos) {
          throw new ClusterException(
              "%s was not ready after %d s: %s"
                  .formatted(node, limit.toSeconds(), get(node, "/v1/node").orElse(null)));
        }
        Thread.sleep(POLL);
      }
    }
  }

  /** A node's map may be behind, but a split only ever gives a zone a group of a higher number. */
  Regrouped findGroupsOf(List<String> zones, Setup setup) throws InterruptedException {
    Map<String, Integer> groups = new TreeMap<>();
    Map<Integer, Integer> parents = new TreeMap<>();
    for (Address node : nodes) {
      get(node, "/v1/cluster/map").stream()
          .flatMap(page -> page.at("/map/splits").valueStream())
          .forEach(
              it -> parents.put(it.required("child").intValue(), it.required("parent").intValue()));
      for (String zone : zones) {
        get(node, "/v1/zones/" + zone)
            .ifPresent(page -> groups.merge(zone, page.required("group").intValue(), Math::max));
      }
    }
    return new Regrouped(
        groups,
        parents,
        survey(_ -> true).stream().mapToInt(Replica::group).reduce(setup.lastGroup(), Math::max));
  }

  /**
   * Records each group's replicas until they are at one position, or the time is up. Timers still
   * move the groups on, so there may be no moment at which all of them rest.
   */
  void awaitAgreement(int lastGroup, int replicas, Duration limit) throws InterruptedException {
    long deadlineNanos = recorder.nowNanos() + limit.toNanos();
    Set<Integer> open = new HashSet<>(IntStream.rangeClosed(0, lastGroup).boxed().toList());
    while (!open.isEmpty() && recorder.nowNanos() < deadlineNanos) {
      survey(open::contains).stream()
          .collect(groupingBy(Replica::group))
          .forEach(
              (group, reports) -> {
                if (areLevel(reports, replicas)) {
                  open.remove(group);
                }
              });
      Thread.sleep(POLL);
    }
  }

  private static boolean areLevel(List<Replica> reports, int replicas) {
    return reports.size() == replicas
        && reports.stream().map(Replica::delivered).distinct().count() == 1;
  }

  /** Asks all nodes at once, so that their answers are from nearly the same moment. */
  private synchronized List<Replica> survey(IntPredicate groups) throws InterruptedException {
    List<Future<List<GroupPage>>> answers;
    try (ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor()) {
      answers =
          askers.invokeAll(
              nodes.stream().<Callable<List<GroupPage>>>map(node -> () -> pagesOf(node)).toList());
    }
    List<Replica> reports = new ArrayList<>();
    for (int node = 1; node <= nodes.size(); node++) {
      for (GroupPage page : answers.get(node - 1).resultNow()) {
        if (groups.test(page.group())) {
          reports.add(report(node, page));
        }
      }
    }
    reports.forEach(recorder::add);
    return reports;
  }

  private List<GroupPage> pagesOf(Address node) throws InterruptedException {
    List<GroupPage> pages = new ArrayList<>();
    for (String path : pathsOfReplicas(node)) {
      Optional<JsonNode> page = get(node, path);
      if (page.isEmpty()) {
        break;
      }
      pages.add(JSON.treeToValue(page.get(), GroupPage.class));
    }
    return pages;
  }

  /** The directory's comes last, since a node may have no replica of it. */
  private List<String> pathsOfReplicas(Address address) throws InterruptedException {
    Optional<JsonNode> node = get(address, "/v1/node");
    if (node.isEmpty()) {
      return List.of();
    }
    Stream<String> dataGroups =
        node.get()
            .required("groups")
            .valueStream()
            .map(entry -> "/v1/node/groups/" + entry.required("group").intValue());
    return Stream.concat(dataGroups, Stream.of("/v1/node/directory")).toList();
  }

  private Replica report(int node, GroupPage page) {
    int group = page.group();
    List<View> fresh =
        page.views().stream().filter(view -> recorded.add(new Listed(node, group, view))).toList();
    return new Replica(recorder.nowNanos(), node, group, page.delivered(), page.digest(), fresh);
  }

  private Optional<JsonNode> get(Address node, String path) throws InterruptedException {
    try {
      HttpResponse<byte[]> response =
          WholeAnswer.await(credentials.request(node, path).timeout(PATIENCE).build(), http);
      return response.statusCode() == 200
          ? Optional.of(JSON.readTree(new String(response.body(), UTF_8)))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
