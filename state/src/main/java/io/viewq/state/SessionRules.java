package io.viewq.state;

import io.viewq.group.Invariant;
import io.viewq.protocol.wire.OpenSession;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resolve;
import io.viewq.protocol.wire.Resolved;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.RowWriter;
import io.viewq.state.sessions.Opened;
import io.viewq.state.sessions.OperationVerdict;
import io.viewq.state.sessions.RunningOperation;
import io.viewq.state.sessions.Session;
import io.viewq.state.tasks.LoggedExtension;
import io.viewq.state.tasks.ResultWriter;
import io.viewq.state.tasks.StoredResult;
import io.viewq.state.tasks.TaskBoard;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of the {@link StateMachine} that decides delivered writes, resolves and openings. It
 * lets each operation take effect once at most, and in its session's order.
 */
final class SessionRules {
  /** A replica's estimate of group time is about this good. */
  private static final long CLOCK_ERROR_MILLIS = 100;

  /**
   * The same, less the time that word from the sequencer takes, which the answer to an earlier
   * opening needs too. It must be well below any client's timeout, after which that opens another
   * session.
   */
  private static final long PROMPT_ERROR_MILLIS = 25;

  /** An opening that is ordered sooner than this has not been held up. */
  private static final long PROMPT_MILLIS = 250;

  private final StateMachine state;
  private final StateReplies replies;
  private final StateMachine.Listener listener;

  SessionRules(StateMachine state, StateReplies replies, StateMachine.Listener listener) {
    this.state = state;
    this.replies = replies;
    this.listener = listener;
  }

  Outcome apply(Ordered.AboutSession about, long position) {
    if (hasExpired(about.terms().expiresMillis())) {
      return new Outcome.Expired();
    }
    return about.request().hasResolve()
        ? resolve(about.request(), position)
        : open(about, position);
  }

  Outcome apply(LoggedWrite write, long position) {
    long nowMillis = state.checkpoint().elapsedMillis();
    Session session = write.sessionIn(state.sessions(), nowMillis);
    Reply foreign = state.zones().refusalFor(write.zone());
    if (foreign != null) {
      return () -> foreign;
    }
    Reply denial = state.revocations().refusalOf(write, state.era());
    if (write.seq() == 0) {
      return denial != null ? () -> denial : executeSessionless(write, position);
    } else if (denial == null && session != null && !write.mayActAs(session.worker())) {
      return () -> Refusals.FOREIGN_SESSION;
    }
    OperationVerdict settled =
        session == null
            ? OperationVerdict.Barred.SESSION_EXPIRED
            : state.sessions().settled(session, write.seq(), nowMillis);
    if (denial != null) {
      // A refusal says that nothing was applied, which is false of a retry whose first copy was.
      return settled != null && Forecasts.hasBegun(settled)
          ? () -> Refusals.OUTCOME_UNKNOWN
          : () -> denial;
    } else if (settled != null) {
      return repeat(write, settled);
    }
    return hasExpired(write.expiresMillis())
        ? new Outcome.Expired()
        : execute(Invariant.present(session), write, position);
  }

  /** Answers a write whose ID is no longer free. */
  private Outcome repeat(LoggedWrite write, OperationVerdict settled) {
    return switch (settled) {
      case RunningOperation running when running.fingerprint() != write.fingerprint() ->
          () -> Refusals.MISMATCH;
      case RunningOperation _ ->
          new Outcome.Running(write.session(), write.seq(), /* isFirst= */ false);
      case OperationVerdict.Done done when done.fingerprint() != write.fingerprint() ->
          () -> Refusals.MISMATCH;
      case OperationVerdict.Done _ -> {
        String zone = write.zone().text();
        String session = write.session();
        Write command =
            write.command() instanceof LoggedExtension extension
                ? extension.asWrite()
                : Write.getDefaultInstance();
        yield withResultOf(
            zone, session, write.seq(), it -> replies.replay(zone, session, command, it));
      }
      case OperationVerdict.Barred barred -> () -> Refusals.of(barred);
      case OperationVerdict.Undecided _ ->
          throw new Invariant.Violation("a free ID was taken for a repeat");
    };
  }

