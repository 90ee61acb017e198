package io.viewq.lab.traffic;

import static io.viewq.protocol.wire.TaskState.COMPLETED;

import com.google.protobuf.ByteString;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Claims;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Configured;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Event;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.LockInfo;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueList;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.Recalled;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskPage;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.WorkerInfo;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads HTTP answers into the native protocol's messages, so that one checker serves for both. */
public final class HttpReplies {
  /** Writes a compact payload back as it was read, digits and all. */
  static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private HttpReplies() {}

  public static Reply of(Request request, int status, String text) {
    JsonNode body = JSON.readTree(text);
    Reply.Builder reply = envelope(status, body);
    if (reply.hasFailure()) {
      return reply.build();
    }
    switch (request.getKindCase()) {
      case WRITE -> addResult(reply, body);
      case RESOLVE -> reply.setResolved(resolved(body));
      case OPEN_SESSION ->
          reply.setSessionOpened(
              SessionOpened.newBuilder()
                  .setSession(string(body, "session"))
                  .setWorker(string(body, "worker"))
                  .addAllHeld(list(body, "held", HttpReplies::claim)));
      case GET_TASK -> reply.setTask(task(body));
      case GET_LOCK -> {
        LockInfo.Builder lock = LockInfo.newBuilder().setLock(string(body, "lock"));
        body.optional("task").ifPresent(task -> lock.setTask(task(task)));
        body.optional("capacity").ifPresent(it -> lock.setCapacity(it.intValue()));
        body.optional("held").ifPresent(it -> lock.setHeld(it.intValue()));
        body.path("holders").forEach(task -> lock.addHolders(task(task)));
        reply.setLock(lock);
      }
      case READ_EVENTS -> reply.setEvents(events(body));
      case GET_TAG -> reply.setTag(tag(body));
      case GET_QUEUE -> reply.setQueue(queue(body));
      case LIST_QUEUES ->
          reply.setQueues(
              QueueList.newBuilder().addAllQueues(list(body, "queues", HttpReplies::queue)));
      case LIST_TASKS -> {
        TaskPage.Builder page =
            TaskPage.newBuilder().addAllTasks(list(body, "tasks", HttpReplies::task));
        body.optional("next").ifPresent(next -> page.setNext(next.stringValue()));
        reply.setTasks(page);
      }
      default ->
          reply.setWorker(
              WorkerInfo.newBuilder()
                  .setWorker(string(body, "worker"))
                  .addAllHeld(list(body, "held", HttpReplies::claim)));
    }
    return reply.build();
  }

  private static Reply.Builder envelope(int status, JsonNode body) {
    Reply.Builder reply =
        Reply.newBuilder()
            .setPosition(body.path("position").asLong(0))
            .setReplayed(body.path("replayed").asBoolean(false));
    body.path("revoked").forEach(id -> reply.addRevoked(id.stringValue()));
    return status == 200 ? reply : reply.setFailure(failure(body.required("error")));
  }

  private static Failure failure(JsonNode error) {
    Failure.Builder failure =
        Failure.newBuilder()
            .setCode(constant(ErrorCode.class, error, "code"))
            .setMessage(string(error, "message"));
    error.optional("state").ifPresent(_ -> failure.setState(state(error)));
    error.optional("holder").ifPresent(holder -> failure.setHolder(holder.stringValue()));
    error.path("locks").forEach(lock -> failure.addLocks(lock.stringValue()));
    error.optional("task").ifPresent(task -> failure.setTask(task.stringValue()));
    error
        .optional("cause")
        .ifPresent(_ -> failure.setCause(constant(FailureCause.class, error, "cause")));
    error.optional("generation").ifPresent(it -> failure.setGeneration(it.longValue()));
    return failure.build();
  }

  private static EventPage events(JsonNode body) {
    EventPage.Builder page =
        EventPage.newBuilder()
            .addAllEvents(list(body, "events", HttpReplies::event))
            .setNext(string(body, "next"))
            .setMore(body.required("more").booleanValue());
    body.path("unavailable_groups").forEach(group -> page.addUnavailableGroups(group.intValue()));
    return page.build();
  }

