package io.viewq.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cli.SampleClient.Answer;
import io.viewq.cli.SampleClient.Question;
import io.viewq.protocol.Zones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The work that fills a {@link Sample}, and the questions that show all of it. A release that
 * stores something new adds it here.
 *
 * <p>Bodies have apostrophes for quotes. Leases and delays last a day of the group's time, which
 * stands still while no node runs.
 */
final class SampleStory {
  static final int GROUPS = 2;

  private static final List<String> STATES =
      List.of("ready", "delayed", "claimed", "overdue", "dead");
  private static final int BACKLOG = 600;

  private final SampleClient client;
  private final Random dice = new Random(1);
  private final List<Question> reads = new ArrayList<>();
  private final List<Question> retries = new ArrayList<>();
  private final List<Zone> zones = new ArrayList<>();

  SampleStory(SampleClient client) {
    this.client = client;
  }

  /** Fills a zone in each group. */
  void begin() throws Exception {
    for (int group = 0; group < GROUPS; group++) {
      Zone filled = new Zone(zoneIn(group, "stored-é"));
      filled.fill();
      filled.addBacklog();
      filled.addWaves();
      filled.addSteps("stored");
      filled.addRuns("stored");
      filled.addAisles("stored");
      filled.changeOrder("stored");
      filled.letTasksDie("stored-lapses");
    }
  }

  /** Writes enough for the log to be trimmed, and leaves little of it in the store. */
  void outgrowTheLog() throws Exception {
    Worker filler = new Worker(zoneIn(0, "filler"), "filler");
    for (int i = 0; i < 40; i++) {
      String id = "filler-" + i;
      filler.send(
          "enqueue", "{'queue': 'q', 'tasks': [{'id': '%s', 'payload': '%s'}]}", id, noise(30_000));
      filler.send("cancel", "{'task': '%s'}", id);
    }
  }

  /** Changes what is stored, and fills one more zone in each group. */
  void goOn() throws Exception {
    for (Zone filled : List.copyOf(zones)) {
      filled.finish("held-too");
      filled.office.write("update", "{'task': 'plain', 'priority': 3}");
      filled.workOnRuns("stored", 200);
      filled.addRuns("logged");
      filled.addSteps("logged");
      filled.addAisles("logged");
      filled.changeOrder("logged");
      filled.letTasksDie("logged-lapses");
      new Zone(zoneIn(Zones.groupOf(filled.zone, GROUPS), "logged")).fill();
    }
  }

  List<Question> readsOfTasks() {
    return Stream.concat(
            reads.stream(),
            Stream.of("/v1/queues", "/v1/tasks?state=overdue", "/v1/tasks?state=dead")
                .map(Question::get))
        .toList();
  }

  /** Retries every write, and then goes on with the old sessions, claims and tokens. */
  List<Question> sequel() {
    List<Question> all = new ArrayList<>(retries);
    zones.forEach(filled -> all.addAll(filled.sequel()));
    all.addAll(readsOfTasks());
    return all;
  }

  private final class Zone {
    private final String zone;
    private final Worker office;
    private final Worker superseded;
    private final Worker robot;
    private final Map<String, Long> tokens = new HashMap<>();
    private final List<Supplier<Question>> laterWrites = new ArrayList<>();

    Zone(String zone) throws Exception {
      this.zone = zone;
      office = new Worker(zone, "office");
      superseded = new Worker(zone, "robot");
      superseded.write("claim", "{'queues': ['pick']}");
      robot = new Worker(zone, "robot");
      zones.add(this);
    }

    void addWaves() throws Exception {
      for (String tag : List.of("kept", "recalled")) {
        office.write("enqueue", "{'queue': 'waves', 'tasks': [{'payload': 0, 'tag': '%s'}]}", tag);
        read("tags/" + tag);
      }
      office.write("cancel", "{'where': {'tag': 'recalled'}}");
    }

