package io.viewq.service;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.Claim;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.protocol.wire.Write;
import io.viewq.state.Ordered;
import io.viewq.state.StateMachine;
import io.viewq.state.StateReplies;
import io.viewq.state.tasks.Instruction;
import java.util.BitSet;
import java.util.List;

/**
 * Guesses how large an answer will be, since a small request can cost as much as the largest
 * enqueue. For a claim it goes by the tasks that this replica has seen in the queues, and for other
 * requests by the last answer to one like it. A guess only steers calls, so subjects may share a
 * cell, and a restart may forget them.
 */
final class AnswerSizes {
  private static final int CELLS = 1 << 10;

  /** What a claimed task takes of the heap beside its payload, roughly. */
  private static final int TASK_BYTES = 512;

  private final StateMachine state;
  private final int[] payloadBytes = new int[CELLS];

  /** The cells for which a task has been looked at. A backlog may be older than this process. */
  private final BitSet sampled = new BitSet(CELLS);

  /** For retries, whose tasks have left their queues. Any small answer lowers it. */
  private final int[] claimedBytes = new int[CELLS];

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
      int bytes = messageBytes / Math.max(1, add.tasks().size());
      payloadBytes[cell] = Math.max(payloadBytes[cell], bytes);
      claimedBytes[cell] = Math.max(claimedBytes[cell], bytes);
    }
  }

  /** Learns from an answer. Small tasks lower a guess only by degrees. */
  void answered(Request request, Reply reply) {
    if (reply.getFailure().hasGeneration()) {
      return; // The opening comes again, and its answer is as large as ever.
    }
    if (!request.hasWrite()) {
      lastAnswerBytes[cellOf(request)] = reply.getSerializedSize();
      return;
    }
    List<ClaimedTask> tasks = StateReplies.claimedIn(reply);
    if (tasks.isEmpty()) {
      return;
    }
    String zone = request.getZone();
    String source = tasks.getFirst().getQueue();
    int bytes = reply.getSerializedSize() / tasks.size();
    boolean isPassedOver = true;
    for (String queue : claimOf(request.getWrite()).getQueuesList()) {
      int cell = cellOf(zone, queue);
      claimedBytes[cell] = Math.max(claimedBytes[cell] / 2, bytes);
      isPassedOver &= !queue.equals(source);
      // Its tasks seem to be on offer and are not, as when they wait for locks.
      if (isPassedOver && payloadBytes[cell] > bytes && state.claimable(zone, queue) > 0) {
        payloadBytes[cell] /= 2;
      }
    }
    int cell = cellOf(zone, source);
    payloadBytes[cell] = Math.max(payloadBytes[cell] / 2, bytes);
  }

  int expectedFor(Request request) {
    return request.hasWrite() ? claimedBy(request) : lastAnswerBytes[cellOf(request)];
  }

  /** Returns about how large the tasks are that a write claims, or gets replayed. */
  private int claimedBy(Request request) {
    String zone = request.getZone();
    Claim claim = claimOf(request.getWrite());
    int largestReady = 0;
    int largestClaimed = 0;
    for (String queue : claim.getQueuesList()) {
      largestReady = Math.max(largestReady, payloadBytesIn(zone, queue));
      largestClaimed = Math.max(largestClaimed, claimedBytes[cellOf(zone, queue)]);
    }
    long tasks = Math.max(1, claim.getMax());
    long bytes = tasks * (TASK_BYTES + Math.max(largestReady, largestClaimed));
    if (bytes > RequestMemory.SMALL_BYTES) {
      bytes =
          state.forecasts().isDone(zone, request.getWrite())
              ? tasks * (TASK_BYTES + largestClaimed)
              : onOffer(zone, claim, tasks);
    }
    return (int) Math.min(bytes, Limits.REQUEST_BYTES);
  }

  /** Takes from the queues in their order, as the claim will. */
  private long onOffer(String zone, Claim claim, long tasks) {
    long left = tasks;
    long bytes = 0;
    for (String queue : claim.getQueuesList()) {
      long taken = Math.min(left, state.claimable(zone, queue));
      bytes += taken * (TASK_BYTES + payloadBytes[cellOf(zone, queue)]);
      left -= taken;
    }
    return bytes;
  }

  private int payloadBytesIn(String zone, String queue) {
    int cell = cellOf(zone, queue);
    if (!sampled.get(cell) && state.claimable(zone, queue) > 0) {
      sampled.set(cell);
      ListTasks.Builder first =
          ListTasks.newBuilder().setQueue(queue).setState(TaskState.READY).setLimit(1);
      Request listing = Request.newBuilder().setZone(zone).setListTasks(first).build();
      for (TaskInfo task :
          state
              .replies()
              .read(listing, state.checkpoint().timeMillis())
              .getTasks()
              .getTasksList()) {
        payloadBytes[cell] = Math.max(payloadBytes[cell], task.getPayload().size());
      }
    }
    return payloadBytes[cell];
  }

  private static Claim claimOf(Write write) {
    return write.hasComplete() ? write.getComplete().getNext() : write.getClaim();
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
