package io.viewq.dispatch;

import io.viewq.dispatch.sessions.SessionTable;
import io.viewq.dispatch.tasks.TaskBoard;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import org.jspecify.annotations.Nullable;

/** Which workers a request may act as. */
public final class Ownership {
  /** Joins an owner's name to the rest of a worker's. No owner's name contains it. */
  public static final char SEPARATOR = '/';

  private Ownership() {}

  /** Whether the worker is the owner, or one of those whose names go on from the owner's. */
  public static boolean owns(String owner, String worker) {
    return worker.startsWith(owner)
        && (worker.length() == owner.length() || worker.charAt(owner.length()) == SEPARATOR);
  }

  /** Session names can be guessed, so this is asked before a result is looked up or an ID used. */
  static boolean usesForeignSession(Request request, SessionTable sessions, long nowMillis) {
    if (request.getActingAs().isEmpty() || request.hasOpenSession()) {
      return false;
    }
    String session =
        request.hasWrite() ? request.getWrite().getSession() : request.getResolve().getSession();
    return isForeign(request, sessions.workerOf(request.getZone(), session, nowMillis));
  }

  /** So can a claim's token. One that is merely stale is left to get its usual answer. */
  static boolean usesForeignClaim(Request request, TaskBoard board) {
    return !request.getActingAs().isEmpty()
        && isForeign(request, holderNamedBy(request.getWrite(), request.getZone(), board));
  }

  private static @Nullable String holderNamedBy(Write write, String zone, TaskBoard board) {
    return switch (write.getCommandCase()) {
      case COMPLETE ->
          board.holderWith(zone, write.getComplete().getTask(), write.getComplete().getToken());
      case REQUEUE ->
          board.holderWith(zone, write.getRequeue().getTask(), write.getRequeue().getToken());
      case EXTEND ->
          board.holderWith(zone, write.getExtend().getTask(), write.getExtend().getToken());
      default -> null;
    };
  }

  private static boolean isForeign(Request request, @Nullable String worker) {
    return worker != null && !owns(request.getActingAs(), worker);
  }
}
