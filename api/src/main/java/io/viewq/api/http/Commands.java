package io.viewq.api.http;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import com.google.protobuf.CodedOutputStream;
import io.viewq.protocol.Limits;
import io.viewq.protocol.WireWriter;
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
import io.viewq.protocol.wire.OnCancelled;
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
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of each command. A write's goes straight into the frame that the native port would
 * get. The rules for the values are validation's, and come later.
 */
final class Commands {
  /** Reads one verb's body, and appends it to the fields of a {@code Write}. */
  interface Decoder {
    void decode(byte[] body, WireWriter write) throws InvalidRequestException;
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

  static final Shape<WireWriter> NEW_TASK =
      Shape.<WireWriter>empty()
          .optional("id", text(NewTask.ID_FIELD_NUMBER))
          .required("payload", verbatim(NewTask.PAYLOAD_FIELD_NUMBER))
          .optional("priority", sint64(NewTask.PRIORITY_FIELD_NUMBER))
          .optional("delay_ms", int64(NewTask.DELAY_MS_FIELD_NUMBER))
          .optional("after", Commands::readAfter)
          .optional("on_cancelled", Commands::readOnCancelled)
          .optional("lock", text(NewTask.LOCK_FIELD_NUMBER))
          .optional("locks", Commands::readLocks)
          .optional("reply_to", text(NewTask.REPLY_TO_FIELD_NUMBER))
          .optional("tag", text(NewTask.TAG_FIELD_NUMBER));

  private static final Shape<WireWriter> ENQUEUE =
      Shape.<WireWriter>empty()
          .required("queue", text(Enqueue.QUEUE_FIELD_NUMBER))
          .required("tasks", (to, json) -> readEach(to, json, Enqueue.TASKS_FIELD_NUMBER, NEW_TASK))
          .optional("reopen_cancelled", bool(Enqueue.REOPEN_CANCELLED_FIELD_NUMBER));

  private static final Shape<WireWriter> NEXT =
      Shape.<WireWriter>empty()
          .required("queues", Commands::readQueues)
          .optional("order", Commands::readOrder)
          .optional("max", int32(Claim.MAX_FIELD_NUMBER))
          .optional("lease_ms", int64(Claim.LEASE_MS_FIELD_NUMBER));

  private static final Shape<EitherClaim> CLAIM =
      Shape.<EitherClaim>empty()
          .optional("queues", (to, json) -> readQueues(to.out, json))
          .optional("order", (to, json) -> readOrder(to.out, json))
          .optional("max", (to, json) -> to.out.number(Claim.MAX_FIELD_NUMBER, json.int32()))
          .optional("lease_ms", (to, json) -> to.leaseMillis = json.int64())
          .optional("wait_ms", (to, json) -> to.waitMillis = json.int32())
          .optional("task", (to, json) -> to.task = json.string());

  private static final Shape<WireWriter> COMPLETION =
      Shape.<WireWriter>empty()
          .required("task", text(Completion.TASK_FIELD_NUMBER))
          .required("token", int64(Completion.TOKEN_FIELD_NUMBER))
          .optionalJson("result", verbatim(Completion.RESULT_FIELD_NUMBER));

  private static final Shape<EitherComplete> COMPLETE =
      Shape.<EitherComplete>empty()
          .optional("task", EitherComplete::readTask)
          .optional("token", EitherComplete::readToken)
          .optionalJson(
              "result", (to, json) -> to.out.text(Complete.RESULT_FIELD_NUMBER, json.verbatim()))
          .optional("tasks", EitherComplete::readTasks)
          .optional(
              "next", (to, json) -> readObject(to.out, json, Complete.NEXT_FIELD_NUMBER, NEXT));

  private static final Shape<WireWriter> WHERE =
      Shape.<WireWriter>empty()
          .optional("tag", text(Where.TAG_FIELD_NUMBER))
          .optional("queue", text(Where.QUEUE_FIELD_NUMBER))
          .optional("arrivals", int64(Where.ARRIVALS_FIELD_NUMBER))
          .optional("deaths", int64(Where.DEATHS_FIELD_NUMBER));

  private static final Shape<WireWriter> REQUEUE =
      Shape.<WireWriter>empty()
          .required("task", text(Requeue.TASK_FIELD_NUMBER))
          .required("token", int64(Requeue.TOKEN_FIELD_NUMBER))
          .optional("delay_ms", int64(Requeue.DELAY_MS_FIELD_NUMBER))
          .optional("priority", sint64(Requeue.PRIORITY_FIELD_NUMBER))
          .optional("reason", text(Requeue.REASON_FIELD_NUMBER))
          .optional("dead", bool(Requeue.DEAD_FIELD_NUMBER))
          .optional("count_attempt", bool(Requeue.COUNT_ATTEMPT_FIELD_NUMBER));

  private static final Shape<WireWriter> EXTEND =
      Shape.<WireWriter>empty()
          .required("task", text(Extend.TASK_FIELD_NUMBER))
          .required("token", int64(Extend.TOKEN_FIELD_NUMBER))
          .optional("lease_ms", int64(Extend.LEASE_MS_FIELD_NUMBER));

