package io.viewq.state;

import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.GetOperation;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.SessionOpened;
import io.viewq.protocol.wire.WorkerInfo;
import io.viewq.protocol.wire.Write;
import io.viewq.state.sessions.Opened;
import io.viewq.state.sessions.OperationVerdict;
import io.viewq.state.sessions.RunningOperation;
import io.viewq.state.tasks.Hold;
import io.viewq.state.tasks.RefusalTexts;
import io.viewq.state.tasks.StoredResult;
import java.util.List;
import java.util.OptionalLong;

/** Builds replies from the {@link StateMachine}'s present state, which it does not change. */
public final class StateReplies {
  private final StateMachine state;

  /** The group time from which the group went on after the last restart of all replicas. */
  private OptionalLong restartMillis = OptionalLong.empty();

  StateReplies(StateMachine state) {
    this.state = state;
  }

  /** Must hear of the view that ends a restart of all replicas, if a lease is running. */
  void noteRestart() {
    restartMillis = OptionalLong.of(state.checkpoint().timeMillis());
  }

  /** Answers a read, with leases counted from that group time. */
  public Reply read(Request request, long nowMillis) {
    Reply foreign = state.zones().refusalFor(request.getZone());
    Reply denial = foreign != null ? foreign : state.revocations().refusalOf(request, state.era());
    if (denial != null) {
      return denial;
    } else if (request.hasGetOperation()) {
      return lookUp(request, state.elapsedAt(nowMillis));
    } else if (RevocationTable.asksForList(request)) {
      return state.revocations().listFor(request.getSearch());
    }
    Reply.Builder reply =
        state
            .board()
            .read(request, request.hasGetWorker() ? state.checkpoint().timeMillis() : nowMillis);
    if (reply.hasWorker()) {
      String worker = request.getGetWorker().getWorker();
      long generation =
          state.sessions().generationOf(request.getZone(), worker, state.elapsedAt(nowMillis));
      reply.setWorker(countedDown(reply.getWorker(), nowMillis).setGeneration(generation));
    }
    ErrorCode code = reply.getFailure().getCode();
    boolean isResult =
        code != ErrorCode.INVALID_REQUEST
            && code != ErrorCode.TOO_LARGE
            && code != ErrorCode.EVENTS_EXPIRED;
    return RefusalTexts.explained(
        reply.setPosition(isResult ? state.checkpoint().position() : 0).build());
  }

  /**
   * Returns a result as a retry gets it, with the tasks that it no longer holds by now. An
   * extension tells a device that it may move, so it also loses its task to the worker's next
   * session, which may be a spare's.
   *
   * @param write needs only its command
   */
  public Reply replay(String zone, String session, Write write, Reply result) {
    List<Hold> holds = holdsShownBy(write, result);
    List<String> revoked =
        write.hasExtend()
                && state.sessions().isSuperseded(zone, session, state.checkpoint().elapsedMillis())
            ? holds.stream().map(Hold::task).toList()
            : revokedOf(zone, holds);
    return result.toBuilder().setReplayed(true).clearRevoked().addAllRevoked(revoked).build();
  }

  /** Returns the holds that a device would rely on after this result. */
  public static List<Hold> holdsShownBy(Write write, Reply result) {
    return write.hasExtend() && result.hasChanged()
        ? List.of(new Hold(write.getExtend().getTask(), write.getExtend().getToken()))
        : holdsClaimedIn(result);
  }

  public static List<ClaimedTask> claimedIn(Reply result) {
    return (result.hasCompleted() ? result.getCompleted().getNext() : result.getClaims())
        .getTasksList();
  }

