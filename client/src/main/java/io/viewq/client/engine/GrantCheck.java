package io.viewq.client.engine;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.GetOperation;
import io.viewq.protocol.wire.GetWorker;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Brings an answer that {@link LateGrants} finds too old up to date, by a read without payloads. A
 * replay would be as long on its way as the answer was, and so as old.
 */
final class GrantCheck {
  private final Reply late;
  private final Request question;

  GrantCheck(Request request, Reply late) {
    this.late = late;
    Request.Builder read = request.toBuilder().setWithoutPayloads(true);
    if (request.hasWrite()) {
      read.setGetOperation(operation(request.getWrite().getSession(), request.getWrite().getSeq()));
    } else if (request.hasResolve()) {
      read.setGetOperation(
          operation(request.getResolve().getSession(), request.getResolve().getSeq()));
    } else if (request.hasOpenSession()) {
      read.setGetWorker(GetWorker.newBuilder().setWorker(late.getSessionOpened().getWorker()));
    }
    this.question = read.build();
  }

  /** Only an extension's replay tells whether its session has been superseded, and it is small. */
  static boolean suits(Request request) {
    return !request.getWrite().hasExtend();
  }

  Request question() {
    return question;
  }

  /** Takes the answer to the question. Null means that the request itself must be sent again. */
  @Nullable Reply update(Reply current) {
    if (current.hasFailure()) {
      return current;
    }
    Reply.Builder updated = late.toBuilder();
    if (late.hasSessionOpened()) {
      updated.setSessionOpened(withWhatIsStillHeld(late.getSessionOpened(), current));
    } else if (late.hasWorker()) {
      return withLatePayloads(current);
    } else {
      updated.clearRevoked().addAllRevoked(revokedBy(current));
      // Only a replay has `revoked`.
      updated.setReplayed(late.getReplayed() || !late.hasResolved());
    }
    return updated.build();
  }

  /** A later session has inherited all that a superseded one held. */
  private static SessionOpened.Builder withWhatIsStillHeld(SessionOpened opened, Reply current) {
    long newest = current.getWorker().getGeneration();
    SessionOpened.Builder updated = opened.toBuilder().clearHeld();
    return Generations.of(opened.getSession()).orElse(newest) == newest
        ? updated.addAllHeld(stillHeld(opened.getHeldList(), current))
        : updated.clearHeldTruncated();
  }

  /** A list without the newer claims was never true, unless it is cut before them anyway. */
  private @Nullable Reply withLatePayloads(Reply current) {
    WorkerInfo before = late.getWorker();
    List<ClaimedTask> held = stillHeld(before.getHeldList(), current);
    WorkerInfo.Builder worker = current.getWorker().toBuilder().clearHeld().addAllHeld(held);
    if (held.size() == current.getWorker().getHeldCount()) {
      return current.toBuilder().setWorker(worker).build();
    }
    boolean isSameStart = before.getHeldTruncated() && held.size() == before.getHeldCount();
    return isSameStart
        ? current.toBuilder().setWorker(worker.setHeldTruncated(true)).build()
        : null;
  }

  /** An operation that a recovery has lost holds nothing. */
  private List<String> revokedBy(Reply current) {
    if (current.getResolved().hasOriginal()) {
      return current.getRevokedList();
    }
    Reply result = late.hasResolved() ? late.getResolved().getOriginal() : late;
    return (result.hasCompleted() ? result.getCompleted().getNext() : result.getClaims())
        .getTasksList().stream().map(ClaimedTask::getId).collect(Collectors.toList());
  }

  /** A token is one claim's alone. */
  private static List<ClaimedTask> stillHeld(List<ClaimedTask> tasks, Reply current) {
    Map<Long, ClaimedTask> byToken = new HashMap<>();
    current.getWorker().getHeldList().forEach(task -> byToken.put(task.getToken(), task));
    List<ClaimedTask> held = new ArrayList<>();
    for (ClaimedTask task : tasks) {
      ClaimedTask now = byToken.get(task.getToken());
      if (now != null) {
        held.add(now.toBuilder().setPayload(task.getPayload()).build());
      }
    }
    return held;
  }

  private static GetOperation.Builder operation(String session, long seq) {
    return GetOperation.newBuilder().setSession(session).setSeq(seq);
  }
}