  private static final Shape<WireWriter> CANCEL =
      Shape.<WireWriter>empty()
          .optional("task", taskId(Cancel.TASK_FIELD_NUMBER))
          .optional("where", object(Cancel.WHERE_FIELD_NUMBER, WHERE));

  private static final Shape<WireWriter> EXPECTED =
      Shape.<WireWriter>empty()
          .optional("state", state(Expected.STATE_FIELD_NUMBER))
          .optional("holder", text(Expected.HOLDER_FIELD_NUMBER))
          .optional("attempt", int32(Expected.ATTEMPT_FIELD_NUMBER))
          .optional("cancel_requested", bool(Expected.CANCEL_REQUESTED_FIELD_NUMBER))
          .optional("episode", int64(Expected.EPISODE_FIELD_NUMBER));

  private static final Shape<WireWriter> RELEASE =
      Shape.<WireWriter>empty()
          .optional("task", taskId(Release.TASK_FIELD_NUMBER))
          .optional("where", object(Release.WHERE_FIELD_NUMBER, WHERE))
          .optional("state", state(Release.STATE_FIELD_NUMBER))
          .optional("reason", text(Release.REASON_FIELD_NUMBER))
          .optional("expect", object(Release.EXPECT_FIELD_NUMBER, EXPECTED));

  private static final Shape<WireWriter> UPDATE =
      Shape.<WireWriter>empty()
          .optional("task", taskId(Update.TASK_FIELD_NUMBER))
          .optional("where", object(Update.WHERE_FIELD_NUMBER, WHERE))
          .optional("priority", sint64(Update.PRIORITY_FIELD_NUMBER))
          .optional("queue", text(Update.QUEUE_FIELD_NUMBER))
          .optional("add_after", Commands::readAddedSteps);

  private static final Shape<WireWriter> CONFIGURE =
      Shape.<WireWriter>empty()
          .optional("queue", text(Configure.QUEUE_FIELD_NUMBER))
          .optional("lock", text(Configure.LOCK_FIELD_NUMBER))
          .optional("capacity", int32(Configure.CAPACITY_FIELD_NUMBER))
          .optional("paused", bool(Configure.PAUSED_FIELD_NUMBER))
          .optional("lease_ms", int64(Configure.LEASE_MS_FIELD_NUMBER))
          .optional("max_attempts", int32(Configure.MAX_ATTEMPTS_FIELD_NUMBER))
          .optional("backoff_ms", int64(Configure.BACKOFF_MS_FIELD_NUMBER))
          .optional("max_backoff_ms", int64(Configure.MAX_BACKOFF_MS_FIELD_NUMBER))
          .optional("requeue_grace_ms", int64(Configure.REQUEUE_GRACE_MS_FIELD_NUMBER))
          .optional(
              "on_overdue",
              (to, json) -> to.number(Configure.ON_OVERDUE_FIELD_NUMBER, onOverdue(json.string())));

  /** The body of {@code claim}, which is one of two commands. */
  private static final class EitherClaim {
    final WireWriter out;
    @Nullable Long leaseMillis;
    int waitMillis;
    @Nullable String task;

    EitherClaim(WireWriter out) {
      this.out = out;
    }

    void read(byte[] body) throws InvalidRequestException {
      int before = out.size();
      int start = out.begin(Write.CLAIM_FIELD_NUMBER);
      JsonBody.read(body, CLAIM, this);
      if (task != null) {
        if (out.size() > start) {
          throw invalid(
              "A claim of one `task` takes neither `queues`, `max` nor `order`. Leave them out.");
        }
        start = out.truncate(before).begin(Write.CLAIM_TASK_FIELD_NUMBER);
        out.text(ClaimTask.TASK_FIELD_NUMBER, task);
      }
      if (leaseMillis != null) {
        out.number(
            task == null ? Claim.LEASE_MS_FIELD_NUMBER : ClaimTask.LEASE_MS_FIELD_NUMBER,
            leaseMillis);
      }
      out.end(start);
      out.numberUnlessZero(Write.WAIT_MS_FIELD_NUMBER, waitMillis);
    }
  }

  /** The body of {@code complete}, for one task or for many. */
  private static final class EitherComplete {
    final WireWriter out;
    boolean hasTask;
    boolean hasToken;
    boolean hasTasks;

    EitherComplete(WireWriter out) {
      this.out = out;
    }

    void read(byte[] body) throws InvalidRequestException {
      int start = out.begin(Write.COMPLETE_FIELD_NUMBER);
      JsonBody.read(body, COMPLETE, this);
      if (hasTask && !hasToken && !hasTasks) {
        throw invalid("`token` is missing. Add it.");
      }
      // Later checks cannot tell a token of 0 from none.
      if (hasToken && hasTasks) {
        throw Fields.outsideTasks();
      }
      out.end(start);
    }

    void readTask(JsonBody json) throws InvalidRequestException {
      hasTask = true;
      out.text(Complete.TASK_FIELD_NUMBER, readTaskId(json));
    }

    void readToken(JsonBody json) throws InvalidRequestException {
      hasToken = true;
      out.number(Complete.TOKEN_FIELD_NUMBER, json.int64());
    }