  /** Like a {@code resolve}, but it leaves an undecided operation so. */
  private Reply lookUp(Request request, long elapsedMillis) {
    String zone = request.getZone();
    GetOperation operation = request.getGetOperation();
    if (state.isForeign(request.getActingAs(), zone, operation.getSession())) {
      return Refusals.FOREIGN_SESSION;
    }
    long position = state.checkpoint().position();
    return switch (state
        .sessions()
        .check(zone, operation.getSession(), operation.getSeq(), elapsedMillis)) {
      // It has begun to take effect, and has no result yet. A resolve gets the same.
      case RunningOperation _ -> Refusals.OUTCOME_UNKNOWN;
      case OperationVerdict.Undecided _ ->
          resolved(Resolved.newBuilder().setUndecided(true), position);
      case OperationVerdict.Done done ->
          resolvedAsDone(zone, StoredResult.decode(done.result().get()), position);
      case OperationVerdict.Barred.ABORTED, OperationVerdict.Barred.SUPERSEDED ->
          resolved(Resolved.newBuilder(), position);
      case OperationVerdict.Barred expired -> Refusals.of(expired);
    };
  }

  /** Takes leases as of the checkpoint, and counts them down to that group time. */
  private WorkerInfo.Builder countedDown(WorkerInfo worker, long nowMillis) {
    WorkerInfo.Builder counted = worker.toBuilder().clearHeld();
    for (ClaimedTask held : worker.getHeldList()) {
      counted.addHeld(held.toBuilder().setLeaseMs(countedDown(held.getLeaseMs(), nowMillis)));
    }
    return counted;
  }

  /**
   * A restart of all replicas loses the time since the last entry, and must not make a lease grow.
   * So a lease is counted down only until another entry is due, and after a restart from there.
   */
  private long countedDown(long leaseMillis, long nowMillis) {
    long passedMillis = nowMillis - state.checkpoint().timeMillis();
    long leftMillis =
        leaseMillis - Math.min(passedMillis, TimerInterval.unloggedMillisFor(leaseMillis));
    if (restartMillis.isPresent()) {
      long thenMillis = leaseMillis + (state.checkpoint().timeMillis() - restartMillis.getAsLong());
      leftMillis = Math.min(leftMillis, thenMillis - TimerInterval.unloggedMillisFor(thenMillis));
    }
    return Math.max(0, leftMillis);
  }

  /** Only the worker's newest session holds its tasks, so an opening of another is told of none. */
  Reply describe(String zone, Opened opened, long position) {
    if (state.eras().holdsBack(zone, opened.worker())) {
      return Refusals.QUARANTINED; // It repeats an opening from before, or was built late.
    }
    long nowMillis = state.checkpoint().timeMillis();
    WorkerInfo.Builder worker =
        state.sessions().isNewest(zone, opened.session(), state.checkpoint().elapsedMillis())
            ? countedDown(state.board().worker(zone, opened.worker(), nowMillis), nowMillis)
            : WorkerInfo.newBuilder();
    return Reply.newBuilder()
        .setPosition(position)
        .setReplayed(opened.replayed())
        .setSessionOpened(
            SessionOpened.newBuilder()
                .setSession(opened.session())
                .setWorker(opened.worker())
                .addAllHeld(worker.getHeldList())
                .setHeldTruncated(worker.getHeldTruncated()))
        .build();
  }

  Reply resolvedAsDone(String zone, Reply original, long position) {
    return resolved(Resolved.newBuilder().setOriginal(original), position).toBuilder()
        .addAllRevoked(revokedOf(zone, holdsClaimedIn(original)))
        .build();
  }

  private List<String> revokedOf(String zone, List<Hold> holds) {
    return holds.stream()
        .filter(hold -> !state.board().isHeldWith(zone, hold.task(), hold.token()))
        .map(Hold::task)
        .toList();
  }

  private static List<Hold> holdsClaimedIn(Reply result) {
    return claimedIn(result).stream().map(it -> new Hold(it.getId(), it.getToken())).toList();
  }

  static Reply resolved(Resolved.Builder resolved, long position) {
    return Reply.newBuilder().setPosition(position).setResolved(resolved).build();
  }
}