  private Outcome execute(Session session, LoggedWrite write, long position) {
    TaskBoard board = state.board();
    if (Ownership.usesForeignClaim(write, board)) {
      return () -> Refusals.FOREIGN_CLAIM;
    } else if (Ownership.usesForeignQueue(write, board)) {
      return () -> Refusals.FOREIGN_QUEUE;
    } else if (write.command() instanceof LoggedExtension
        && board.quarantine().covers(write.zone().text())) {
      return () -> Refusals.QUARANTINED; // A renewed lease tells a device that it may move.
    }
    long nowMillis = state.checkpoint().timeMillis();
    boolean isInOrder = isInOrder(session, write.after(), write.afterApplied());
    boolean followsRunning = state.sessions().isRunning(session, write.after());
    if (followsRunning || !isInOrder || !isInOrder(session, write.follows())) {
      board.putOff(write.zone().text(), write.command().holds(), write.version(), nowMillis);
      return isInOrder || followsRunning ? new Outcome.Deferred() : () -> Refusals.OUT_OF_ORDER;
    }
    ResultWriter result = board.result().begin(position);
    if (!board.apply(
        session.zone(), session.worker(), write.command(), write.version(), nowMillis)) {
      return new Outcome.Deferred();
    } else if (result.runningNumber() != 0) {
      return leaveRunning(session, write, result.runningNumber());
    }
    return write.isProbe() && result.isEmptyClaim()
        ? Outcome.NONE
        : remember(session, write, result.bytes());
  }

  /** Takes an enqueue without an operation ID. Its tasks' own ids make a further copy harmless. */
  private Outcome executeSessionless(LoggedWrite write, long position) {
    if (hasExpired(write.expiresMillis())) {
      return new Outcome.Expired();
    }
    TaskBoard board = state.board();
    ResultWriter result = board.result().begin(position);
    return board.apply(
            write.zoneAmong(board.names()),
            write.owner(),
            write.command(),
            write.version(),
            state.checkpoint().timeMillis())
        ? new Outcome.Applied(result.bytes())
        : new Outcome.Deferred();
  }

  private Outcome leaveRunning(Session session, LoggedWrite write, long number) {
    RunningOperation operation =
        new RunningOperation(
            number, write.zone().text(), session.name(), write.seq(), write.fingerprint());
    state.sessions().begin(session, operation, state.checkpoint().elapsedMillis());
    return new Outcome.Running(session.name(), write.seq(), /* isFirst= */ true);
  }

  private Outcome remember(Session session, LoggedWrite write, RowWriter result) {
    Outcome applied = new Outcome.Applied(result);
    state
        .sessions()
        .remember(
            session, write.seq(), write.fingerprint(), result, state.checkpoint().elapsedMillis());
    listener.decided(session, write.seq());
    state.spillResults();
    return applied;
  }

  /** An operation that takes several entries has the position and the retry window of its last. */
  void rememberEnded(long position) {
    TaskBoard.Ended ended = state.board().takeEnded();
    if (ended == null) {
      return;
    }
    RowWriter stored = state.board().result().begin(position).other(ended.result()).bytes();
    Reply reply = new Outcome.Applied(stored).reply();
    RunningOperation operation =
        state.sessions().end(ended.number(), stored, state.checkpoint().elapsedMillis());
    if (operation != null) {
      listener.ended(operation.session(), operation.seq(), reply);
    }
  }

