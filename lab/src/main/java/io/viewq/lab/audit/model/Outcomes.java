package io.viewq.lab.audit.model;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The tasks that {@code reply_to} has made and whose ids no answer has shown yet. */
final class Outcomes {
  private static final JsonMapper JSON = new JsonMapper();

  private record Subject(String task, String state) {}

  private record Unnamed(Task reply, String worker, JsonNode result) {}

  private final Map<Subject, Deque<Unnamed>> unnamed = new HashMap<>();

  void add(Task reply, Task source) {
    JsonNode result = parse(source.result == null ? ByteString.EMPTY : source.result);
    unnamed
        .computeIfAbsent(
            new Subject(source.id, source.state.name().toLowerCase(Locale.ROOT)),
            _ -> new ArrayDeque<>())
        .add(new Unnamed(reply, source.holder, result));
  }

  /** Returns the oldest reply that the payload fits, which from now on has this id. */
  @Nullable Task name(String id, ByteString payload) {
    JsonNode told = parse(payload);
    Subject subject = new Subject(told.path("task").asString(""), told.path("state").asString(""));
    Deque<Unnamed> waiting = unnamed.get(subject);
    if (waiting == null || waiting.isEmpty()) {
      return null;
    }
    Unnamed oldest = waiting.remove();
    boolean mustNameWorker = told.has("worker") || subject.state().equals("completed");
    if (!told.path("result").equals(oldest.result())
        || (mustNameWorker && !told.path("worker").asString("").equals(oldest.worker()))) {
      throw new Objection(
          Rule.RESULT,
          "expected an outcome by '%s' with the result %s"
              .formatted(oldest.worker(), oldest.result()));
    }
    oldest.reply().id = id;
    oldest.reply().payload = payload;
    return oldest.reply();
  }

  private static JsonNode parse(ByteString json) {
    try {
      return JSON.readTree(json.toByteArray());
    } catch (JacksonException _) {
      throw new Objection(Rule.RESULT, "a payload is not JSON");
    }
  }
}