    void readTasks(JsonBody json) throws InvalidRequestException {
      hasTasks = true;
      Fields.count(
          "tasks",
          readEach(out, json, Complete.TASKS_FIELD_NUMBER, COMPLETION),
          Limits.TASKS_PER_REQUEST);
    }
  }

  private static final Map<String, Decoder> DECODERS =
      Map.of(
          "enqueue", command(Write.ENQUEUE_FIELD_NUMBER, ENQUEUE),
          "claim", (body, to) -> new EitherClaim(to).read(body),
          "complete", (body, to) -> new EitherComplete(to).read(body),
          "requeue", command(Write.REQUEUE_FIELD_NUMBER, REQUEUE),
          "extend", command(Write.EXTEND_FIELD_NUMBER, EXTEND),
          "cancel", command(Write.CANCEL_FIELD_NUMBER, CANCEL),
          "release", command(Write.RELEASE_FIELD_NUMBER, RELEASE),
          "update", command(Write.UPDATE_FIELD_NUMBER, UPDATE),
          "configure", command(Write.CONFIGURE_FIELD_NUMBER, CONFIGURE));

  private Commands() {}

  /** Returns null if there is no such verb. */
  static @Nullable Decoder decoderOf(String verb) {
    return DECODERS.get(verb);
  }

  private static Decoder command(int field, Shape<WireWriter> shape) {
    return (body, to) -> {
      int start = to.begin(field);
      JsonBody.read(body, shape, to).end(start);
    };
  }

  private static Shape.Reader<WireWriter> text(int field) {
    return (to, json) -> to.text(field, json.string());
  }

  private static Shape.Reader<WireWriter> verbatim(int field) {
    return (to, json) -> to.text(field, json.verbatim());
  }

  private static Shape.Reader<WireWriter> int32(int field) {
    return (to, json) -> to.number(field, json.int32());
  }

  private static Shape.Reader<WireWriter> int64(int field) {
    return (to, json) -> to.number(field, json.int64());
  }

  private static Shape.Reader<WireWriter> sint64(int field) {
    return (to, json) -> to.number(field, CodedOutputStream.encodeZigZag64(json.int64()));
  }

  private static Shape.Reader<WireWriter> bool(int field) {
    return (to, json) -> to.number(field, json.bool() ? 1 : 0);
  }

  private static Shape.Reader<WireWriter> state(int field) {
    return (to, json) -> to.number(field, ZoneRoutes.state(json.string()).getNumber());
  }

  private static Shape.Reader<WireWriter> taskId(int field) {
    return (to, json) -> to.text(field, readTaskId(json));
  }

  private static Shape.Reader<WireWriter> object(int field, Shape<WireWriter> shape) {
    return (to, json) -> readObject(to, json, field, shape);
  }

  private static void readObject(WireWriter to, JsonBody json, int field, Shape<WireWriter> shape)
      throws InvalidRequestException {
    int start = to.begin(field);
    json.object(shape, to).end(start);
  }

  /** Reads an array of tasks, and returns its length. */
  private static int readEach(WireWriter to, JsonBody json, int field, Shape<WireWriter> shape)
      throws InvalidRequestException {
    return json.array(Limits.TASKS_PER_REQUEST, () -> readObject(to, json, field, shape));
  }

  // As with a worker, the native message takes an empty id or list for an absent one.
  private static String readTaskId(JsonBody json) throws InvalidRequestException {
    return Fields.taskReference("task", json.string());
  }

  static void readAfter(WireWriter task, JsonBody json) throws InvalidRequestException {
    json.array(Limits.AWAITED_TASKS, () -> task.text(NewTask.AFTER_FIELD_NUMBER, json.string()));
  }

  private static void readAddedSteps(WireWriter update, JsonBody json)
      throws InvalidRequestException {
    int count =
        json.array(
            Limits.AWAITED_TASKS, () -> update.text(Update.ADD_AFTER_FIELD_NUMBER, json.string()));
    Fields.count("add_after", count, Limits.AWAITED_TASKS);
  }

  private static void readOnCancelled(WireWriter task, JsonBody json)
      throws InvalidRequestException {
    task.numberUnlessZero(
        NewTask.ON_CANCELLED_FIELD_NUMBER,
        switch (json.string()) {
          case "cancel" -> OnCancelled.CANCEL_VALUE;
          case "continue" -> OnCancelled.CONTINUE_VALUE;
          default -> -1; // Validation refuses it.
        });
  }

  static void readLocks(WireWriter task, JsonBody json) throws InvalidRequestException {
    json.array(Limits.LOCKS_PER_TASK, () -> task.text(NewTask.LOCKS_FIELD_NUMBER, json.string()));
  }

  private static void readQueues(WireWriter claim, JsonBody json) throws InvalidRequestException {
    json.array(Limits.QUEUES_PER_CLAIM, () -> claim.text(Claim.QUEUES_FIELD_NUMBER, json.string()));
  }

  private static void readOrder(WireWriter claim, JsonBody json) throws InvalidRequestException {
    claim.numberUnlessZero(
        Claim.ORDER_FIELD_NUMBER,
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