    /** Leaves a step held, one blocked behind it, and one cancelled with its predecessor. */
    void addSteps(String wave) throws Exception {
      office.write(
          "enqueue",
          """
          {'queue': 'steps', 'tasks': [
            {'id': '%1$s-pick', 'payload': 1, 'tag': '%1$s'},
            {'id': '%1$s-pack', 'payload': 2, 'tag': '%1$s', 'after': ['%1$s-pick']},
            {'id': '%1$s-ship', 'payload': 3, 'tag': '%1$s', 'after': ['%1$s-pick', '%1$s-pack']},
            {'id': '%1$s-wrap', 'payload': 4, 'tag': '%1$s'},
            {'id': '%1$s-label', 'payload': 5, 'after': ['%1$s-wrap']}]}
          """,
          wave);
      claim(wave + "-pick", 86_400_000);
      finish(wave + "-pick");
      claim(wave + "-pack", 86_400_000);
      office.write("cancel", "{'task': '%s-wrap'}", wave);
      office.write("update", "{'where': {'tag': '%s'}, 'priority': 4}", wave);
      read("tags/" + wave);
      read("queues/steps/tasks?state=blocked");
      for (String step : List.of("pick", "pack", "ship", "label")) {
        read("tasks/%s-%s".formatted(wave, step));
        read("tasks/%s-%s/history".formatted(wave, step));
      }
    }

    /**
     * Leaves an aisle full, with tasks that wait for it or for a pallet, and one that is closed.
     */
    void addAisles(String part) throws Exception {
      office.write("configure", "{'lock': '%s-aisle', 'capacity': 2}", part);
      office.write("configure", "{'lock': '%s-closed', 'capacity': 0}", part);
      office.write("configure", "{'queue': '%s-aisles', 'requeue_grace_ms': 5000}", part);
      office.write(
          "enqueue",
          """
          {'queue': '%1$s-aisles', 'tasks': [
            {'id': '%1$s-a', 'payload': 1, 'locks': ['%1$s-p1', '%1$s-aisle']},
            {'id': '%1$s-b', 'payload': 2, 'locks': ['%1$s-p2', '%1$s-aisle']},
            {'id': '%1$s-c', 'payload': 3, 'locks': ['%1$s-p2', '%1$s-aisle']},
            {'id': '%1$s-d', 'payload': 4, 'locks': ['%1$s-p3', '%1$s-aisle']},
            {'id': '%1$s-e', 'payload': 5, 'lock': '%1$s-aisle', 'priority': 1},
            {'id': '%1$s-f', 'payload': 6, 'locks': ['%1$s-p4', '%1$s-closed']}]}
          """,
          part);
      String backlog = // It goes into runs, but for the few that are delayed.
          IntStream.range(0, BACKLOG)
              .mapToObj(
                  i ->
                      "{'payload': %2$d, 'delay_ms': %3$d, 'locks': ['%1$s-bin%2$d', '%1$s-closed']}"
                          .formatted(part, i, i < BACKLOG - 5 ? 0 : 86_400_000))
              .collect(joining(","));
      office.send("enqueue", "{'queue': '%s-aisles', 'tasks': [%s]}", part, backlog);
      String claim = "{'queues': ['%s-aisles'], 'max': 9, 'lease_ms': 86400000}";
      long token = robot.write("claim", claim, part).at("/tasks/0/token").asLong();
      Stream.of("aisle", "closed", "p2").forEach(lock -> read("locks/" + part + "-" + lock));
      read("tasks/" + part + "-b/history");
      read("queues/" + part + "-aisles/tasks?state=ready&limit=1000");
      read("queues/" + part + "-aisles/tasks?state=delayed");
      read("queues/" + part + "-aisles");

      laterWrites.addAll(
          List.of(
              () -> robot.next("claim", "{'task': '%s-d'}", part),
              () -> robot.next("complete", "{'task': '%s-a', 'token': %d}", part, token),
              () -> robot.next("claim", claim, part),
              () -> office.next("configure", "{'lock': '%s-closed', 'capacity': 5}", part),
              () -> robot.next("claim", claim, part)));
    }

