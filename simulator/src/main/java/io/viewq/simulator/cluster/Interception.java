package io.viewq.simulator.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Keeps matching packets off the network until it is lifted. */
public final class Interception implements Network.Interceptor {
  private record Held(Packet packet, Runnable deliverInItsConnection) {}

  private final Network network;
  private final Predicate<Packet> matches;
  private final List<Held> taken = new ArrayList<>();

  /** Begins at once. */
  public Interception(Network network, Predicate<Packet> matches) {
    this.network = network;
    this.matches = matches;
    network.intercept(this);
  }

  @Override
  public boolean take(Packet packet) {
    return matches.test(packet) && taken.add(new Held(packet, network.holdInItsConnection(packet)));
  }

  /** Returns whether it has caught anything. */
  public boolean hasCaught() {
    return !taken.isEmpty();
  }

  /** Lets later packets pass. Those already caught stay lost, unless they are released. */
  public void lift() {
    network.stopIntercepting(this);
  }

  /**
   * Lifts it, and delivers what it caught, in order and through any partition. That reaches
   * whichever process runs now, even if both ends have restarted, which no real connection would
   * allow.
   */
  public void release() {
    release(held -> network.deliver(held.packet));
  }

  /** Like {@link #release()}, but each packet is lost if its connection has ended meanwhile. */
  public void releaseIntoConnections() {
    release(held -> held.deliverInItsConnection.run());
  }

  private void release(Consumer<Held> deliver) {
    lift();
    taken.forEach(deliver);
    taken.clear();
  }
}
