package io.viewq.lab.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.viewq.cluster.config.Address;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.util.RawValue;

/** Spells requests as the HTTP API's manual does. */
public final class HttpRequests {
  private HttpRequests() {}

  public static HttpRequest.Builder of(Request request, String scheme, Address node) {
    String zone = scheme + "://" + node + "/v1/zones/" + escape(request.getZone()) + "/";
    return switch (request.getKindCase()) {
      case WRITE -> {
        Write write = request.getWrite();
        String verb = write.hasClaimTask() ? "claim" : word(write.getCommandCase());
        yield post(zone + verb, write.getSession() + ":" + write.getSeq(), body(write));
      }
      case OPEN_SESSION -> {
        OpenSession open = request.getOpenSession();
        HttpRequest.Builder bare =
            post(zone + "sessions", open.getKey(), new Body().put("worker", open.getWorker()));
        yield open.hasReplaces()
            ? bare.header("Viewq-Replaces", Long.toString(open.getReplaces()))
            : bare;
      }
      case RESOLVE -> {
        Resolve resolve = request.getResolve();
        yield post(zone + "resolve", resolve.getSession() + ":" + resolve.getSeq(), new Body());
      }
      case GET_TASK -> at(zone + "tasks/" + escape(request.getGetTask().getTask()));
      case GET_TAG -> at(zone + "tags/" + escape(request.getGetTag().getTag()));
      case GET_QUEUE -> at(zone + "queues/" + escape(request.getGetQueue().getQueue()));
      case LIST_QUEUES -> at(zone + "queues");
      case LIST_TASKS -> at(zone + listing(request.getListTasks()));
      case READ_EVENTS -> {
        ReadEvents read = request.getReadEvents();
        String feed =
            request.getZone().isEmpty()
                ? "%s://%s/v1/events?zone_prefix=%s&"
                    .formatted(scheme, node, escape(read.getZonePrefix()))
                : zone + "events?";
        yield at(feed + paging(read));
      }
      case GET_WORKER -> at(zone + "workers/" + escape(request.getGetWorker().getWorker()));
      case GET_LOCK -> at(zone + "locks/" + escape(request.getGetLock().getLock()));
      default -> throw new IllegalArgumentException(request.getKindCase() + " has no zone's path");
    };
  }

  private static String paging(ReadEvents read) {
    return "wait_ms="
        + read.getWaitMs()
        + (read.hasLimit() ? "&limit=" + read.getLimit() : "")
        + (read.hasAfter() ? "&after=" + escape(read.getAfter()) : "");
  }

  private static String listing(ListTasks list) {
    return "%s/tasks?state=%s&limit=%d%s"
        .formatted(
            list.hasTag() ? "tags/" + escape(list.getTag()) : "queues/" + escape(list.getQueue()),
            word(list.getState()),
            list.getLimit(),
            list.hasAfter() ? "&after=" + escape(list.getAfter()) : "");
  }

  private static Body body(Write write) {
    return switch (write.getCommandCase()) {
      case ENQUEUE ->
          new Body()
              .put("queue", write.getEnqueue().getQueue())
              .put("reopen_cancelled", write.getEnqueue().getReopenCancelled())
              .put(
                  "tasks",
                  write.getEnqueue().getTasksList().stream().map(t -> body(t).fields).toList());
      case CLAIM -> body(write.getClaim()).put("wait_ms", write.getWaitMs());
      case CLAIM_TASK -> {
        ClaimTask claim = write.getClaimTask();
        yield about(claim.getTask()).putIf(claim.hasLeaseMs(), "lease_ms", claim.getLeaseMs());
      }
      case COMPLETE -> {
        Complete complete = write.getComplete();
        Body tasks =
            complete.getTasksCount() > 0
                ? new Body()
                    .put(
                        "tasks",
                        complete.getTasksList().stream().map(it -> completion(it).fields).toList())
                : about(complete.getTask())
                    .put("token", complete.getToken())
                    .putIf(complete.hasResult(), "result", raw(complete.getResult()));
        yield tasks.putIf(complete.hasNext(), "next", body(complete.getNext()).fields);
      }
      case REQUEUE -> {
        Requeue requeue = write.getRequeue();
        yield about(requeue.getTask())
            .put("token", requeue.getToken())
            .putIf(requeue.hasDelayMs(), "delay_ms", requeue.getDelayMs())
            .putIf(requeue.getDead(), "dead", true)
            .putIf(requeue.hasCountAttempt(), "count_attempt", requeue.getCountAttempt())
            .putIf(requeue.hasPriority(), "priority", requeue.getPriority());
      }
      case EXTEND -> {
        Extend extend = write.getExtend();
        yield about(extend.getTask())
            .put("token", extend.getToken())
            .putIf(extend.hasLeaseMs(), "lease_ms", extend.getLeaseMs());
      }
      case CANCEL -> about(write.getCancel().getTask(), write.getCancel().getWhere());
      case RELEASE ->
          about(write.getRelease().getTask(), write.getRelease().getWhere())
              .putIf(write.getRelease().hasState(), "state", word(write.getRelease().getState()))
              .putIf(
                  write.getRelease().hasExpect(),
                  "expect",
                  body(write.getRelease().getExpect()).fields);
      case UPDATE -> {
        Update update = write.getUpdate();
        yield about(update.getTask(), update.getWhere())
            .putIf(update.hasPriority(), "priority", update.getPriority())
            .putIf(update.hasQueue(), "queue", update.getQueue())
            .putIf(update.getAddAfterCount() > 0, "add_after", update.getAddAfterList());
      }
      case CONFIGURE -> body(write.getConfigure());
      case COMMAND_NOT_SET -> throw new IllegalArgumentException("a write has no command");
    };
  }