    /** Leaves a step that has outlived a cancelled one, and was given another to wait for. */
    void changeOrder(String part) throws Exception {
      String order =
          """
          {'queue': 'orders', 'tasks': [
            {'id': '%1$s-done', 'payload': %2$d},
            {'id': '%1$s-empty', 'payload': 2},
            {'id': '%1$s-open', 'payload': 3},
            {'id': '%1$s-rest', 'payload': 4},
            {'id': '%1$s-box', 'payload': 5, 'tag': '%1$s-order', 'on_cancelled': 'continue',
             'after': ['%1$s-done', '%1$s-empty', '%1$s-open']}]}
          """
              .replace('\'', '"');
      Question withoutSession = Question.post(path(zone, "enqueue"), "", order.formatted(part, 1));
      succeed(withoutSession);
      claim(part + "-done", 86_400_000);
      finish(part + "-done");
      office.write("cancel", "{'task': '%s-empty'}", part);
      office.write("update", "{'task': '%1$s-box', 'add_after': ['%1$s-rest']}", part);
      read("tasks/" + part + "-box");
      read("tags/" + part + "-order/tasks?state=blocked");

      laterWrites.addAll(
          List.of(
              () -> withoutSession,
              () -> Question.post(path(zone, "enqueue"), "", order.formatted(part, 2)),
              () -> office.next("cancel", "{'task': '%s-open'}", part),
              () -> office.next("cancel", "{'task': '%s-rest'}", part)));
    }

    void fill() throws Exception {
      office.write("configure", "{'queue': 'pick', 'lease_ms': 86400000, 'max_attempts': 2}");
      office.write("configure", "{'queue': 'stopped', 'paused': true, 'on_overdue': 'requeue'}");
      office.write("enqueue", "{'queue': 'stopped', 'tasks': [{'payload': null}]}");
      JsonNode enqueued =
          office.write(
              "enqueue",
              """
              {'queue': 'pick', 'tasks': [
                {'id': 'plain', 'payload': {'bin': 'Å-17', 'kg': 1.10}},
                {'id': 'urgent', 'payload': 1, 'priority': -9007199254740991},
                {'id': 'idle', 'payload': 2, 'priority': 7, 'reply_to': 'outcomes'},
                {'id': 'delayed', 'payload': 3, 'delay_ms': 86400000},
                {'id': 'requeued', 'payload': 4},
                {'id': 'released', 'payload': 5},
                {'id': 'moved', 'payload': 6},
                {'id': 'held', 'payload': 7, 'lock': 'pallet-7', 'reply_to': 'outcomes'},
                {'id': 'locked-out', 'payload': 8, 'lock': 'pallet-7', 'priority': -1},
                {'id': 'held-too', 'payload': 9, 'lock': 'pallet-8'},
                {'id': 'unwanted', 'payload': 10},
                {'id': 'overdue', 'payload': 11, 'lock': 'pallet-9'},
                {'id': 'dead', 'payload': 12, 'reply_to': 'outcomes'},
                {'id': 'completed', 'payload': 13, 'reply_to': 'outcomes'},
                {'id': 'cancelled', 'payload': 14}]}
              """);
      enqueued.path("tasks").forEach(task -> read("tasks/" + task.path("id").asString()));

      for (String task :
          List.of("requeued", "released", "held", "held-too", "unwanted", "dead", "completed")) {
        claim(task, 86_400_000);
      }
      claim("overdue", 1);
      asHolder("requeue", "requeued", "'delay_ms': 86400000, 'priority': 2, 'reason': 'jammed'");
      asHolder("extend", "held", "'lease_ms': 172800000");
      asHolder("requeue", "dead", "'reason': 'first try'");
      claim("dead", 86_400_000);
      asHolder("requeue", "dead", "'reason': 'no such bin'");
      finish("completed");
      office.write(
          "release", "{'task': 'released', 'reason': 'lost', 'expect': {'holder': 'robot'}}");
      office.write("update", "{'task': 'moved', 'queue': 'stopped', 'priority': 1}");
      office.write("cancel", "{'task': 'cancelled'}");
      office.write("cancel", "{'task': 'unwanted'}");

      Question refused = robot.next("claim", "{'task': 'locked-out'}");
      assertThat(client.ask(refused).status()).isEqualTo(409);
      Question aborted = robot.next("claim", "{'task': 'urgent'}");
      succeed(Question.post(path(zone, "resolve"), aborted.operation(), "{}"));
      retries.addAll(List.of(refused, aborted));

      read("queues");
      Stream.of("pallet-7", "pallet-8", "pallet-9").forEach(lock -> read("locks/" + lock));
      Stream.of("stopped", "outcomes")
          .forEach(queue -> read("queues/" + queue + "/tasks?state=ready"));
      for (String state : STATES) {
        Question listing = read("queues/pick/tasks?state=" + state);
        while (succeed(listing).path("tasks").isEmpty()) {
          Thread.sleep(10); // Until the lease has run out.
        }
      }
    }

