package io.viewq.state;

import io.viewq.protocol.wire.QueueSet;
import io.viewq.protocol.wire.Where;
import io.viewq.protocol.wire.Write;
import io.viewq.state.access.WorkerNames;
import io.viewq.state.sessions.SessionTable;
import io.viewq.state.tasks.Instruction;
import io.viewq.state.tasks.Instruction.Hold;
import io.viewq.state.tasks.TaskBoard;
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

  /** Is asked as the write is applied, since the task may move to another queue until then. */
  static boolean usesForeignQueue(Ordered.Operation operation, TaskBoard board) {
    return operation.instruction() instanceof Instruction.Other(Write write)
        && usesForeignQueue(operation.zone(), write, board);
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

  private static boolean isForeign(String actingAs, @Nullable String worker) {
    return worker != null && !WorkerNames.owns(actingAs, worker);
  }
}
