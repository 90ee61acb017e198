package io.viewq.simulator.faults;

import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import io.viewq.simulator.cluster.Network;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deposes one sequencer after another, each at some early step of its term and with fresh writes in
 * its log. That leaves logs that diverge across several epochs, which chance alone seldom does.
 */
final class Churn implements Network.Interceptor {
  private static final int LONGEST_ROUND_MILLIS = 1_500;
  private static final int MOST_PACKETS_INTO_TERM = 80;

  private final World world;
  private final Network network;
  private final Dice dice;
  private final Partitions partitions;
  private final Consumer<NodeId> feed;
  private List<Partitions.Cut> cuts = List.of();
  private int round;
  private int lastRound;
  private @Nullable NodeId candidate;
  private int packetsLeft;

  /** {@code feed} sends writes to a node. */
  Churn(World world, Network network, Partitions partitions, Consumer<NodeId> feed) {
    this.world = world;
    this.network = network;
    this.dice = world.newDice();
    this.partitions = partitions;
    this.feed = feed;
  }

  void begin(NodeId sequencer) {
    lastRound = round + dice.between(2, 10);
    depose(sequencer);
  }

  void stop() {
    lastRound = round;
  }

  @Override
  public boolean take(Packet packet) {
    if (candidate == null) {
      if (!cuts.isEmpty() && packet.message() instanceof Message.Wedge) {
        candidate = packet.from();
        packetsLeft = dice.between(1, dice.spread(8, MOST_PACKETS_INTO_TERM));
      }
    } else if (--packetsLeft == 0) {
      depose(candidate);
    }
    return false;
  }

  private void depose(NodeId victim) {
    candidate = null;
    cuts.forEach(cut -> network.mend(cut.from(), cut.to()));
    cuts = List.of();
    int thisRound = ++round;
    if (round > lastRound) {
      return;
    }
    cuts = dice.chance(0.8) ? partitions.split(victim) : partitions.oneWay(victim);
    world.trace().fault("net", "churn");
    world.trace().print("net", () -> "cuts " + cuts + " instead");
    cuts.forEach(cut -> network.cut(cut.from(), cut.to()));
    feed.accept(victim);
    world
        .scheduler()
        .afterMillis(
            LONGEST_ROUND_MILLIS,
            () -> {
              if (round == thisRound) {
                depose(victim);
              }
            });
  }
}
