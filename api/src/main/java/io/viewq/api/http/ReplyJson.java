package io.viewq.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.viewq.protocol.EncodedEvents;
import io.viewq.protocol.LockFields;
import io.viewq.protocol.wire.Changed;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Completed;
import io.viewq.protocol.wire.Configured;
import io.viewq.protocol.wire.EnqueuedTask;
import io.viewq.protocol.wire.EventPage;
import io.viewq.protocol.wire.Failure;
import io.viewq.protocol.wire.Found;
import io.viewq.protocol.wire.LockInfo;
import io.viewq.protocol.wire.OnCancelled;
import io.viewq.protocol.wire.QuarantineInfo;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueSettings;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.Resumed;
import io.viewq.protocol.wire.Sought;
import io.viewq.protocol.wire.TagInfo;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;

/** Turns replies into HTTP responses. */
public final class ReplyJson {
  private static final long MILLIS_PER_SECOND = 1_000;

  private ReplyJson() {}

  /** Returns the JSON that the HTTP API gives for a reply. */
  public static byte[] bodyOf(Reply reply) {
    return responseTo(reply).body();
  }

  static Response responseTo(Reply reply) {
    HttpResponseStatus status = statusOf(reply);
    Response response = Response.json(status, json -> reply(json, reply));
    if (asksToRetryAfter(status)) {
      long seconds = Math.ceilDiv(reply.getFailure().getRetryAfterMs(), MILLIS_PER_SECOND);
      return response.with("Retry-After", Long.toString(Math.max(1, seconds)));
    }
    return status.equals(HttpResponseStatus.UNAUTHORIZED)
        ? response.with("WWW-Authenticate", "Bearer")
        : response;
  }

