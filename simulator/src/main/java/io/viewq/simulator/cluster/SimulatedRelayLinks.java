package io.viewq.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.viewq.group.NodeId;
import io.viewq.node.peer.RelayLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens one process's links for the relay or for standbys, with a real node's time limits. */
final class SimulatedRelayLinks implements RelayLinks {
  private static final int CONNECT_MILLIS = 500;
  private static final int GREETING_MILLIS = 2_000;

  final Node node;
  final Lane lane;
  private final Network network;
  private final Function<SimulatedProcess, SimulatedRelayLinks> ofPeer;
  private final List<RelayEnd> ends = new ArrayList<>();
  private @Nullable Supplier<Listener> guests;

  /** {@code ofPeer} picks the links of the same purpose in another process. */
  SimulatedRelayLinks(
      Node node, Lane lane, Function<SimulatedProcess, SimulatedRelayLinks> ofPeer) {
    this.ofPeer = ofPeer;
    this.node = node;
    this.lane = lane;
    this.network = node.cluster.network();
  }

  @Override
  public void acceptWith(Supplier<Listener> listeners) {
    guests = listeners;
  }

  @Override
  public void dial(NodeId peer, Dialler dialler) {
    Node target = node.cluster.node(peer);
    if (network.isCut(node.id(), peer) || network.isCut(peer, node.id()) || !target.isRunning()) {
      // A machine whose process is down refuses at once, unless it is down too.
      boolean isRefused = !target.isRunning() && node.dice.chance(0.5);
      lane.after(isRefused ? 1 : CONNECT_MILLIS, dialler::failed);
      return;
    }
    AtomicBoolean isOver = new AtomicBoolean();
    lane.after(
        GREETING_MILLIS,
        () -> {
          if (!isOver.getAndSet(true)) {
            dialler.failed();
          }
        });
    target.withProcess(process -> greet(ofPeer.apply(process), dialler, isOver));
  }

  private void greet(SimulatedRelayLinks other, Dialler dialler, AtomicBoolean isOver) {
    Runnable accept =
        () -> {
          RelayEnd theirs = new RelayEnd(other, requireNonNull(other.guests).get());
          RelayEnd mine = new RelayEnd(this, dialler);
          theirs.join(mine);
          theirs.open();
          theirs.greet(
              () -> {
                if (isOver.getAndSet(true)) {
                  mine.refuse();
                } else {
                  mine.open();
                  dialler.connected(mine);
                }
              });
        };
    node.world
        .scheduler()
        .afterMicros(3 * network.latencyMicros(), () -> other.lane.execute(accept));
  }

  void opened(RelayEnd end) {
    ends.add(end);
  }

  void closed(RelayEnd end) {
    ends.remove(end);
  }

  /** See {@link RelayEnd#died}. */
  void stop(boolean isSilent) {
    ends.forEach(end -> end.died(isSilent));
  }
}
