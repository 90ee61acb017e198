package io.viewq.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.viewq.cluster.config.Address;
import io.viewq.group.NodeId;
import io.viewq.node.directory.DirectoryLinks;
import io.viewq.node.peer.Hello;
import io.viewq.node.peer.Introduction;
import io.viewq.node.peer.Purpose;
import io.viewq.simulator.core.Scheduler;
import io.viewq.state.levels.Program;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A process's directory links. Each is first in, first out, and ends at a cut or a crash. */
record SimulatedDirectoryLinks(SimulatedProcess process, ProcessDirectory own)
    implements DirectoryLinks {
  /** How soon an end notices that the other is gone or out of reach. */
  private static final int SILENCE_MILLIS = 1_000;

  @Override
  public void dial(NodeId peer, Outcome outcome) {
    own.cache
        .get()
        .find(peer)
        .ifPresentOrElse(
            member -> dialSilently(peer, member.address(), outcome),
            () -> own.lane.execute(outcome::failed));
  }

  @Override
  public void dialSilently(NodeId peer, Address address, Outcome outcome) {
    Node target = process.node.cluster.nodeAt(address);
    own.lane.after(
        isCut(process.node, target) ? SILENCE_MILLIS : 1, () -> connect(peer, target, outcome));
  }

  private void connect(NodeId peer, Node target, Outcome outcome) {
    SimulatedProcess other = target.process();
    if (other == null || isCut(process.node, target)) {
      outcome.failed();
      return;
    }
    ProcessDirectory theirs = other.directory();
    own.greet(theirs, peer, Purpose.DIRECTORY)
        .ifPresentOrElse(
            hellos -> {
              End here = new End(process, hellos.answer());
              End there = new End(other, hellos.caller());
              here.join(there);
              there.join(here);
              theirs.lane.execute(() -> theirs.directory.accept(there));
              outcome.connected(here);
            },
            outcome::failed);
  }

  private static boolean isCut(Node one, Node other) {
    Network network = one.cluster.network();
    return network.isCut(one.id(), other.id())
        || network.isCut(other.id(), one.id())
        || !one.reachesRegistry()
        || !other.reachesRegistry();
  }

  private static final class End implements Link {
    private final SimulatedProcess process;
    private final Lane lane;
    private final Hello theirs;
    private final Introduction introduction;

    private @Nullable End opposite;
    private @Nullable Listener listener;
    private long lastArrivalMicros;
    private boolean hasLostAFrame;
    private boolean isClosed;

    End(SimulatedProcess process, Hello theirs) {
      this.process = process;
      this.lane = process.directory().lane;
      this.theirs = theirs;
      this.introduction = process.directory().introductionOf(theirs);
    }

    void join(End other) {
      opposite = other;
    }

    @Override
    public Introduction introduction() {
      return introduction;
    }

    @Override
    public Program program() {
      return theirs.program();
    }

    @Override
    public void open(Listener opener) {
      listener = opener;
      lane.repeatWhile(
          SILENCE_MILLIS,
          () -> {
            if (hasLostAFrame || opposite().isClosed || !reachesOpposite()) {
              close();
            }
            return !isClosed;
          });
    }

    @Override
    public void send(ByteBuffer frame) {
      carry(() -> requireNonNull(opposite().listener).received(frame));
    }

    @Override
    public boolean hasRoom() {
      return true;
    }

    @Override
    public void close() {
      if (!isClosed) {
        carry(opposite()::close);
        isClosed = true;
        if (listener != null) {
          lane.execute(listener::closed);
        }
      }
    }

    private void carry(Runnable arrival) {
      hasLostAFrame |= !reachesOpposite();
      if (isClosed || hasLostAFrame) {
        return;
      }
      Scheduler scheduler = process.node.world.scheduler();
      long dueMicros = scheduler.nowMicros() + process.node.cluster.network().latencyMicros();
      lastArrivalMicros = Math.max(lastArrivalMicros, dueMicros);
      scheduler.afterMicros(
          lastArrivalMicros - scheduler.nowMicros(), () -> opposite().take(arrival));
    }

    private void take(Runnable arrival) {
      lane.execute(
          () -> {
            if (!isClosed) {
              arrival.run();
            }
          });
    }

    private boolean reachesOpposite() {
      return opposite().process.isAlive() && !isCut(process.node, opposite().process.node);
    }

    private End opposite() {
      return requireNonNull(opposite);
    }
  }
}
