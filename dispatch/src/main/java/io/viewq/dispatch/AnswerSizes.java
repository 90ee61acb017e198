package io.viewq.dispatch;

import io.viewq.dispatch.tasks.Instruction;
import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import java.util.List;

/**
 * Guesses how large an answer will be, since a small request can cost as much as the largest
 * enqueue. For a claim it goes by the tasks that this replica has seen enter and leave the queues,
 * and for other requests by the last answer to one like it. A guess only steers calls, so subjects
 * may share a cell, and a restart may forget them.
 */
final class AnswerSizes {
  private static final int CELLS = 1 << 10;

  /** What a claimed task takes of the heap beside its payload, roughly. */
  private static final int TASK_BYTES = 512;

  private final StateMachine state;
  private final int[] payloadBytes = new int[CELLS];
  private final int[] lastAnswerBytes = new int[CELLS];

  AnswerSizes(StateMachine state) {
    this.state = state;
  }

  /** Learns from a message of any sender. */
  void delivered(Ordered message, int messageBytes) {
    if (messageBytes > TASK_BYTES
        && message instanceof Ordered.Operation operation
        && operation.instruction() instanceof Instruction.Add add) {
      int cell = cellOf(operation.zone(), add.queue());
      payloadBytes[cell] =
          Math.max(payloadBytes[cell], messageBytes / Math.max(1, add.tasks().size()));
    }
  }

  /** Learns from an answer. Small tasks lower a guess only by degrees. */
  void answered(Request request, Reply reply) {
    if (!request.hasWrite()) {
      lastAnswerBytes[cellOf(request)] = reply.getSerializedSize();
      return;
    }
    List<ClaimedTask> tasks = StateMachine.claimedIn(reply);
    if (!tasks.isEmpty()) {
      int cell = cellOf(request.getZone(), tasks.getFirst().getQueue());
      payloadBytes[cell] =
          Math.max(payloadBytes[cell] / 2, reply.getSerializedSize() / tasks.size());
    }
  }

  int expectedFor(Request request) {
    return request.hasWrite() ? claimedBy(request) : lastAnswerBytes[cellOf(request)];
  }

  /** Returns about how large the tasks are that a write claims, or gets replayed. */
  private int claimedBy(Request request) {
    Write write = request.getWrite();
    Claim claim = write.hasComplete() ? write.getComplete().getNext() : write.getClaim();
    int largest = 0;
    for (int i = 0; i < claim.getQueuesCount(); i++) {
      largest = Math.max(largest, payloadBytes[cellOf(request.getZone(), claim.getQueues(i))]);
    }
    long taskBytes = (long) TASK_BYTES + largest;
    long tasks = Math.max(1, claim.getMax());
    if (tasks * taskBytes > RequestMemory.SMALL_BYTES && !state.isDone(request.getZone(), write)) {
      tasks = Math.min(tasks, claimableBy(request.getZone(), claim));
    }
    return (int) Math.min(tasks * taskBytes, Limits.REQUEST_BYTES);
  }

  private long claimableBy(String zone, Claim claim) {
    return claim.getQueuesList().stream().mapToLong(queue -> state.claimable(zone, queue)).sum();
  }

  private static int cellOf(Request request) {
    String subject =
        switch (request.getKindCase()) {
          case OPEN_SESSION -> request.getOpenSession().getWorker();
          case GET_WORKER -> request.getGetWorker().getWorker();
          case LIST_TASKS -> request.getListTasks().getQueue();
          default -> request.getKindCase().name();
        };
    return cellOf(request.getZone(), subject);
  }

  private static int cellOf(String zone, String subject) {
    return (1_021 * zone.hashCode() + subject.hashCode()) & (CELLS - 1);
  }
}
