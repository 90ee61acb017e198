package io.viewq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.connect.Credentials;
import io.viewq.cli.Sample.Exchange;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterDirectory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Talks to one node, and follows no map: a sample's names a port that is not ours. */
final class SampleClient implements AutoCloseable {
  /**
   * A GET if it has no body, and else a POST.
   *
   * @param tokenFile in the cluster's directory
   * @param operation the operation's ID, or empty
   */
  record Question(String tokenFile, String path, String operation, String body) {
    static Question get(String path) {
      return post(path, "", "");
    }

    static Question post(String path, String operation, String body) {
      return new Question(ClusterDirectory.ADMIN_TOKEN_FILE, path, operation, body);
    }

    Question with(String otherTokenFile) {
      return new Question(otherTokenFile, path, operation, body);
    }
  }

  record Answer(int status, JsonNode body) {
    /** Returns it without what a restart or other wording may change, or that release left out. */
    Answer essence(String release) {
      ObjectNode rest = (ObjectNode) body.deepCopy();
      if (rest.has("holders") && isBefore("0.5.0", release)) { // A lock had at most its one `task`.
        assertThat(rest.remove("capacity").intValue()).isOne();
        assertThat(rest.remove("held").intValue()).isEqualTo(rest.has("task") ? 1 : 0);
        assertThat(rest.remove("holders").path(0).path("id"))
            .isEqualTo(rest.path("task").path("id"));
      }
      if (isBefore("0.2.0", release)) {
        removeEpisodes(rest);
        if (rest.has("outcome")) {
          rest.remove("revoked"); // They did not list these when an operation was looked up.
        }
      }
      if (rest.has("held") && isBefore("0.3.0", release)) {
        rest.remove("generation"); // They gave none with a worker.
      }
      if (isBefore("0.3.0", release)) {
        for (String later : List.of("backoff_ms", "max_backoff_ms", "resumed", "blocked")) {
          rest.findParents(later).forEach(parent -> ((ObjectNode) parent).remove(later));
        }
        if (rest.has("may")) {
          rest.remove("queues");
        }
        // They gave no times.
        for (String time :
            List.of("enqueued_at", "claimed_at", "finished_at", "due_at", "oldest_ready_ms")) {
          rest.findParents(time).forEach(parent -> ((ObjectNode) parent).remove(time));
        }
        // Nor did a search say where a zone is.
        rest.path("queues").forEach(queue -> ((ObjectNode) queue).remove(List.of("group", "site")));
      }
      if (isBefore("0.4.0", release) && rest.path("map") instanceof ObjectNode map) {
        map.remove(List.of("level", "version")); // The rise to level 2 has changed them.
      }
      // A load is measured by the running process, and never stored.
      // While no node runs, waits grow, and the ends of delays and leases move on.
      for (String moving : List.of("oldest_ready_ms", "due_at")) {
        rest.findParents(moving).forEach(parent -> ((ObjectNode) parent).put(moving, "given"));
      }
      rest.findParents("zone_writes_per_second")
          .forEach(queue -> ((ObjectNode) queue).remove("zone_writes_per_second"));
      // Only a replayed write keeps its first position.
      if (!rest.has("replayed") || rest.has("session")) {
        rest.remove("position");
        if (release.equals("0.1.0")) {
          // It gave no state with a repeated id.
          rest.findParents("created").forEach(task -> ((ObjectNode) task).remove("state"));
        }
      }
      if (rest.path("error") instanceof ObjectNode error) {
        error.remove("message");
      }
      rest.path("held").forEach(claim -> ((ObjectNode) claim).remove("lease_ms"));
      return new Answer(status, rest);
    }

    /** A restore gives held tasks new tokens, and so new episodes. */
    Answer withoutEpisodes() {
      JsonNode rest = body.deepCopy();
      removeEpisodes(rest);
      return new Answer(status, rest);
    }

