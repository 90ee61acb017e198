package io.viewq.state;

import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.Write;
import io.viewq.state.sessions.Opened;
import io.viewq.state.sessions.OperationVerdict;
import io.viewq.state.sessions.RunningOperation;
import io.viewq.state.sessions.Session;
import io.viewq.state.tasks.EndingLeases;
import io.viewq.state.tasks.Hold;
import io.viewq.state.tasks.StoredResult;
import io.viewq.state.validation.ValidRequest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from this replica's state what would become of a request if it were ordered. It changes
 * nothing, and only steers calls: the {@link SessionRules} decide at the delivery.
 */
public final class Forecasts {
  private final StateMachine state;
  private final SessionRules rules;
  private final StateReplies replies;

  Forecasts(StateMachine state, SessionRules rules, StateReplies replies) {
    this.state = state;
    this.rules = rules;
    this.replies = replies;
  }

  /** Whether a claim would be applied, and find no task, if it were ordered at that group time. */
  public boolean wouldFindNothing(ValidRequest claim, long nowMillis) {
    String zone = claim.zone();
    for (String queue : claim.claimQueues()) {
      if (state.claimable(zone, queue) > 0) {
        return false;
      }
    }
    return !state.isForeign(claim.actingAs(), zone, claim.session())
        && state.sessions().check(zone, claim.session(), claim.seq(), state.elapsedAt(nowMillis))
            instanceof OperationVerdict.Undecided(Session session)
        && rules.isInOrder(session, claim.after(), claim.afterApplied());
  }

  /** Whether a write's ID has a result to replay, or is sure to get one. */
  public boolean isDone(ValidRequest write) {
    return hasBegun(state.check(write.zone(), write.session(), write.seq()));
  }

  /**
   * Whether the request is a write or a {@code resolve} whose ID is settled for good, so that
   * ordering it stores nothing. A session that is unknown here may only be too new.
   */
  public boolean storesNothing(ValidRequest request) {
    OperationVerdict verdict = state.check(request.zone(), request.session(), request.seq());
    return !(verdict instanceof OperationVerdict.Undecided)
        && verdict != OperationVerdict.Barred.SESSION_EXPIRED;
  }

  /** Returns the sender's leases that end soon, unless the request cannot be a holder's. */
  public EndingLeases endingLeasesOfSender(Request request, long nowMillis) {
    String zone = request.getZone();
    Write write = request.getWrite();
    String session = request.hasResolve() ? request.getResolve().getSession() : write.getSession();
    String worker = state.sessions().workerOf(zone, session, state.checkpoint().elapsedMillis());
    if (worker == null || state.isForeign(request.getActingAs(), zone, session)) {
      return EndingLeases.NONE;
    }
    // A task may be finished through another session than its holder's.
    Stream<String> holders =
        request.hasResolve()
            ? Stream.of(worker)
            : Hold.allOf(write).stream()
                .filter(
                    it ->
                        !Ownership.usesForeignClaim(request.getActingAs(), zone, it, state.board()))
                .flatMap(
                    it -> Stream.ofNullable(state.board().holderWith(zone, it.task(), it.token())));
    return state.board().endingLeasesOf(zone, holders.distinct().toList(), nowMillis);
  }

  static boolean hasBegun(OperationVerdict verdict) {
    return verdict instanceof OperationVerdict.Done || verdict instanceof RunningOperation;
  }

  /**
   * Whether a write, a resolve or an opening has been decided by that group time, so that ordering
   * it would do nothing. It leaves out a write that {@link #lacksSession}.
   */
  public boolean isDecided(ValidRequest valid, long nowMillis) {
    if (valid.kind() == Request.KindCase.OPEN_SESSION) {
      return replayOfOpening(valid.request(), nowMillis) != null;
    }
    OperationVerdict verdict = verdictOn(valid, nowMillis);
    return !(verdict instanceof OperationVerdict.Undecided || verdict instanceof RunningOperation)
        && verdict != OperationVerdict.Barred.SESSION_EXPIRED
        && !state.isForeign(valid.actingAs(), valid.zone(), valid.session());
  }

  /** Whether a write's session has expired, or else is too new for this replica. */
  public boolean lacksSession(ValidRequest request, long nowMillis) {
    return !request.isSessionless()
        && verdictOn(request, nowMillis) == OperationVerdict.Barred.SESSION_EXPIRED;
  }

  /** Answers a request that {@link #isDecided}, as its ordering would. */
  public Reply decisionOn(ValidRequest valid, long nowMillis) {
    Request request = valid.request();
    if (state.revocations().refusalOf(request, state.era()) != null
        || state.zones().excludes(request.getZone())) {
      return Refusals.OUTCOME_UNKNOWN;
    }
    if (request.hasOpenSession()) {
      Opened opened = replayOfOpening(request, nowMillis);
      return opened == null
          ? Refusals.OUTCOME_UNKNOWN
          : replies.describe(request.getZone(), opened, state.checkpoint().position());
    }
    return switch (verdictOn(valid, nowMillis)) {
      case OperationVerdict.Done done when request.hasResolve() ->
          replies.resolvedAsDone(
              request.getZone(),
              StoredResult.decode(done.result().get()),
              state.checkpoint().position());
      case OperationVerdict.Barred barred
          when request.hasResolve()
              && (barred == OperationVerdict.Barred.ABORTED
                  || barred == OperationVerdict.Barred.SUPERSEDED) ->
          StateReplies.resolved(Resolved.newBuilder(), state.checkpoint().position());
      case OperationVerdict.Done done when done.fingerprint() != fingerprintOf(valid) ->
          Refusals.MISMATCH;
      case OperationVerdict.Done done ->
          replies.replay(
              request.getZone(),
              request.getWrite().getSession(),
              request.getWrite(),
              StoredResult.decode(done.result().get()));
      case OperationVerdict.Barred barred -> Refusals.of(barred);
      case OperationVerdict.Undecided _, RunningOperation _ -> Refusals.OUTCOME_UNKNOWN;
    };
  }

  private OperationVerdict verdictOn(ValidRequest request, long nowMillis) {
    return state
        .sessions()
        .check(request.zone(), request.session(), request.seq(), state.elapsedAt(nowMillis));
  }

  private @Nullable Opened replayOfOpening(Request request, long nowMillis) {
    return state
        .sessions()
        .replayOf(request.getZone(), request.getOpenSession(), state.elapsedAt(nowMillis));
  }

  /**
   * Returns the fingerprint to log, which is the former one for a retry from before the upgrade.
   */
  public long fingerprintOf(ValidRequest valid) {
    return valid.hasRepeatedNames()
            && state.check(valid.zone(), valid.session(), valid.seq())
                instanceof OperationVerdict.Done done
            && done.fingerprint() != valid.fingerprint()
            && done.fingerprint() == valid.formerFingerprint()
        ? done.fingerprint()
        : valid.fingerprint();
  }

  /** Whether a job is running for whose sake that write may be deferred. */
  public boolean mayAwaitJob(ValidRequest write) {
    return state.sessions().isRunning(write.session(), write.after())
        || state.board().hasOutcomesToCome(write.zone())
        || (write.links() > 0 && state.board().isSurveying(write.zone()));
  }
}
