package io.viewq.simulator.script;

import io.viewq.simulator.cluster.Network;
import io.viewq.simulator.cluster.Packet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Keeps matching packets off the network until it is lifted. */
public final class Interception implements Network.Interceptor {
  private final Network network;
  private final Predicate<Packet> matches;
  private final List<Packet> taken = new ArrayList<>();
  private boolean active = true;

  Interception(Network network, Predicate<Packet> matches) {
    this.network = network;
    this.matches = matches;
  }

  @Override
  public boolean take(Packet packet) {
    return active && matches.test(packet) && taken.add(packet);
  }

  /** Returns whether it has caught anything. */
  public boolean hasCaught() {
    return !taken.isEmpty();
  }

  /** Lets later packets pass. Those already caught stay lost, unless they are released. */
  public void lift() {
    active = false;
  }

  /** Lifts it, and delivers what it caught, in order and through any partition. */
  public void release() {
    lift();
    taken.forEach(network::deliver);
    taken.clear();
  }
}