    /** Enough tasks for several pages of an index, and a result too large to be kept inline. */
    void addBacklog() throws Exception {
      String tasks =
          IntStream.range(0, BACKLOG)
              .mapToObj(i -> "{'id': 'b%d', 'payload': %d, 'priority': %d}".formatted(i, i, i % 3))
              .collect(joining(","));
      office.write("enqueue", "{'queue': 'backlog', 'tasks': [%s]}", tasks);
      office.write("claim", "{'queues': ['backlog'], 'max': 100, 'lease_ms': 86400000}");
      office.send("enqueue", "{'queue': 'q', 'tasks': [{'payload': '%s'}]}", "y".repeat(260_000));
      new Worker(zone, "lifter").write("claim", "{'queues': ['q'], 'lease_ms': 86400000}");
      read("queues/backlog/tasks?state=ready&limit=1000");
    }

    /** A batch that goes into runs with its locks, and enough finished tasks to fill blocks. */
    void addRuns(String queue) throws Exception {
      String tasks =
          IntStream.range(0, BACKLOG)
              .mapToObj(
                  i ->
                      "{'id': '%1$s-%2$d', 'payload': %2$d, 'lock': '%1$s-bin-%3$d'}"
                          .formatted(queue, i, i / 2))
              .collect(joining(","));
      office.send("enqueue", "{'queue': '%s', 'tasks': [%s]}", queue, tasks);
      workOnRuns(queue, 400);
      read("queues/" + queue + "/tasks?state=ready&limit=1000");
    }

    /** Takes tasks out of the front of the runs, and out of their middle. */
    void workOnRuns(String queue, int middle) throws Exception {
      for (int i = middle; i < middle + 100; i++) {
        office.send("cancel", "{'task': '%s-%d'}", queue, i);
      }
      office.write("update", "{'task': '%s-%d', 'priority': 1}", queue, middle - 1);
      JsonNode claims =
          robot.write("claim", "{'queues': ['%s'], 'max': 5, 'lease_ms': 86400000}", queue);
      String first = claims.at("/tasks/0/id").asString();
      tokens.put(first, claims.at("/tasks/0/token").asLong());
      finish(first);
      for (int i : List.of(0, middle, middle + 99, middle + 100)) {
        read("tasks/" + queue + "-" + i);
      }
    }

    /** One task dies by its lease and one by a requeue without a reason, after earlier reasons. */
    void letTasksDie(String queue) throws Exception {
      office.write(
          "configure", "{'queue': '%s', 'max_attempts': 2, 'on_overdue': 'requeue'}", queue);
      String lapsed = queue + "-lapsed";
      String returned = queue + "-returned";
      for (String task : List.of(lapsed, returned)) {
        office.write(
            "enqueue",
            "{'queue': '%s', 'tasks': [{'id': '%s', 'payload': 0, 'reply_to': 'outcomes'}]}",
            queue,
            task);
        claim(task, 86_400_000);
        asHolder("requeue", task, "'reason': 'jammed'");
        read("tasks/" + task);
      }
      claim(returned, 86_400_000);
      asHolder("requeue", returned, "'priority': 1");
      claim(lapsed, 1);
      Question listing = read("queues/" + queue + "/tasks?state=dead");
      while (succeed(listing).path("tasks").size() < 2) {
        Thread.sleep(10); // Until the lease has run out.
      }
    }