  static boolean asksToRetryAfter(HttpResponseStatus status) {
    return status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)
        || status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)
        || status.equals(HttpResponseStatus.INSUFFICIENT_STORAGE);
  }

  private static HttpResponseStatus statusOf(Reply reply) {
    if (!reply.hasFailure()) {
      return HttpResponseStatus.OK;
    }
    return switch (reply.getFailure().getCode()) {
      case INVALID_REQUEST -> HttpResponseStatus.BAD_REQUEST;
      case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
      case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
      case TASK_NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
      case STALE_TOKEN, TASK_UNAVAILABLE, OPERATION_ABORTED, GENERATION_MISMATCH ->
          HttpResponseStatus.CONFLICT;
      case SESSION_SUPERSEDED, OPERATION_EXPIRED, SESSION_EXPIRED, EVENTS_EXPIRED ->
          HttpResponseStatus.GONE;
      case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case OPERATION_MISMATCH -> HttpResponseStatus.UNPROCESSABLE_ENTITY;
      case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case NO_QUORUM -> HttpResponseStatus.SERVICE_UNAVAILABLE;
      case OUTCOME_UNKNOWN -> HttpResponseStatus.GATEWAY_TIMEOUT;
      case DISK_FULL -> HttpResponseStatus.INSUFFICIENT_STORAGE;
      // No HTTP request has an `after`, so none can be out of order.
      case OUT_OF_ORDER, ERROR_CODE_UNSPECIFIED, UNRECOGNIZED ->
          HttpResponseStatus.INTERNAL_SERVER_ERROR;
    };
  }

  private static void reply(JsonWriter json, Reply reply) {
    result(json, reply);
    if (reply.getPosition() != 0
        || !(reply.hasFailure() || reply.hasFound() || reply.hasEvents())) {
      json.put("position", reply.getPosition());
    }
    if (reply.getReplayed()) {
      json.put("replayed", true);
    }
    boolean isClaim = reply.hasClaims() || reply.getCompleted().hasNext();
    if ((isClaim && reply.getReplayed()) || reply.getRevokedCount() > 0) {
      json.strings("revoked", reply.getRevokedList());
    }
  }

  private static void result(JsonWriter json, Reply reply) {
    switch (reply.getKindCase()) {
      case FAILURE -> json.object("error", error -> failure(error, reply.getFailure()));
      case ENQUEUED ->
          json.objects("tasks", reply.getEnqueued().getTasksList(), ReplyJson::enqueued);
      case CLAIMS -> json.objects("tasks", reply.getClaims().getTasksList(), ReplyJson::claim);
      case COMPLETED -> completed(json, reply.getCompleted());
      case CHANGED -> changed(json, reply.getChanged());
      case CONFIGURED -> configured(json, reply.getConfigured());
      case SESSION_OPENED ->
          json.put("session", reply.getSessionOpened().getSession())
              .put("worker", reply.getSessionOpened().getWorker())
              .objects("held", reply.getSessionOpened().getHeldList(), ReplyJson::claim)
              .putIfSet("held_truncated", reply.getSessionOpened().getHeldTruncated());
      case RESOLVED -> resolved(json, reply.getResolved());
      case TASK -> task(json, reply.getTask());
      case QUEUE -> queue(json, reply.getQueue());
      case QUEUES -> json.objects("queues", reply.getQueues().getQueuesList(), ReplyJson::queue);
      case TASKS ->
          json.objects("tasks", reply.getTasks().getTasksList(), ReplyJson::task)
              .putIf(reply.getTasks().hasNext(), "next", reply.getTasks().getNext());
      case WORKER ->
          json.put("worker", reply.getWorker().getWorker())
              .put("generation", reply.getWorker().getGeneration())
              .objects("held", reply.getWorker().getHeldList(), ReplyJson::claim)
              .putIfSet("held_truncated", reply.getWorker().getHeldTruncated());
      case RECALLED ->
          json.put("cancelled", reply.getRecalled().getCancelled())
              .put("cancel_requested", reply.getRecalled().getCancelRequested());
      case UPDATED -> json.put("updated", reply.getUpdated());
      case RELEASED -> json.put("released", reply.getReleased());
      case TAG -> tag(json, reply.getTag());
      case LOCK -> lock(json, reply.getLock());
      case FOUND -> found(json, reply.getFound());
      case HISTORY ->
          EventJson.writeAll(json, EncodedEvents.of(reply.getHistory().getEventsList()));
      case EVENTS -> events(json, reply.getEvents(), /* isOfAllZones= */ reply.getPosition() == 0);
      case RESUMED -> resumed(json, reply.getResumed());
      case CLUSTER, KIND_NOT_SET ->
          throw new IllegalArgumentException("No zone replies with " + reply.getKindCase());
    }
  }

  private static void failure(JsonWriter json, Failure failure) {
    json.put("code", failure.getCode()).put("message", failure.getMessage());
    if (failure.hasState()) {
      json.put("state", failure.getState());
    }
    json.putIf(failure.hasHolder(), "holder", failure.getHolder())
        .stringsIfAny("locks", failure.getLocksList())
        .putIf(failure.hasTask(), "task", failure.getTask())
        .putIf(failure.hasNext(), "next", failure.getNext());
    switch (failure.getCause()) {
      case QUARANTINED, CYCLE, TOO_MANY_STEPS, NOT_BLOCKED -> json.put("cause", failure.getCause());
      default -> {} // The others are for nodes and the native clients.
    }
    if (failure.hasGeneration()) {
      json.put("generation", failure.getGeneration());
    }
  }

  private static void claim(JsonWriter json, ClaimedTask task) {
    json.put("id", task.getId())
        .put("queue", task.getQueue())
        .verbatim("payload", task.getPayload())
        .put("priority", task.getPriority())
        .put("attempt", task.getAttempt())
        .put("token", task.getToken())
        .put("lease_ms", task.getLeaseMs())
        .putIf(task.hasLock(), "lock", task.getLock())
        .stringsIfAny("locks", task.getLocksList())
        .putIf(task.hasTag(), "tag", task.getTag())
        .timeIf(task.hasEnqueuedAtMs(), "enqueued_at", task.getEnqueuedAtMs());
    if (task.hasResumed()) {
      json.put("resumed", task.getResumed());
    }
  }

  private static void enqueued(JsonWriter json, EnqueuedTask task) {
    json.put("id", task.getId()).put("created", task.getCreated());
    if (task.hasState()) {
      json.put("state", task.getState());
    }
    if (task.getConflict()) {
      json.put("conflict", true);
    }
  }

  private static void completed(JsonWriter json, Completed completed) {
    if (completed.getCount() > 0) {
      json.put("completed", completed.getCount());
    } else {
      json.put("state", TaskState.COMPLETED);
    }
    if (completed.hasNext()) {
      json.objects("tasks", completed.getNext().getTasksList(), ReplyJson::claim);
    }
  }

  private static void changed(JsonWriter json, Changed changed) {
    json.put("state", changed.getState());
    if (changed.hasCancelRequested()) {
      json.put("cancel_requested", changed.getCancelRequested());
    }
  }

  private static void resolved(JsonWriter json, Resolved resolved) {
    if (resolved.hasOriginal()) {
      json.put("outcome", "done")
          .put("status", statusOf(resolved.getOriginal()).code())
          .object("result", result -> reply(result, resolved.getOriginal()));
    } else {
      json.put("outcome", resolved.getUndecided() ? "undecided" : "aborted");
    }
  }

  private static void configured(JsonWriter json, Configured configured) {
    if (configured.hasLock()) {
      json.put("lock", configured.getLock()).put("capacity", configured.getCapacity());
    } else {
      settings(json.put("queue", configured.getQueue()), configured.getSettings());
    }
  }

  private static void lock(JsonWriter json, LockInfo sent) {
    LockInfo lock = LockFields.withHolders(sent);
    json.put("lock", lock.getLock())
        .put("capacity", lock.getCapacity())
        .put("held", lock.getHeld())
        .objects("holders", lock.getHoldersList(), ReplyJson::task);
    if (lock.hasTask()) {
      json.put("holder", lock.getTask().getHolder())
          .object("task", out -> task(out, lock.getTask()));
    }
  }

  private static void resumed(JsonWriter json, Resumed resumed) {
    if (resumed.hasQuarantine()) {
      json.object("quarantine", left -> quarantine(left, resumed.getQuarantine()));
    }
  }

  private static void quarantine(JsonWriter json, QuarantineInfo quarantine) {
    json.put("group", quarantine.getGroup())
        .put("era", quarantine.getEra())
        .put("kept_position", quarantine.getKeptPosition())
        .strings("resumed_prefixes", quarantine.getResumedPrefixesList());
  }

  private static void found(JsonWriter json, Found found) {
    if (found.getSought() == Sought.ALL_QUEUES) {
      json.objects("queues", found.getQueuesList(), ReplyJson::queue);
    } else if (found.getSought() == Sought.QUARANTINES) {
      json.objects("quarantines", found.getQuarantinesList(), ReplyJson::quarantine);
    } else {
      json.objects("tasks", found.getTasksList(), ReplyJson::task);
    }
    json.numbers("unavailable_groups", found.getUnavailableGroupsList())
        .putIf(!found.getZonePrefix().isEmpty(), "zone_prefix", found.getZonePrefix())
        .putIf(found.hasNext(), "next", found.getNext());
  }

  private static void task(JsonWriter json, TaskInfo task) {
    json.putIf(task.hasZone(), "zone", task.getZone())
        .put("id", task.getId())
        .put("queue", task.getQueue())
        .put("state", task.getState())
        .put("priority", task.getPriority())
        .put("attempt", task.getAttempt())
        .put("cancel_requested", task.getCancelRequested())
        .putIf(task.hasLock(), "lock", task.getLock())
        .stringsIfAny("locks", task.getLocksList())
        .putIf(task.hasTag(), "tag", task.getTag())
        .putIf(task.hasHolder(), "holder", task.getHolder())
        .putIf(task.hasReason(), "reason", task.getReason())
        .timeIf(task.hasEnqueuedAtMs(), "enqueued_at", task.getEnqueuedAtMs())
        .timeIf(task.hasClaimedAtMs(), "claimed_at", task.getClaimedAtMs())
        .timeIf(task.hasFinishedAtMs(), "finished_at", task.getFinishedAtMs())
        .timeIf(task.hasDueAtMs(), "due_at", task.getDueAtMs())
        .putIfSet("crash_looping", task.getCrashLooping());
    if (task.getWaitingForCount() > 0) {
      json.strings("waiting_for", task.getWaitingForList());
    }
    if (task.getOnCancelled() == OnCancelled.CONTINUE) {
      json.put("on_cancelled", task.getOnCancelled());
    }
    if (task.getResumed() > 0) {
      json.put("resumed", task.getResumed());
    }
    if (task.hasEpisode()) {
      json.put("episode", task.getEpisode());
    }
    if (task.hasPayload()) {
      json.verbatim("payload", task.getPayload());
    }
    if (task.hasResult()) {
      json.verbatim("result", task.getResult());
    }
  }

  private static void events(JsonWriter json, EventPage page, boolean isOfAllZones) {
    EventJson.writeAll(json, EncodedEvents.in(page))
        .put("next", page.getNext())
        .put("more", page.getMore());
    if (isOfAllZones) {
      json.numbers("unavailable_groups", page.getUnavailableGroupsList());
    }
  }

  private static void queue(JsonWriter json, QueueInfo queue) {
    json.putIf(queue.hasZone(), "zone", queue.getZone())
        .put("queue", queue.getQueue())
        .put("ready", queue.getReady())
        .put("delayed", queue.getDelayed())
        .put("blocked", queue.getBlocked())
        .put("claimed", queue.getClaimed())
        .put("overdue", queue.getOverdue())
        .put("dead", queue.getDead())
        .put("completed", queue.getCompleted())
        .put("cancelled", queue.getCancelled());

    if (queue.getCrashLooping() > 0) {
      json.put("crash_looping", queue.getCrashLooping());
    }
    if (queue.hasOldestReadyMs()) {
      json.put("oldest_ready_ms", queue.getOldestReadyMs());
    }
    if (queue.getOldestReadyIsBound()) {
      json.put("oldest_ready_is_bound", true);
    }
    if (queue.hasArrivals()) {
      json.put("arrivals", queue.getArrivals()).put("deaths", queue.getDeaths());
    }
    if (queue.hasGroup()) {
      json.put("group", queue.getGroup())
          .put("site", queue.getSite())
          .put("zone_writes_per_second", queue.getZoneWritesPerSecond());
    }
    settings(json.putIfSet("quarantined", queue.getQuarantined()), queue.getSettings());
  }

  private static void tag(JsonWriter json, TagInfo tag) {
    json.put("tag", tag.getTag())
        .put("ready", tag.getReady())
        .put("delayed", tag.getDelayed())
        .put("blocked", tag.getBlocked())
        .put("claimed", tag.getClaimed())
        .put("overdue", tag.getOverdue())
        .put("dead", tag.getDead())
        .put("completed", tag.getCompleted())
        .put("cancelled", tag.getCancelled());
    if (tag.hasArrivals()) {
      json.put("arrivals", tag.getArrivals()).put("deaths", tag.getDeaths());
    }
  }

  private static void settings(JsonWriter json, QueueSettings settings) {
    json.put("paused", settings.getPaused())
        .put("lease_ms", settings.getLeaseMs())
        .put("max_attempts", settings.getMaxAttempts())
        .put("on_overdue", settings.getOnOverdue());
    if (settings.hasBackoffMs()) {
      json.put("backoff_ms", settings.getBackoffMs())
          .put("max_backoff_ms", settings.getMaxBackoffMs());
    }
    if (settings.hasRequeueGraceMs()) {
      json.put("requeue_grace_ms", settings.getRequeueGraceMs());
    }
  }
}