    /** What is done again after the sample was taken has dates of its own. */
    Answer withoutDatesAfter(Instant taken) {
      JsonNode rest = body.deepCopy();
      for (String date : List.of("enqueued_at", "claimed_at", "finished_at")) {
        rest.findParents(date).stream()
            .filter(task -> Instant.parse(task.path(date).asString()).isAfter(taken))
            .forEach(task -> ((ObjectNode) task).put(date, "later"));
      }
      return new Answer(status, rest);
    }

    private static void removeEpisodes(JsonNode body) {
      body.findParents("episode").forEach(task -> ((ObjectNode) task).remove("episode"));
    }
  }

  private static final List<String> OLDEST_FIRST =
      List.of("0.1.0", "6ff92d9", "0.2.0", "0.3.0", "0.4.0", "0.5.0");

  private final Path site;
  private final Address node;
  private final boolean isSecure;
  private final HttpClient http;

  SampleClient(Path site, Address node) throws IOException {
    this.site = site;
    this.node = node;
    this.isSecure = Files.exists(site.resolve(ClusterDirectory.ADMIN_TOKEN_FILE));
    this.http = (isSecure ? Credentials.ofOperator(site) : Credentials.NONE).httpClient();
  }

  Answer ask(Question question) throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
            URI.create((isSecure ? "https://" : "http://") + node + question.path()));
    if (isSecure) {
      String token = Files.readString(site.resolve(question.tokenFile())).strip();
      request.header("Authorization", "Bearer " + token);
    }
    if (!question.operation().isEmpty()) {
      request.header("Idempotency-Key", question.operation());
    }
    if (!question.body().isEmpty()) {
      request.POST(HttpRequest.BodyPublishers.ofString(question.body()));
    }
    HttpResponse<String> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Answer(response.statusCode(), JsonMapper.shared().readTree(response.body()));
  }

  /** Asks each in turn, and demands one of those statuses. */
  List<Exchange> record(List<Question> questions, Integer... statuses) throws Exception {
    List<Exchange> exchanges = new ArrayList<>();
    for (Question question : questions) {
      Exchange exchange = new Exchange(question, ask(question));
      assertThat(exchange.answer().status()).as("%s", exchange).isIn(List.of(statuses));
      exchanges.add(exchange);
    }
    return exchanges;
  }

  /** Asks again what the release of that sample was asked, and demands the same answers. */
  void replay(Path release, List<Exchange> exchanges, UnaryOperator<Answer> kept) throws Exception {
    String name = release.getFileName().toString().replace(".zip", "");
    assertThat(exchanges).isNotEmpty();
    for (Exchange exchange : exchanges) {
      Question question = exchange.question();
      Answer expected = kept.apply(exchange.answer().essence(name));
      if (isSupersededOpening(exchange, exchanges)) {
        // Releases before 0.5.0 listed the tasks of the worker's later session.
        ((ObjectNode) expected.body()).putArray("held");
      }
      if (question.path().endsWith("?state=claimed") && isBefore("0.3.0", name)) {
        // They listed claimed tasks as `order=due` does.
        assertThat(kept.apply(ask(question).essence(name)).body().path("tasks"))
            .containsExactlyInAnyOrderElementsOf(expected.body().path("tasks"));
        question = Question.get(question.path() + "&order=due");
      }
      assertThat(kept.apply(ask(question).essence(name))).as("%s", question).isEqualTo(expected);
    }
  }

  private static boolean isBefore(String later, String release) {
    return OLDEST_FIRST.subList(0, OLDEST_FIRST.indexOf(later)).contains(release);
  }

  private static boolean isSupersededOpening(Exchange one, List<Exchange> all) {
    Question opening = one.question();
    return opening.path().endsWith("/sessions")
        && all.stream()
            .skip(all.indexOf(one) + 1L)
            .map(Exchange::question)
            .anyMatch(
                later ->
                    later.path().equals(opening.path())
                        && later.body().equals(opening.body())
                        && !later.operation().equals(opening.operation()));
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