    void finish(String task) throws Exception {
      asHolder("complete", task, "'result': {'picked': 3}");
    }

    List<Question> sequel() {
      String held = "{'task': '%s', 'token': %d}";
      Stream<Question> first =
          Stream.of(
              Question.get(path(zone, "workers/robot")),
              Question.get(path(zone, "operations/" + robot.session + ":1")),
              Question.post(path(zone, "cancel"), robot.session + ":1", "{\"task\": \"plain\"}"),
              superseded.next("claim", "{'queues': ['pick']}"),
              office.next(
                  "enqueue", "{'queue': 'pick', 'tasks': [{'id': 'completed', 'payload': 0}]}"),
              robot
                  .next("claim", "{'queues': ['stopped', 'pick'], 'max': 100}")
                  .with("robot.token"),
              robot.next("complete", held, "released", tokens.get("released")),
              robot.next("complete", held, "overdue", tokens.get("overdue")),
              robot.next("complete", held, "held", tokens.get("held")),
              robot.next("requeue", held, "unwanted", tokens.get("unwanted")),
              office.next("release", "{'task': 'dead'}"),
              robot.next("claim", "{'queues': ['pick'], 'max': 100}"));
      return Stream.concat(first, laterWrites.stream().map(Supplier::get)).toList();
    }

    private void claim(String task, int leaseMillis) throws Exception {
      JsonNode claims = robot.write("claim", "{'task': '%s', 'lease_ms': %d}", task, leaseMillis);
      tokens.put(task, claims.at("/tasks/0/token").asLong());
    }

    private void asHolder(String verb, String task, String fields) throws Exception {
      robot.write(verb, "{'task': '%s', 'token': %d, %s}", task, tokens.get(task), fields);
    }

    private Question read(String resource) {
      reads.add(Question.get(path(zone, resource)));
      return reads.getLast();
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private final class Worker {
    private final String zone;
    private final String session;
    private int lastSeq;

    Worker(String zone, String name) throws Exception {
      this.zone = zone;
      Question open =
          Question.post(
              path(zone, "sessions"), "boot-" + retries.size(), "{\"worker\": \"" + name + "\"}");
      session = succeed(open).path("session").asString();
      retries.add(open);
    }

    /** Makes a write that will be retried. */
    JsonNode write(String verb, String body, Object... arguments) throws Exception {
      retries.add(next(verb, body, arguments));
      return succeed(retries.getLast());
    }

    void send(String verb, String body, Object... arguments) throws Exception {
      succeed(next(verb, body, arguments));
    }

    Question next(String verb, String body, Object... arguments) {
      String json = body.formatted(arguments).replace('\'', '"');
      return Question.post(path(zone, verb), session + ":" + ++lastSeq, json);
    }
  }

  private JsonNode succeed(Question question) throws Exception {
    Answer answer = client.ask(question);
    assertThat(answer.status()).as("%s: %s", question, answer).isEqualTo(200);
    return answer.body();
  }

  /** The log is compressed, so only this fills it. */
  private String noise(int letters) {
    return dice.ints(letters, 'a', 'z' + 1).mapToObj(Character::toString).collect(joining());
  }

  private static String zoneIn(int group, String prefix) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> prefix + "-" + i)
        .filter(zone -> Zones.groupOf(zone, GROUPS) == group)
        .findFirst()
        .orElseThrow();
  }

  private static String path(String zone, String resource) {
    return "/v1/zones/" + zone + "/" + resource;
  }
}
