package io.viewq.client.engine;

import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether a call may have been applied, from all its copies in all its runs. Most refusals
 * speak for one copy only, so they mean "not applied" only if every other copy is ruled out too.
 *
 * <p>The copies belong to the I/O thread. The volatile fields are also for the callers' threads.
 */
public final class Fate {
  // Beyond this many, the client stops hoping to rule them all out.
  private static final int MAX_UNANSWERED = 16;

  private final List<Copy> unanswered = new ArrayList<>(1);
  private final boolean ownsId;
  private long copiesSent;
  private boolean hasCopyInDoubt;
  private boolean wasInLine;
  private volatile boolean hasStartedChange;
  private volatile boolean isAbandoned;
  private volatile boolean isUnordered;
  private volatile boolean wasTurnedAway;

  /** Takes whether the client drew the call's ID, so that no earlier call can have used it. */
  public Fate(boolean ownsId) {
    this.ownsId = ownsId;
  }

  /** Whether the request changes anything. Opening a worker's session supersedes its last. */
  public static boolean isChange(Request request) {
    return request.hasWrite() || !request.getOpenSession().getWorker().isEmpty();
  }

  /** Notes that the caller has stopped waiting for the outcome, and may go on to other work. */
  public void abandon() {
    isAbandoned = true;
  }

  public boolean isAbandoned() {
    return isAbandoned;
  }

  /** Keeps all later runs out of their session's line. */
  public void leaveOrder() {
    isUnordered = true;
  }

  boolean isUnordered() {
    return isUnordered;
  }

  public boolean wasTurnedAway() {
    return wasTurnedAway;
  }

  void onStarted(Request request) {
    if (isChange(request)) {
      hasStartedChange = true;
    }
  }

  /** Notes that a run joins its session's line, and returns whether one has before. */
  boolean rejoinsLine() {
    boolean isAgain = wasInLine;
    wasInLine = true;
    return isAgain;
  }

  void onSent(Copy copy) {
    if (isChange(copy.request)) {
      copiesSent++;
      forgetLostCopies();
      hasCopyInDoubt |= unanswered.size() == MAX_UNANSWERED;
      if (!hasCopyInDoubt) {
        unanswered.add(copy);
      }
    }
  }

  /** Any failure but {@code OUTCOME_UNKNOWN} rules out the copy that it answers. */
  void onReply(Reply reply) {
    if (reply.getFailure().getCode() == ErrorCode.OVERLOADED) {
      wasTurnedAway = true;
    }
    for (int i = unanswered.size() - 1; i >= 0; i--) {
      if (unanswered.get(i).id == reply.getId()) {
        unanswered.remove(i);
        hasCopyInDoubt |=
            !reply.hasFailure() || reply.getFailure().getCode() == ErrorCode.OUTCOME_UNKNOWN;
      }
    }
  }

  boolean mayBeApplied() {
    forgetLostCopies();
    return hasCopyInDoubt || !unanswered.isEmpty();
  }

  /** Whether the only doubt is about copies that their nodes may yet answer. */
  boolean awaitsAnswers() {
    return mayBeApplied() && !hasCopyInDoubt;
  }

  /** Whether the reply is a failure that says nothing of the operation's other copies. */
  static boolean refusesOneCopy(Request request, Reply reply) {
    switch (reply.getFailure().getCode()) {
      case TASK_NOT_FOUND:
      case STALE_TOKEN:
      case TASK_UNAVAILABLE:
      case OPERATION_ABORTED:
      case SESSION_SUPERSEDED:
      case OPERATION_EXPIRED:
        return Requests.isSessionless(request);
      default:
        return reply.hasFailure();
    }
  }

  /** Whether it is unknown what became of the operation, if the request ends with this reply. */
  boolean isUnknownAfter(Request request, Reply reply) {
    switch (reply.getFailure().getCode()) {
      case OPERATION_EXPIRED:
        // One that was turned away all along, as by a full disk, can expire behind a later one.
        boolean wasOnlyTurnedAway = request.hasWrite() && copiesSent > 1 && !mayBeApplied();
        return !(ownsId && wasOnlyTurnedAway);
      case SESSION_EXPIRED:
        // A request that only asks about an operation knows nothing of that one's copies.
        return request.hasResolve() || request.hasGetOperation() || mayBeApplied();
      case OVERLOADED:
        // This is the client's own refusal, on the caller's thread. A node's ends no request.
        return hasStartedChange;
      default:
        return refusesOneCopy(request, reply) && mayBeApplied();
    }
  }

  private void forgetLostCopies() {
    for (int i = unanswered.size() - 1; i >= 0; i--) {
      if (unanswered.get(i).isLost()) {
        hasCopyInDoubt |= unanswered.remove(i).mayArrive();
      }
    }
  }
}
