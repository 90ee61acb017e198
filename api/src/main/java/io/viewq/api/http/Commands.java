package io.viewq.api.http;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Cancel;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimOrder;
import io.viewq.protocol.wire.ClaimTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Completion;
import io.viewq.protocol.wire.Configure;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.Expected;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.OnOverdue;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.ReadEvents;
import io.viewq.protocol.wire.Release;
import io.viewq.protocol.wire.Requeue;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Update;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.state.validation.Fields;
import io.viewq.state.validation.InvalidRequestException;
import org.jspecify.annotations.Nullable;

/** The JSON form of each command. The rules for the values are validation's, and come later. */
final class Commands {
  /** Reads one verb's body into a write. */
  interface Decoder {
    Write.Builder decode(byte[] body, Write.Builder write) throws InvalidRequestException;
  }

  static final String VERBS =
      "enqueue, claim, complete, requeue, extend, cancel, release, update, configure";

  // An empty worker is checked here because the native message takes it for an absent one.
  static final Shape<OpenSession.Builder> OPEN_SESSION =
      Shape.<OpenSession.Builder>empty()
          .optional("worker", (to, json) -> to.setWorker(Fields.name("worker", json.string())));

  static final Shape<ReadEvents.Builder> READ_EVENTS =
      Shape.<ReadEvents.Builder>empty()
          .optional("zone_prefix", (to, json) -> to.setZonePrefix(json.string()))
          .optional("after", (to, json) -> to.setAfter(json.string()))
          .optional("limit", (to, json) -> to.setLimit(json.int32()))
          .optional("wait_ms", (to, json) -> to.setWaitMs(json.int32()));

  static final Shape<Resume.Builder> RESUME =
      Shape.<Resume.Builder>empty()
          .required("group", (to, json) -> to.setGroup(json.int32()))
          .required("era", (to, json) -> to.setEra(json.int64()))
          .optional("zone_prefix", (to, json) -> to.setZonePrefix(json.string()));

  static final Shape<NewTask.Builder> NEW_TASK =
      Shape.<NewTask.Builder>empty()
          .optional("id", (to, json) -> to.setId(json.string()))
          .required("payload", (to, json) -> to.setPayload(json.verbatim()))
          .optional("priority", (to, json) -> to.setPriority(json.int64()))
          .optional("delay_ms", (to, json) -> to.setDelayMs(json.int64()))
          .optional("after", Commands::readAfter)
          .optional("lock", (to, json) -> to.setLock(json.string()))
          .optional("reply_to", (to, json) -> to.setReplyTo(json.string()))
          .optional("tag", (to, json) -> to.setTag(json.string()));

  private static final Shape<Enqueue.Builder> ENQUEUE =
      Shape.<Enqueue.Builder>empty()
          .required("queue", (to, json) -> to.setQueue(json.string()))
          .required("tasks", Commands::readTasks)
          .optional("reopen_cancelled", (to, json) -> to.setReopenCancelled(json.bool()));

  private static final Shape<Claim.Builder> NEXT =
      Shape.<Claim.Builder>empty()
          .required("queues", Commands::readQueues)
          .optional("order", Commands::readOrder)
          .optional("max", (to, json) -> to.setMax(json.int32()))
          .optional("lease_ms", (to, json) -> to.setLeaseMs(json.int64()));

  private static final Shape<EitherClaim> CLAIM =
      Shape.<EitherClaim>empty()
          .optional("queues", (to, json) -> readQueues(to.claim, json))
          .optional("order", (to, json) -> readOrder(to.claim, json))
          .optional("max", (to, json) -> to.claim.setMax(json.int32()))
          .optional("lease_ms", (to, json) -> to.claim.setLeaseMs(json.int64()))
          .optional("wait_ms", (to, json) -> to.waitMillis = json.int32())
          .optional("task", (to, json) -> to.task = json.string());

  private static final Shape<Completion.Builder> COMPLETION =
      Shape.<Completion.Builder>empty()
          .required("task", (to, json) -> to.setTask(json.string()))
          .required("token", (to, json) -> to.setToken(json.int64()))
          .optionalJson("result", (to, json) -> to.setResult(json.verbatim()));

  private static final Shape<EitherComplete> COMPLETE =
      Shape.<EitherComplete>empty()
          .optional("task", (to, json) -> to.complete.setTask(taskId(json)))
          .optional("token", (to, json) -> to.token = json.int64())
          .optionalJson("result", (to, json) -> to.complete.setResult(json.verbatim()))
          .optional("tasks", (to, json) -> readCompletions(to.complete, json))
          .optional(
              "next", (to, json) -> to.complete.setNext(json.object(NEXT, Claim.newBuilder())));