  private static Event event(JsonNode json) {
    Event.Builder event =
        Event.newBuilder()
            .setZone(string(json, "zone"))
            .setTask(string(json, "task"))
            .setQueue(string(json, "queue"))
            .setKind(constant(Event.Kind.class, json, "event"))
            .setAtMs(Instant.parse(string(json, "at")).toEpochMilli())
            .setPosition(json.required("position").longValue())
            .setAttempt(json.required("attempt").intValue());
    json.optional("worker").ifPresent(it -> event.setWorker(it.stringValue()));
    json.optional("by").ifPresent(it -> event.setBy(it.stringValue()));
    json.optional("tag").ifPresent(it -> event.setTag(it.stringValue()));
    json.optional("lock").ifPresent(it -> event.setLock(it.stringValue()));
    json.path("locks").forEach(it -> event.addLocks(it.stringValue()));
    json.optional("reason").ifPresent(it -> event.setReason(it.stringValue()));
    json.optional("result")
        .ifPresent(it -> event.setResult(ByteString.copyFrom(JSON.writeValueAsBytes(it))));
    return event.build();
  }

  private static Resolved resolved(JsonNode body) {
    if (string(body, "outcome").equals("aborted")) {
      return Resolved.getDefaultInstance();
    }
    JsonNode result = body.required("result");
    Reply.Builder original = envelope(body.required("status").intValue(), result);
    if (!original.hasFailure()) {
      addResult(original, result);
    }
    return Resolved.newBuilder().setOriginal(original).build();
  }

  // By its shape, since the answer to a resolve does not name the verb.
  private static void addResult(Reply.Builder reply, JsonNode body) {
    if (body.has("paused")) {
      reply.setConfigured(
          Configured.newBuilder().setQueue(string(body, "queue")).setSettings(settings(body)));
    } else if (body.has("capacity")) {
      reply.setConfigured(
          Configured.newBuilder()
              .setLock(string(body, "lock"))
              .setCapacity(body.required("capacity").intValue()));
    } else if (body.path("tasks").path(0).has("created")) {
      reply.setEnqueued(
          Enqueued.newBuilder().addAllTasks(list(body, "tasks", HttpReplies::enqueued)));
    } else if (body.has("cancelled")) {
      reply.setRecalled(
          Recalled.newBuilder()
              .setCancelled(number(body, "cancelled"))
              .setCancelRequested(number(body, "cancel_requested")));
    } else if (body.has("updated")) {
      reply.setUpdated(number(body, "updated"));
    } else if (body.has("released")) {
      reply.setReleased(number(body, "released"));
    } else if (body.has("completed")) {
      Completed.Builder completed =
          Completed.newBuilder().setCount(body.required("completed").intValue());
      reply.setCompleted(body.has("tasks") ? completed.setNext(claims(body)) : completed);
    } else if (!body.has("state")) {
      reply.setClaims(claims(body));
    } else if (state(body) == COMPLETED) {
      Completed.Builder completed = Completed.newBuilder();
      reply.setCompleted(body.has("tasks") ? completed.setNext(claims(body)) : completed);
    } else {
      Changed.Builder changed = Changed.newBuilder().setState(state(body));
      body.optional("cancel_requested")
          .ifPresent(flag -> changed.setCancelRequested(flag.booleanValue()));
      reply.setChanged(changed);
    }
  }

  private static EnqueuedTask enqueued(JsonNode task) {
    EnqueuedTask.Builder answer =
        EnqueuedTask.newBuilder()
            .setId(string(task, "id"))
            .setCreated(task.required("created").booleanValue())
            .setConflict(task.path("conflict").asBoolean(false));
    return (task.has("state") ? answer.setState(state(task)) : answer).build();
  }

  private static Claims claims(JsonNode body) {
    return Claims.newBuilder().addAllTasks(list(body, "tasks", HttpReplies::claim)).build();
  }

