package io.viewq.simulator.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Keeps matching packets off the network until it is lifted. */
public final class Interception implements Network.Interceptor {
  private final Network network;
  private final Predicate<Packet> matches;
  private final List<Packet> taken = new ArrayList<>();

  /** Begins at once. */
  public Interception(Network network, Predicate<Packet> matches) {
    this.network = network;
    this.matches = matches;
    network.intercept(this);
  }

  @Override
  public boolean take(Packet packet) {
    return matches.test(packet) && taken.add(packet);
  }

  /** Returns whether it has caught anything. */
  public boolean hasCaught() {
    return !taken.isEmpty();
  }

  /** Lets later packets pass. Those already caught stay lost, unless they are released. */
  public void lift() {
    network.stopIntercepting(this);
  }

  /** Lifts it, and delivers what it caught, in order and through any partition. */
  public void release() {
    lift();
    taken.forEach(network::deliver);
    taken.clear();
  }
}
