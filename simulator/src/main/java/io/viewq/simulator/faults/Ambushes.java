package io.viewq.simulator.faults;

import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import io.viewq.simulator.cluster.Network;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Strikes at a chosen step of the protocol: when a message of some type is next sent. */
final class Ambushes implements Network.Interceptor {
  private static final int MOST_ARMED = 6;

  private final World world;
  private final Dice dice;
  private final Consumer<NodeId> strike;
  private final Deque<Class<?>> armed = new ArrayDeque<>();
  private @Nullable Consumer<NodeId> onPromise;

  Ambushes(World world, Consumer<NodeId> strike) {
    this.world = world;
    this.dice = world.newDice();
    this.strike = strike;
  }

  void arm() {
    armed.add(dice.pick(MessageTypes.ALL));
    if (armed.size() > MOST_ARMED) {
      armed.remove();
    }
  }

  /** Has the action told, once, who sends the next promise. */
  void atNextPromise(Consumer<NodeId> action) {
    onPromise = action;
  }

  @Override
  public boolean take(Packet packet) {
    Consumer<NodeId> action = onPromise;
    if (action != null && packet.message() instanceof Message.Promise) {
      onPromise = null;
      world.trace().fault("net", "posthumous promise");
      action.accept(packet.from());
    }
    Class<?> type = packet.message().getClass();
    // The chance spreads strikes over a step's first few messages.
    if (armed.contains(type) && dice.chance(0.5)) {
      armed.remove(type);
      world.trace().fault("net", "ambush at " + type.getSimpleName());
      NodeId victim = dice.chance(0.5) ? packet.from() : packet.to();
      world.scheduler().afterMicros(dice.spread(1, 20_000), () -> strike.accept(victim));
    }
    return false;
  }
}
