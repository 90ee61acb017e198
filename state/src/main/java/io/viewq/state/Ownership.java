package io.viewq.state;

import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.rows.Name;
import io.viewq.state.access.WorkerNames;
import io.viewq.state.sessions.SessionTable;
import io.viewq.state.tasks.Hold;
import io.viewq.state.tasks.LoggedCommand;
import io.viewq.state.tasks.LoggedHold;
import io.viewq.state.tasks.TaskBoard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which workers a request may act as, and from which queues it may take tasks. */
public final class Ownership {

  private Ownership() {}

  public static boolean covers(QueueSet queues, String queue) {
    return queues.getNamesList().contains(queue)
        || queues.getPrefixesList().stream().anyMatch(queue::startsWith);
  }

  static boolean covers(QueueSet queues, Where where) {
    return where.hasQueue() && covers(queues, where.getQueue());
  }

  /** Session names can be guessed, so this is asked before a result is looked up or an ID used. */
  static boolean usesForeignSession(
      String actingAs, String zone, String session, SessionTable sessions, long nowMillis) {
    return !actingAs.isEmpty() && isForeign(actingAs, sessions.workerOf(zone, session, nowMillis));
  }

  /** So can a claim's token. One that is merely stale is left to get its usual answer. */
  static boolean usesForeignClaim(String actingAs, String zone, Hold hold, TaskBoard board) {
    return !actingAs.isEmpty()
        && isForeign(actingAs, board.holderWith(zone, hold.task(), hold.token()));
  }

  static boolean usesForeignClaim(LoggedWrite write, TaskBoard board) {
    if (!write.hasOwner()) {
      return false;
    } else if (write.command() instanceof LoggedHold one) {
      return isForeign(write, board.holderWith(write.zone(), one));
    }
    List<Hold> holds = write.command().holds();
    for (int i = 0; i < holds.size(); i++) {
      String holder =
          board.holderWith(write.zone().text(), holds.get(i).task(), holds.get(i).token());
      if (isForeign(write, Name.ofOptional(holder))) {
        return true;
      }
    }
    return false;
  }

  /** Is asked as the write is applied, since the task may move to another queue until then. */
  static boolean usesForeignQueue(LoggedWrite write, TaskBoard board) {
    return write.command() instanceof LoggedCommand.Other(Write other)
        && usesForeignQueue(write.zone().text(), other, board);
  }

  private static boolean usesForeignQueue(String zone, Write write, TaskBoard board) {
    if (!write.hasOnlyFrom()) {
      return false;
    }
    if (write.getUpdate().hasWhere()) {
      return !covers(write.getOnlyFrom(), write.getUpdate().getWhere());
    }
    String task = write.hasUpdate() ? write.getUpdate().getTask() : write.getClaimTask().getTask();
    String queue = board.comingQueueOf(zone, task);
    return queue != null && !covers(write.getOnlyFrom(), queue);
  }

  private static boolean isForeign(LoggedWrite write, @Nullable Name worker) {
    return worker != null && !write.mayActAs(worker);
  }

  private static boolean isForeign(String actingAs, @Nullable String worker) {
    return worker != null && !WorkerNames.owns(actingAs, worker);
  }
}
