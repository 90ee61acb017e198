package io.viewq.fleet.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.viewq.fleet.link.HttpConnection.Request;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** A session over the HTTP API. The fleet's zone and queue names need no escaping in a path. */
final class HttpLink implements Link {
  private static final JsonMapper JSON = new JsonMapper();

  private final HttpConnection connection;
  private final String authorization;
  private final String zonePath;
  private final String session;
  private final AtomicLong lastSeq = new AtomicLong();

  private HttpLink(
      HttpConnection connection, String authorization, String zonePath, String session) {
    this.connection = connection;
    this.authorization = authorization;
    this.zonePath = zonePath;
    this.session = session;
  }

  static CompletableFuture<Link> open(
      HttpConnection connection, String authorization, String zone, String worker) {
    String zonePath = "/v1/zones/" + zone + "/";
    // With no key, a late copy of this request would supersede the session that its retry opened.
    return connection
        .call(
            post(zonePath + "sessions", worker, JSON.createObjectNode().put("worker", worker)),
            authorization)
        .thenApply(body -> JSON.readTree(body).required("session").stringValue())
        .thenApply(session -> new HttpLink(connection, authorization, zonePath, session));
  }

  @Override
  public CompletableFuture<Answer> send(Operation operation) {
    String path = zonePath + operation.verb().name().toLowerCase(Locale.ROOT);
    ObjectNode request = encode(operation);
    if (operation instanceof Operation.Claim && connection.claimWait().isPositive()) {
      request.put("wait_ms", connection.claimWait().toMillis());
    }
    return connection
        .call(post(path, session + ":" + lastSeq.incrementAndGet(), request), authorization)
        .thenApply(body -> decode(operation, JSON.readTree(body)));
  }

  @Override
  public CompletableFuture<Counts> count(String queue) {
    return connection
        .call(
            new Request(HttpMethod.GET, zonePath + "queues/" + queue, null, new byte[0]),
            authorization)
        .thenApply(body -> counts(JSON.readTree(body)));
  }

  private static Request post(String path, String key, ObjectNode body) {
    return new Request(HttpMethod.POST, path, key, JSON.writeValueAsBytes(body));
  }

  private static ObjectNode encode(Operation operation) {
    return switch (operation) {
      case Operation.Enqueue(String queue, List<Operation.NewTask> tasks) -> {
        ObjectNode body = JSON.createObjectNode().put("queue", queue);
        ArrayNode array = body.putArray("tasks");
        tasks.forEach(task -> array.add(encode(task)));
        yield body;
      }
      case Operation.Claim(String queue) ->
          JSON.createObjectNode().set("queues", JSON.createArrayNode().add(queue));
      case Operation.Complete(Grant task, var next) ->
          next == null ? encode(task) : encode(task).set("next", encode(next));
      case Operation.Requeue(Grant task) -> encode(task);
    };
  }

  private static ObjectNode encode(Operation.NewTask task) {
    ObjectNode body = JSON.createObjectNode().put("id", task.id());
    body.putRawValue("payload", new RawValue(new String(task.payload(), UTF_8)));
    return task.lock() == null ? body : body.put("lock", task.lock());
  }

  private static ObjectNode encode(Grant task) {
    return JSON.createObjectNode().put("task", task.id()).put("token", task.token());
  }

  private static Answer decode(Operation operation, JsonNode body) {
    JsonNode tasks = body.path("tasks");
    boolean tookEffect =
        switch (operation) {
          case Operation.Enqueue enqueue -> created(tasks) == enqueue.tasks().size();
          case Operation.Claim _ -> true;
          case Operation.Complete _ -> body.required("state").stringValue().equals("completed");
          case Operation.Requeue _ -> body.required("state").stringValue().equals("ready");
        };
    return new Answer(
        body.required("position").longValue(),
        body.path("replayed").booleanValue(false),
        tookEffect && body.path("revoked").isEmpty(),
        operation.claim() == null ? List.of() : tasks.valueStream().map(HttpLink::grant).toList());
  }

  private static long created(JsonNode tasks) {
    return tasks.valueStream().filter(task -> task.required("created").booleanValue()).count();
  }

  private static Grant grant(JsonNode task) {
    return new Grant(
        task.required("id").stringValue(),
        task.required("queue").stringValue(),
        JSON.writeValueAsBytes(task.required("payload")),
        task.required("attempt").intValue(),
        task.required("token").longValue(),
        task.path("lock").stringValue(null));
  }

  private static Counts counts(JsonNode queue) {
    return new Counts(
        sum(queue, "ready"),
        sum(queue, "claimed", "overdue"),
        sum(queue, "completed"),
        sum(queue, "delayed", "dead", "cancelled"));
  }

  private static long sum(JsonNode queue, String... states) {
    long sum = 0;
    for (String state : states) {
      sum += queue.required(state).longValue();
    }
    return sum;
  }
}
