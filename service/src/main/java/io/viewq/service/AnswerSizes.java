package io.viewq.service;

import io.viewq.protocol.Limits;
import io.viewq.protocol.wire.ClaimedTask;
import io.viewq.protocol.wire.ListTasks;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.TaskInfo;
import io.viewq.protocol.wire.TaskState;
import io.viewq.state.LoggedWrite;
import io.viewq.state.Ordered;
import io.viewq.state.StateMachine;
import io.viewq.state.StateReplies;
import io.viewq.state.tasks.LoggedEnqueue;
import io.viewq.state.tasks.StoredResult;
import io.viewq.state.validation.ValidRequest;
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

  /** Until it has, a small result could teach it nothing that matters. */
  private boolean hasSeenLargeTasks;

  AnswerSizes(StateMachine state) {
    this.state = state;
  }

  /** Learns from a message of any sender. */
  void delivered(Ordered message, int messageBytes) {
    if (messageBytes > TASK_BYTES
        && message instanceof LoggedWrite write
        && write.command() instanceof LoggedEnqueue add) {
      int cell = cellOf(write.zone().text(), add.queue());
      int bytes = messageBytes / Math.max(1, add.taskCount());
      payloadBytes[cell] = Math.max(payloadBytes[cell], bytes);
      claimedBytes[cell] = Math.max(claimedBytes[cell], bytes);
      hasSeenLargeTasks |= bytes > TASK_BYTES;
    }
  }

  /** Learns from an answer. Small tasks lower a guess only by degrees. */
  void answered(ValidRequest request, Reply reply) {
    if (reply.getFailure().hasGeneration()) {
      return; // The opening comes again, and its answer is as large as ever.
    }
    if (!request.isWrite()) {
      lastAnswerBytes[cellOf(request)] = reply.getSerializedSize();
      return;
    }
    List<ClaimedTask> tasks = StateReplies.claimedIn(reply);
    if (!tasks.isEmpty()) {
      claimed(request, tasks.getFirst().getQueue(), reply.getSerializedSize() / tasks.size());
    }
  }

  /** The same from a write's stored result. */
  void answered(ValidRequest request, byte[] result) {
    StoredResult.Claimed claimed =
        hasSeenLargeTasks || result.length > TASK_BYTES ? StoredResult.claimedIn(result) : null;
    if (claimed != null) {
      claimed(request, claimed.firstQueue(), result.length / claimed.tasks());
    }
  }

  private void claimed(ValidRequest request, String source, int bytes) {
    String zone = request.zone();
    hasSeenLargeTasks |= bytes > TASK_BYTES;
    boolean isPassedOver = true;
    for (String queue : request.claimQueues()) {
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

  int expectedFor(ValidRequest request) {
    if (!request.isWrite()) {
      return lastAnswerBytes[cellOf(request)];
    }
    return request.claimMax() == 0 ? 0 : claimedBy(request);
  }

  /** Returns about how large the tasks are that a write claims, or gets replayed. */
  private int claimedBy(ValidRequest request) {
    String zone = request.zone();
    int largestReady = 0;
    int largestClaimed = 0;
    for (String queue : request.claimQueues()) {
      largestReady = Math.max(largestReady, payloadBytesIn(zone, queue));
      largestClaimed = Math.max(largestClaimed, claimedBytes[cellOf(zone, queue)]);
    }
    long tasks = request.claimMax();
    long bytes = tasks * (TASK_BYTES + Math.max(largestReady, largestClaimed));
    if (bytes > RequestMemory.SMALL_BYTES) {
      bytes =
          state.forecasts().isDone(request)
              ? tasks * (TASK_BYTES + largestClaimed)
              : onOffer(request);
    }
    return (int) Math.min(bytes, Limits.REQUEST_BYTES);
  }

  /** Takes from the queues in their order, as the claim will. */
  private long onOffer(ValidRequest request) {
    String zone = request.zone();
    long left = request.claimMax();
    long bytes = 0;
    for (String queue : request.claimQueues()) {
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
        hasSeenLargeTasks |= payloadBytes[cell] > TASK_BYTES;
      }
    }
    return payloadBytes[cell];
  }

  private static int cellOf(ValidRequest valid) {
    Request request = valid.request();
    String subject =
        switch (request.getKindCase()) {
          case OPEN_SESSION -> request.getOpenSession().getWorker();
          case GET_WORKER -> request.getGetWorker().getWorker();
          case LIST_TASKS -> request.getListTasks().getQueue() + request.getListTasks().getTag();
          default -> request.getKindCase().name();
        };
    return cellOf(request.getZone(), subject);
  }

  private static int cellOf(String zone, String subject) {
    return (1_021 * zone.hashCode() + subject.hashCode()) & (CELLS - 1);
  }
}