  private static Body body(NewTask task) {
    return new Body()
        .putIf(task.hasId(), "id", task.getId())
        .put("payload", raw(task.getPayload()))
        .put("priority", task.getPriority())
        .put("delay_ms", task.getDelayMs())
        .putIf(task.hasTag(), "tag", task.getTag())
        .putIf(task.hasLock(), "lock", task.getLock())
        .putIf(task.getLocksCount() > 0, "locks", task.getLocksList())
        .putIf(task.getAfterCount() > 0, "after", task.getAfterList())
        .putIf(task.getOnCancelledValue() != 0, "on_cancelled", word(task.getOnCancelled()))
        .putIf(task.hasReplyTo(), "reply_to", task.getReplyTo());
  }

  private static Body body(Expected expected) {
    return new Body()
        .putIf(expected.hasState(), "state", word(expected.getState()))
        .putIf(expected.hasHolder(), "holder", expected.getHolder())
        .putIf(expected.hasAttempt(), "attempt", expected.getAttempt());
  }

  private static Body body(Claim claim) {
    return new Body()
        .put("queues", claim.getQueuesList())
        .putIf(claim.getOrderValue() != 0, "order", word(claim.getOrder()))
        .putIf(claim.hasMax(), "max", claim.getMax())
        .putIf(claim.hasLeaseMs(), "lease_ms", claim.getLeaseMs());
  }

  private static Body body(Configure configure) {
    return new Body()
        .putIf(!configure.hasLock(), "queue", configure.getQueue())
        .putIf(configure.hasLock(), "lock", configure.getLock())
        .putIf(configure.hasCapacity(), "capacity", configure.getCapacity())
        .putIf(configure.hasPaused(), "paused", configure.getPaused())
        .putIf(configure.hasLeaseMs(), "lease_ms", configure.getLeaseMs())
        .putIf(configure.hasMaxAttempts(), "max_attempts", configure.getMaxAttempts())
        .putIf(configure.hasBackoffMs(), "backoff_ms", configure.getBackoffMs())
        .putIf(configure.hasMaxBackoffMs(), "max_backoff_ms", configure.getMaxBackoffMs())
        .putIf(configure.hasOnOverdue(), "on_overdue", word(configure.getOnOverdue()));
  }

  private static Body completion(Completion one) {
    return about(one.getTask())
        .put("token", one.getToken())
        .putIf(one.hasResult(), "result", raw(one.getResult()));
  }

  private static Body about(String task, Where where) {
    return where.hasTag() ? new Body().put("where", Map.of("tag", where.getTag())) : about(task);
  }

  private static Body about(String task) {
    return new Body().put("task", task);
  }

  private static HttpRequest.Builder at(String url) {
    return HttpRequest.newBuilder(URI.create(url));
  }

  private static HttpRequest.Builder post(String url, String key, Body body) {
    return at(url)
        .header("Idempotency-Key", key)
        .POST(
            HttpRequest.BodyPublishers.ofString(HttpReplies.JSON.writeValueAsString(body.fields)));
  }

  private static RawValue raw(ByteString json) {
    return new RawValue(json.toStringUtf8());
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static String escape(String name) {
    return URLEncoder.encode(name, UTF_8).replace("+", "%20");
  }

  private static final class Body {
    private final Map<String, Object> fields = new LinkedHashMap<>();

    Body put(String name, Object value) {
      fields.put(name, value);
      return this;
    }

    Body putIf(boolean present, String name, Object value) {
      return present ? put(name, value) : this;
    }
  }
}
