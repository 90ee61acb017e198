package io.viewq.lab.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewq.lab.link.HttpConnection.Request;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** A session over the HTTP API. The fleet's zones, queues and ids need no escaping in a path. */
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
            Request.post(
                zonePath + "sessions", worker, JSON.writeValueAsBytes(Map.of("worker", worker))),
            authorization)
        .thenApply(body -> JSON.readTree(body).required("session").stringValue())
        .thenApply(session -> new HttpLink(connection, authorization, zonePath, session));
  }

  @Override
  public CompletableFuture<Answer> send(Operation operation) {
    return connection
        .call(request(operation), authorization)
        .thenApply(body -> decode(operation, JSON.readTree(body)));
  }

  @Override
  public CompletableFuture<Counts> count(String queue) {
    return connection
        .call(Request.get(zonePath + "queues/" + queue), authorization)
        .thenApply(body -> counts(JSON.readTree(body)));
  }

  @Override
  public CompletableFuture<?> setCapacity(String lock, int capacity) {
    byte[] body = JSON.writeValueAsBytes(Map.of("lock", lock, "capacity", capacity));
    return connection.call(
        Request.post(zonePath + "configure", session + ":" + lastSeq.incrementAndGet(), body),
        authorization);
  }

  private Request request(Operation operation) {
    if (operation instanceof Operation.LookUp(_, String id)) {
      return Request.get(zonePath + "tasks/" + id).orTaskError();
    }
    String verb =
        operation instanceof Operation.Claim
            ? "claim"
            : operation.verb().name().toLowerCase(Locale.ROOT);
    Request request =
        Request.post(
            zonePath + verb,
            session + ":" + lastSeq.incrementAndGet(),
            JSON.writeValueAsBytes(encode(operation)));
    return switch (operation) {
      case Operation.Claim claim -> request.waiting(claim.longestWait());
      case Operation.ById _ -> request.orTaskError();
      default -> request;
    };
  }

  private static ObjectNode encode(Operation operation) {
    return switch (operation) {
      case Operation.Enqueue(String queue, List<Operation.NewTask> tasks) -> {
        ObjectNode body = JSON.createObjectNode().put("queue", queue);
        ArrayNode array = body.putArray("tasks");
        tasks.forEach(task -> array.add(encode(task)));
        yield body;
      }
      case Operation.Claim(List<String> queues, Duration wait, _) -> {
        ObjectNode body = JSON.createObjectNode();
        queues.forEach(body.putArray("queues")::add);
        yield wait.isZero() ? body : body.put("wait_ms", wait.toMillis());
      }
      case Operation.Complete(Grant task, var next) ->
          next == null ? encode(task) : encode(task).set("next", encode(next));
      case Operation.Requeue(Grant task) -> encode(task);
      case Operation.Extend(Grant task) -> encode(task);
      case Operation.Update(_, String id, long priority) ->
          JSON.createObjectNode().put("task", id).put("priority", priority);
      case Operation.ById named -> JSON.createObjectNode().put("task", named.id());
    };
  }

  private static ObjectNode encode(Operation.NewTask task) {
    ObjectNode body = JSON.createObjectNode().put("id", task.id());
    body.putRawValue("payload", new RawValue(new String(task.payload(), UTF_8)));
    if (task.priority() != 0) {
      body.put("priority", task.priority());
    }
    if (task.tag() != null) {
      body.put("tag", task.tag());
    }
    if (task.aisle() != null) {
      body.putArray("locks").add(task.lock()).add(task.aisle());
      return body;
    }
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
          case Operation.Requeue _, Operation.Extend _, Operation.ById _ -> !body.has("error");
        };
    return new Answer(
        body.required("position").longValue(),
        body.path("replayed").booleanValue(false),
        tookEffect && body.path("revoked").isEmpty(),
        grants(operation, body),
        state(body));
  }

  private static List<Grant> grants(Operation operation, JsonNode body) {
    if (operation.claim() != null) {
      return body.path("tasks")
          .valueStream()
          .map(task -> grant(task, task.required("token").longValue()))
          .toList();
    }
    return body.has("payload") ? List.of(grant(body, /* token= */ 0)) : List.of();
  }

  private static Answer.State state(JsonNode body) {
    JsonNode error = body.path("error");
    return error.path("code").stringValue("").equals("task_not_found")
        ? Answer.State.NOT_FOUND
        : Answer.State.named((error.isObject() ? error : body).path("state").stringValue(""));
  }

  private static long created(JsonNode tasks) {
    return tasks.valueStream().filter(task -> task.required("created").booleanValue()).count();
  }

  private static Grant grant(JsonNode task, long token) {
    return new Grant(
        task.required("id").stringValue(),
        task.required("queue").stringValue(),
        JSON.writeValueAsBytes(task.required("payload")),
        task.required("priority").longValue(),
        task.required("attempt").intValue(),
        token,
        task.path("lock").stringValue(null),
        task.path("locks").path(1).stringValue(null));
  }

  private static Counts counts(JsonNode queue) {
    return new Counts(
        sum(queue, "ready"),
        sum(queue, "claimed", "overdue"),
        sum(queue, "completed"),
        sum(queue, "cancelled"),
        sum(queue, "delayed", "dead"));
  }

  private static long sum(JsonNode queue, String... states) {
    long sum = 0;
    for (String state : states) {
      sum += queue.required(state).longValue();
    }
    return sum;
  }
}
