package io.viewq.client.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.viewq.client.Session;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Complete;
import io.viewq.protocol.wire.Requeue;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** What the cluster is told of the end of a handler. */
final class Outcome {
  static final Logger LOG = Logger.getLogger("io.viewq.client.worker");

  /** Of up to 3 bytes each. A node takes 4 KiB. */
  private static final int REASON_CHARACTERS = 1_000;

  static final Outcome UNWANTED =
      requeued("its worker stopped", Requeue.newBuilder().setCountAttempt(false));

  final boolean isCrash;
  private final @Nullable String result;
  private final @Nullable Requeue requeue;

  private Outcome(@Nullable String result, @Nullable Requeue requeue, boolean isCrash) {
    this.result = result;
    this.requeue = requeue;
    this.isCrash = isCrash;
  }

  /** Runs the handler. Null means that it is to run again if the task proves to be still held. */
  static @Nullable Outcome of(Worker.Handler handler, Job job) {
    try {
      String result = handler.handle(job);
      return result == null || UTF_8.newEncoder().canEncode(result)
          ? new Outcome(result, null, /* isCrash= */ false)
          : refused(job.task(), "the result has half of a surrogate pair");
    } catch (Throwable thrown) {
      try {
        return ofThrown(thrown, job);
      } catch (Throwable inDescribing) { // Its getMessage is the application's code too.
        return crashed(thrown.getClass().getName());
      }
    } finally {
      job.end();
    }
  }

  private static @Nullable Outcome ofThrown(Throwable thrown, Job job) {
    // A handler may check its job on other threads, whose futures wrap what they throw.
    boolean isWrapped =
        thrown instanceof ExecutionException || thrown instanceof CompletionException;
    Throwable cause = isWrapped ? thrown.getCause() : thrown;
    if (cause instanceof GiveBackException) {
      return ((GiveBackException) cause).outcome;
    }
    // Were another job's stop believed, this task could be repeated without limit.
    if (cause instanceof JobStoppedException
        && job.hasGiven(((JobStoppedException) cause).reason())) {
      StopReason reason = ((JobStoppedException) cause).reason();
      if (reason == StopReason.CANCELLED) {
        return requeued("stopped on request", Requeue.newBuilder());
      }
      return reason == StopReason.STOPPING ? UNWANTED : null;
    }
    LOG.log(Level.SEVERE, "The handler of task " + job.task().getId() + " failed.", thrown);
    return crashed(thrown.toString());
  }

  private static Outcome crashed(String reason) {
    Requeue requeue = Requeue.newBuilder().setReason(fitted(reason)).build();
    return new Outcome(null, requeue, /* isCrash= */ true);
  }

  /** The work may have been done, so a person must decide whether it is done again. */
  static Outcome refused(ClaimedTask task, String cause) {
    LOG.severe("The outcome of task " + task.getId() + " cannot be reported: " + cause);
    String reason = fitted("its outcome cannot be reported: " + cause);
    Requeue requeue = Requeue.newBuilder().setReason(reason).setDead(true).build();
    return new Outcome(null, requeue, /* isCrash= */ true);
  }

  static Outcome requeued(String reason, Requeue.Builder requeue) {
    return new Outcome(null, requeue.setReason(fitted(reason)).build(), /* isCrash= */ false);
  }

  boolean isCompletion() {
    return requeue == null;
  }

  boolean hasLongReason() {
    return requeue != null && requeue.getReasonBytes().size() > Limits.SLIGHT_TEXT_BYTES;
  }

  /** A completion also claims, and has what it claimed as its result. */
  DecidedOperation<List<ClaimedTask>> sendInFull(Session session, ClaimedTask task, Claim next) {
    return requeue == null
        ? complete(session, task, next)
        : giveBack(session, task, requeue.toBuilder());
  }

  /** Sends only what a node takes even while its disk is full, but for a long result. */
  DecidedOperation<?> sendPlainly(Session session, ClaimedTask task) {
    if (requeue == null) {
      return complete(session, task, null);
    }
    CharBuffer reason = CharBuffer.wrap(requeue.getReason());
    UTF_8.newEncoder().encode(reason, ByteBuffer.allocate(Limits.SLIGHT_TEXT_BYTES), true);
    String start = requeue.getReason().substring(0, reason.position());
    return giveBack(session, task, requeue.toBuilder().setReason(start));
  }

  private static DecidedOperation<List<ClaimedTask>> giveBack(
      Session session, ClaimedTask task, Requeue.Builder requeue) {
    Requeue whole = requeue.setTask(task.getId()).setToken(task.getToken()).build();
    return new DecidedOperation<>(session.requeue(whole), changed -> List.of());
  }

  private DecidedOperation<List<ClaimedTask>> complete(
      Session session, ClaimedTask task, @Nullable Claim next) {
    Complete.Builder complete =
        Complete.newBuilder().setTask(task.getId()).setToken(task.getToken());
    if (result != null) {
      complete.setResult(ByteString.copyFromUtf8(result));
    }
    if (next != null) {
      complete.setNext(next);
    }
    return new DecidedOperation<>(session.complete(complete.build()));
  }

  /** Encoding replaces half of a surrogate pair, for which the requeue would be refused. */
  private static String fitted(String reason) {
    String start = reason.substring(0, Math.min(reason.length(), REASON_CHARACTERS));
    return new String(start.getBytes(UTF_8), UTF_8);
  }
}