  private static final Shape<Where.Builder> WHERE =
      Shape.<Where.Builder>empty()
          .optional("tag", (to, json) -> to.setTag(json.string()))
          .optional("queue", (to, json) -> to.setQueue(json.string()))
          .optional("arrivals", (to, json) -> to.setArrivals(json.int64()))
          .optional("deaths", (to, json) -> to.setDeaths(json.int64()));

  private static final Shape<Requeue.Builder> REQUEUE =
      Shape.<Requeue.Builder>empty()
          .required("task", (to, json) -> to.setTask(json.string()))
          .required("token", (to, json) -> to.setToken(json.int64()))
          .optional("delay_ms", (to, json) -> to.setDelayMs(json.int64()))
          .optional("priority", (to, json) -> to.setPriority(json.int64()))
          .optional("reason", (to, json) -> to.setReason(json.string()))
          .optional("dead", (to, json) -> to.setDead(json.bool()))
          .optional("count_attempt", (to, json) -> to.setCountAttempt(json.bool()));

  private static final Shape<Extend.Builder> EXTEND =
      Shape.<Extend.Builder>empty()
          .required("task", (to, json) -> to.setTask(json.string()))
          .required("token", (to, json) -> to.setToken(json.int64()))
          .optional("lease_ms", (to, json) -> to.setLeaseMs(json.int64()));

  private static final Shape<Cancel.Builder> CANCEL =
      Shape.<Cancel.Builder>empty()
          .optional("task", (to, json) -> to.setTask(taskId(json)))
          .optional("where", (to, json) -> to.setWhere(json.object(WHERE, Where.newBuilder())));

  private static final Shape<Expected.Builder> EXPECTED =
      Shape.<Expected.Builder>empty()
          .optional("state", (to, json) -> to.setState(ZoneRoutes.state(json.string())))
          .optional("holder", (to, json) -> to.setHolder(json.string()))
          .optional("attempt", (to, json) -> to.setAttempt(json.int32()))
          .optional("cancel_requested", (to, json) -> to.setCancelRequested(json.bool()))
          .optional("episode", (to, json) -> to.setEpisode(json.int64()));

  private static final Shape<Release.Builder> RELEASE =
      Shape.<Release.Builder>empty()
          .optional("task", (to, json) -> to.setTask(taskId(json)))
          .optional("where", (to, json) -> to.setWhere(json.object(WHERE, Where.newBuilder())))
          .optional("state", (to, json) -> to.setState(ZoneRoutes.state(json.string())))
          .optional("reason", (to, json) -> to.setReason(json.string()))
          .optional(
              "expect", (to, json) -> to.setExpect(json.object(EXPECTED, Expected.newBuilder())));

  private static final Shape<Update.Builder> UPDATE =
      Shape.<Update.Builder>empty()
          .optional("task", (to, json) -> to.setTask(taskId(json)))
          .optional("where", (to, json) -> to.setWhere(json.object(WHERE, Where.newBuilder())))
          .optional("priority", (to, json) -> to.setPriority(json.int64()))
          .optional("queue", (to, json) -> to.setQueue(json.string()));

  private static final Shape<Configure.Builder> CONFIGURE =
      Shape.<Configure.Builder>empty()
          .required("queue", (to, json) -> to.setQueue(json.string()))
          .optional("paused", (to, json) -> to.setPaused(json.bool()))
          .optional("lease_ms", (to, json) -> to.setLeaseMs(json.int64()))
          .optional("max_attempts", (to, json) -> to.setMaxAttempts(json.int32()))
          .optional("backoff_ms", (to, json) -> to.setBackoffMs(json.int64()))
          .optional("max_backoff_ms", (to, json) -> to.setMaxBackoffMs(json.int64()))
          .optional("on_overdue", (to, json) -> to.setOnOverdueValue(onOverdue(json.string())));

  /** The body of {@code claim}, which is one of two commands. */
  private static final class EitherClaim {
    final Claim.Builder claim = Claim.newBuilder();
    int waitMillis;
    @Nullable String task;