  private Outcome resolve(Request request, long position) {
    Resolve resolve = request.getResolve();
    if (state.isForeign(request.getActingAs(), request.getZone(), resolve.getSession())) {
      return () -> Refusals.FOREIGN_SESSION;
    }
    return switch (state.check(request.getZone(), resolve.getSession(), resolve.getSeq())) {
      case OperationVerdict.Undecided(Session session) -> {
        state.sessions().abort(session, resolve.getSeq(), state.checkpoint().elapsedMillis());
        listener.decided(session, resolve.getSeq());
        yield () -> StateReplies.resolved(Resolved.newBuilder(), position);
      }
      case RunningOperation _ ->
          new Outcome.Running(resolve.getSession(), resolve.getSeq(), /* isFirst= */ false);
      case OperationVerdict.Done _ ->
          withResultOf(
              request.getZone(),
              resolve.getSession(),
              resolve.getSeq(),
              it -> replies.resolvedAsDone(request.getZone(), it, position));
      case OperationVerdict.Barred.ABORTED, OperationVerdict.Barred.SUPERSEDED ->
          () -> StateReplies.resolved(Resolved.newBuilder(), position);
      case OperationVerdict.Barred barred -> () -> Refusals.of(barred);
    };
  }

  /** Answers from a stored result, which may have expired by the time that the reply is built. */
  private Outcome withResultOf(String zone, String session, long seq, UnaryOperator<Reply> answer) {
    return new Outcome.Lookup(
        () ->
            switch (state.check(zone, session, seq)) {
              case OperationVerdict.Done done ->
                  answer.apply(StoredResult.decode(done.result().get()));
              case OperationVerdict.Barred barred -> Refusals.of(barred);
              // Only a recovery that has lost history forgets a result in this way.
              case OperationVerdict.Undecided _, RunningOperation _ -> Refusals.OUTCOME_UNKNOWN;
            });
  }

  /** A repeated opening tells what the worker holds now, so it has a position of its own. */
  private Outcome open(Ordered.AboutSession opening, long position) {
    String zone = opening.request().getZone();
    OpenSession request = opening.request().getOpenSession();
    Reply refusal = refusalOf(opening);
    if (refusal != null) {
      return () -> refusal;
    }
    Opened opened =
        state
            .sessions()
            .open(
                zone,
                request,
                StateMachine.numbersPassedOverAt(state.checkpoint()) + position,
                state.checkpoint().elapsedMillis());
    if (!opened.replayed()) {
      state.board().noteOpening(zone, opened.worker(), opening.version());
    }
    if (opened.superseded() != null) {
      listener.superseded(opened.superseded());
    }
    return new Outcome.Lookup(() -> replies.describe(zone, opened, position));
  }

  /** Refuses an opening that its client may have given up before it opened the newest session. */
  private @Nullable Reply refusalOf(Ordered.AboutSession opening) {
    String zone = opening.request().getZone();
    OpenSession request = opening.request().getOpenSession();
    long nowMillis = state.checkpoint().elapsedMillis();
    if (state.eras().holdsBack(zone, request.getWorker())) {
      return Refusals.QUARANTINED;
    } else if (request.hasReplaces()) {
      return state.sessions().replacesAnother(zone, request, nowMillis)
          ? Refusals.generationMismatch(
              state.sessions().generationOf(zone, request.getWorker(), nowMillis))
          : null;
    }
    return state.sessions().isOvertaken(zone, request, rivalsFromMillis(opening), nowMillis)
        ? Refusals.OVERTAKEN
        : null;
  }

  /**
   * Returns after when another opening of the worker counts as the newer. Within the clocks' error,
   * a prompt opening is taken to follow the other, and one that was held up to have been given up.
   */
  private long rivalsFromMillis(Ordered.AboutSession opening) {
    RequestTiming terms = opening.terms();
    boolean isPrompt = state.checkpoint().elapsedMillis() - terms.askedMillis() < PROMPT_MILLIS;
    return terms.askedMillis() + (isPrompt ? PROMPT_ERROR_MILLIS : -CLOCK_ERROR_MILLIS);
  }

  private boolean hasExpired(long expiresMillis) {
    return state.checkpoint().elapsedMillis() > expiresMillis;
  }

  boolean isInOrder(Session session, long after, boolean afterApplied) {
    return isInOrder(session, after)
        && !(afterApplied
            && state.sessions().isAborted(session, after, state.checkpoint().elapsedMillis()));
  }

  private boolean isInOrder(Session session, long after) {
    return after == 0
        || state.sessions().isDecided(session, after, state.checkpoint().elapsedMillis());
  }
}