  private static ClaimedTask claim(JsonNode task) {
    ClaimedTask.Builder claim =
        ClaimedTask.newBuilder()
            .setId(string(task, "id"))
            .setQueue(string(task, "queue"))
            .setPayload(text(task.required("payload")))
            .setPriority(number(task, "priority"))
            .setAttempt(task.required("attempt").intValue())
            .setToken(number(task, "token"))
            .setLeaseMs(number(task, "lease_ms"));
    task.optional("lock").ifPresent(lock -> claim.setLock(lock.stringValue()));
    task.path("locks").forEach(lock -> claim.addLocks(lock.stringValue()));
    task.optional("tag").ifPresent(tag -> claim.setTag(tag.stringValue()));
    task.optional("resumed").ifPresent(count -> claim.setResumed(count.intValue()));
    task.optional("enqueued_at")
        .ifPresent(time -> claim.setEnqueuedAtMs(Instant.parse(time.stringValue()).toEpochMilli()));
    return claim.build();
  }

  private static TaskInfo task(JsonNode task) {
    TaskInfo.Builder info =
        TaskInfo.newBuilder()
            .setId(string(task, "id"))
            .setQueue(string(task, "queue"))
            .setState(state(task))
            .setResumed(task.path("resumed").asInt(0))
            .setCrashLooping(task.path("crash_looping").asBoolean(false))
            .setPriority(number(task, "priority"))
            .setAttempt(task.required("attempt").intValue())
            .setCancelRequested(task.required("cancel_requested").booleanValue());
    task.optional("on_cancelled")
        .ifPresent(_ -> info.setOnCancelled(constant(OnCancelled.class, task, "on_cancelled")));
    task.path("waiting_for").forEach(id -> info.addWaitingFor(id.stringValue()));
    task.optional("payload").ifPresent(payload -> info.setPayload(text(payload)));
    task.optional("result").ifPresent(result -> info.setResult(text(result)));
    task.optional("lock").ifPresent(lock -> info.setLock(lock.stringValue()));
    task.path("locks").forEach(lock -> info.addLocks(lock.stringValue()));
    task.optional("holder").ifPresent(holder -> info.setHolder(holder.stringValue()));
    return info.build();
  }

  private static QueueInfo queue(JsonNode queue) {
    return QueueInfo.newBuilder()
        .setQueue(string(queue, "queue"))
        .setReady(number(queue, "ready"))
        .setDelayed(number(queue, "delayed"))
        .setBlocked(number(queue, "blocked"))
        .setClaimed(number(queue, "claimed"))
        .setOverdue(number(queue, "overdue"))
        .setDead(number(queue, "dead"))
        .setCompleted(number(queue, "completed"))
        .setCancelled(number(queue, "cancelled"))
        .setSettings(settings(queue))
        .build();
  }

  private static TagInfo tag(JsonNode tag) {
    return TagInfo.newBuilder()
        .setTag(string(tag, "tag"))
        .setReady(number(tag, "ready"))
        .setDelayed(number(tag, "delayed"))
        .setBlocked(number(tag, "blocked"))
        .setClaimed(number(tag, "claimed"))
        .setOverdue(number(tag, "overdue"))
        .setDead(number(tag, "dead"))
        .setCompleted(number(tag, "completed"))
        .setCancelled(number(tag, "cancelled"))
        .build();
  }

  private static QueueSettings settings(JsonNode queue) {
    return QueueSettings.newBuilder()
        .setPaused(queue.required("paused").booleanValue())
        .setLeaseMs(number(queue, "lease_ms"))
        .setMaxAttempts(queue.required("max_attempts").intValue())
        .setBackoffMs(number(queue, "backoff_ms"))
        .setMaxBackoffMs(number(queue, "max_backoff_ms"))
        .setOnOverdue(constant(OnOverdue.class, queue, "on_overdue"))
        .build();
  }

  private static <T> List<T> list(JsonNode object, String name, Function<JsonNode, T> read) {
    return object.required(name).valueStream().map(read).toList();
  }

  private static TaskState state(JsonNode object) {
    return constant(TaskState.class, object, "state");
  }

  private static <E extends Enum<E>> E constant(Class<E> type, JsonNode object, String name) {
    return Enum.valueOf(type, string(object, name).toUpperCase(Locale.ROOT));
  }

  private static String string(JsonNode object, String name) {
    return object.required(name).stringValue();
  }

  private static long number(JsonNode object, String name) {
    return object.required(name).longValue();
  }

  private static ByteString text(JsonNode value) {
    return ByteString.copyFrom(JSON.writeValueAsBytes(value));
  }
}
