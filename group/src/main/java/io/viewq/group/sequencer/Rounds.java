package io.viewq.group.sequencer;

import io.viewq.group.NodeId;
import io.viewq.group.local.Local;
import io.viewq.group.message.Message;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The sequencer's roll calls. Every append carries the round's number and every acknowledgement
 * repeats it, so a majority's answer shows that no newer epoch existed when the round began. That
 * serves barriers without any clock, keeps idle followers attached and uncovers lost messages.
 */
final class Rounds {
  private static final long IDLE_GAP_MILLIS = 250;
  private static final long BUSY_GAP_MILLIS = 50;

  private record Asked(long id, long round) {}

  private final Local local;
  private final NavigableMap<NodeId, Asked> barriers = new TreeMap<>();

  private long round = 1;
  private long calledAt;
  private boolean wanted;

  Rounds(Local local) {
    this.local = local;
    calledAt = local.awake().now();
  }

  long current() {
    return round;
  }

  /** Begins a round without calling on everybody. */
  long advance() {
    return ++round;
  }

  /** Asks for a roll call, and returns a round that cannot have begun before now. */
  long want() {
    wanted = true;
    return round + 1;
  }

  /** Begins a round if one is due, and returns whether all replicas must now be sent it. */
  boolean call() {
    boolean busy = local.log().stable() < local.log().last() || !barriers.isEmpty();
    if (!wanted && local.awake().since(calledAt) < (busy ? BUSY_GAP_MILLIS : IDLE_GAP_MILLIS)) {
      return false;
    }
    wanted = false;
    calledAt = local.awake().now();
    advance();
    return true;
  }

  void onBarrier(NodeId from, Message.BarrierRequest request) {
    Asked asked = barriers.get(from);
    if (asked == null || asked.id != request.id()) {
      barriers.put(from, new Asked(request.id(), want()));
    }
  }

  boolean hasBarriers() {
    return !barriers.isEmpty();
  }

  void answerBarriers(long confirmedRound, BiConsumer<NodeId, Message.BarrierReply> reply) {
    for (var waiting = barriers.entrySet().iterator(); waiting.hasNext(); ) {
      Map.Entry<NodeId, Asked> barrier = waiting.next();
      if (barrier.getValue().round <= confirmedRound) {
        long id = barrier.getValue().id;
        reply.accept(barrier.getKey(), new Message.BarrierReply(id, local.log().stable()));
        waiting.remove();
      }
    }
  }
}