    Write.Builder addTo(Write.Builder write) throws InvalidRequestException {
      write.setWaitMs(waitMillis);
      if (task == null) {
        return write.setClaim(claim);
      }
      if (claim.getQueuesCount() > 0 || claim.hasMax() || claim.getOrder() != ClaimOrder.QUEUES) {
        throw invalid(
            "A claim of one `task` takes neither `queues`, `max` nor `order`. Leave them out.");
      }
      ClaimTask.Builder scanned = ClaimTask.newBuilder().setTask(task);
      if (claim.hasLeaseMs()) {
        scanned.setLeaseMs(claim.getLeaseMs());
      }
      return write.setClaimTask(scanned);
    }
  }

  /** The body of {@code complete}, for one task or for many. */
  private static final class EitherComplete {
    final Complete.Builder complete = Complete.newBuilder();
    @Nullable Long token;

    Write.Builder addTo(Write.Builder write) throws InvalidRequestException {
      if (token == null && !complete.getTask().isEmpty() && complete.getTasksCount() == 0) {
        throw invalid("`token` is missing. Add it.");
      }
      // Later checks cannot tell a token of 0 from none.
      if (token != null && complete.getTasksCount() > 0) {
        throw Fields.outsideTasks();
      }
      return write.setComplete(token == null ? complete : complete.setToken(token));
    }
  }

  private Commands() {}

  /** Returns null if there is no such verb. */
  static @Nullable Decoder decoderOf(String verb) {
    return switch (verb) {
      case "enqueue" ->
          (body, to) -> to.setEnqueue(JsonBody.read(body, ENQUEUE, Enqueue.newBuilder()));
      case "claim" -> (body, to) -> JsonBody.read(body, CLAIM, new EitherClaim()).addTo(to);
      case "complete" ->
          (body, to) -> JsonBody.read(body, COMPLETE, new EitherComplete()).addTo(to);
      case "requeue" ->
          (body, to) -> to.setRequeue(JsonBody.read(body, REQUEUE, Requeue.newBuilder()));
      case "extend" -> (body, to) -> to.setExtend(JsonBody.read(body, EXTEND, Extend.newBuilder()));
      case "cancel" -> (body, to) -> to.setCancel(JsonBody.read(body, CANCEL, Cancel.newBuilder()));
      case "release" ->
          (body, to) -> to.setRelease(JsonBody.read(body, RELEASE, Release.newBuilder()));
      case "update" -> (body, to) -> to.setUpdate(JsonBody.read(body, UPDATE, Update.newBuilder()));
      case "configure" ->
          (body, to) -> to.setConfigure(JsonBody.read(body, CONFIGURE, Configure.newBuilder()));
      default -> null;
    };
  }

  private static void readTasks(Enqueue.Builder enqueue, JsonBody json)
      throws InvalidRequestException {
    json.array(
        Limits.TASKS_PER_REQUEST,
        () -> enqueue.addTasks(json.object(NEW_TASK, NewTask.newBuilder())));
  }

  // As with a worker, the native message takes an empty id or list for an absent one.
  private static String taskId(JsonBody json) throws InvalidRequestException {
    return Fields.taskReference("task", json.string());
  }

  private static void readCompletions(Complete.Builder complete, JsonBody json)
      throws InvalidRequestException {
    json.array(
        Limits.TASKS_PER_REQUEST,
        () -> complete.addTasks(json.object(COMPLETION, Completion.newBuilder())));
    Fields.count("tasks", complete.getTasksCount(), Limits.TASKS_PER_REQUEST);
  }

  static void readAfter(NewTask.Builder task, JsonBody json) throws InvalidRequestException {
    json.array(Limits.AWAITED_TASKS, () -> task.addAfter(json.string()));
  }

  private static void readQueues(Claim.Builder claim, JsonBody json)
      throws InvalidRequestException {
    json.array(Limits.QUEUES_PER_CLAIM, () -> claim.addQueues(json.string()));
  }

  private static void readOrder(Claim.Builder claim, JsonBody json) throws InvalidRequestException {
    claim.setOrderValue(
        switch (json.string()) {
          case "queues" -> ClaimOrder.QUEUES_VALUE;
          case "priority" -> ClaimOrder.PRIORITY_VALUE;
          default -> -1; // Validation refuses it.
        });
  }

  /** Any other word becomes an unknown value, for validation to refuse. */
  private static int onOverdue(String word) {
    return switch (word) {
      case "hold" -> OnOverdue.HOLD_VALUE;
      case "requeue" -> OnOverdue.REQUEUE_VALUE;
      default -> -1;
    };
  }
}
