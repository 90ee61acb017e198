package io.viewq.simulator.check;

import static java.util.Objects.requireNonNull;

import io.viewq.simulator.observe.MessageId;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Delivered;
import io.viewq.simulator.observe.Observation.Installed;
import io.viewq.simulator.observe.Observation.Installing;
import io.viewq.simulator.observe.Observation.Multicast;
import io.viewq.simulator.observe.Observation.PutInLane;
import io.viewq.simulator.observe.Observation.Started;
import io.viewq.simulator.observe.Observation.Stopped;
import io.viewq.simulator.observe.ReplicaId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A sender's messages are delivered at most once, in the order sent and without gaps, and all of
 * them if it lives. Only installing a snapshot lets it give some up. One in a lane may be
 * overtaken, but not from that lane.
 */
final class SenderOrderChecker extends Checker {
  /** The longest that a message may still be on its way when a recovered run ends. */
  private static final long IN_FLIGHT_MILLIS = 2_000;

  private static final class Sender {
    final ReplicaId replica;
    final int life;
    final BitSet delivered = new BitSet();
    final Map<Integer, String> lanes = new HashMap<>();
    int sent;
    int givenUp;

    Sender(ReplicaId replica, int life) {
      this.replica = replica;
      this.life = life;
    }

    int firstOwed() {
      return delivered.nextClearBit(givenUp + 1);
    }

    boolean mayDeliver(int sequence) {
      for (int owed = firstOwed(); owed < sequence; owed = delivered.nextClearBit(owed + 1)) {
        String lane = lanes.get(owed);
        if (lane == null || lane.equals(lanes.get(sequence))) {
          return false;
        }
      }
      return true;
    }
  }

  private final Map<Integer, Sender> byLife = new HashMap<>();
  private final Map<ReplicaId, Sender> running = new LinkedHashMap<>();

  SenderOrderChecker(History history) {
    super(history);
  }

  @Override
  public void observe(Observation observation) {
    switch (observation) {
      case Started started -> {
        Sender sender = new Sender(started.replica(), started.life());
        byLife.put(sender.life, sender);
        running.put(sender.replica, sender);
      }
      case Stopped(var replica) -> running.remove(replica);
      case Multicast(_, var message) when !message.isFirstOfEpoch() ->
          senderOf(message).sent = message.sequence();
      case PutInLane(var message, var lane) ->
          senderOf(message).lanes.put(message.sequence(), lane);
      case Installing(var replica, _) -> giveUp(replica);
      case Installed(var replica) -> giveUp(replica);
      case Delivered(var replica, var from, var messages, var after)
          when history.isNews(replica, after) ->
          messages.forEach(message -> check(new ReplicaId(from, replica.group()), message));
      default -> {}
    }
  }

  private void giveUp(ReplicaId replica) {
    Sender sender = requireNonNull(running.get(replica));
    sender.givenUp = sender.sent;
  }

  private Sender senderOf(MessageId message) {
    return requireNonNull(byLife.get(message.life()));
  }

  private void check(ReplicaId from, MessageId message) {
    if (message.isFirstOfEpoch()) {
      return;
    }
    Sender sender = senderOf(message);
    int sequence = message.sequence();
    require(sender.replica.equals(from), "a message has the wrong sender", message, from);
    require(!sender.delivered.get(sequence), "a message was delivered twice", message, from);
    require(sender.mayDeliver(sequence), "a message overtook an earlier one", message, from);
    sender.delivered.set(sequence);
  }

  @Override
  void finish() {
    for (Sender sender : running.values()) {
      MessageId owed = new MessageId(sender.life, sender.firstOwed());
      require(
          owed.sequence() > sender.sent
              || history.nowMillis() - history.multicastMillis(owed) < IN_FLIGHT_MILLIS,
          "a message was dropped",
          owed,
          sender.replica);
    }
  }
}
