package io.viewq.service;

import io.viewq.group.Clock;
import io.viewq.protocol.wire.QueueInfo;
import io.viewq.protocol.wire.QueueList;
import io.viewq.protocol.wire.Reply;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finishes a zone's list of queues, which comes from the state with the oldest waits of only its
 * first queues. Finding them all at once would stop the group, so the rest are found in turns with
 * other reads and with deliveries. All counts are still those of one position.
 */
final class QueueWaits implements Supplier<@Nullable Reply> {
  private static final int QUEUES_PER_TURN = 10;

  /** With less time left, a list that lacks some waits is better than none. */
  private static final long LAST_MILLIS = 500;

  private final Call call;
  private final Reply counted;
  private final BarrierReads reads;
  private final Clock clock;
  private final Function<String, QueueInfo> describe;
  private final QueueList.Builder whole = QueueList.newBuilder();

  /**
   * Takes what describes a queue as it is now. One that has no ready task any more gets a wait of
   * 0.
   */
  QueueWaits(
      Call call,
      Reply counted,
      BarrierReads reads,
      Clock clock,
      Function<String, QueueInfo> describe) {
    this.call = call;
    this.counted = counted;
    this.reads = reads;
    this.clock = clock;
    this.describe = describe;
  }

  private static boolean lacksWait(QueueInfo queue) {
    return queue.getReady() > 0 && !queue.hasOldestReadyMs();
  }

  /** Returns null if the call goes on. */
  @Override
  public @Nullable Reply get() {
    List<QueueInfo> queues = counted.getQueues().getQueuesList();
    for (int found = 0; whole.getQueuesCount() < queues.size(); ) {
      QueueInfo queue = queues.get(whole.getQueuesCount());
      if (lacksWait(queue) && found++ == QUEUES_PER_TURN) {
        if (call.isOverdue(clock.monotonicMillis() + LAST_MILLIS)) {
          for (QueueInfo rest : queues.subList(whole.getQueuesCount(), queues.size())) {
            whole.addQueues(
                lacksWait(rest) ? rest.toBuilder().setOldestReadyIsBound(true).build() : rest);
          }
          break;
        }
        reads.addFirst(call, this);
        return null;
      }
      whole.addQueues(lacksWait(queue) ? withWait(queue) : queue);
    }
    return counted.toBuilder().setQueues(whole).build();
  }

  private QueueInfo withWait(QueueInfo queue) {
    QueueInfo now = describe.apply(queue.getQueue());
    return queue.toBuilder()
        .setOldestReadyMs(now.getOldestReadyMs())
        .setOldestReadyIsBound(now.getOldestReadyIsBound())
        .build();
  }
}
