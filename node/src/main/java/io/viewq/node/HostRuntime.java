package io.viewq.node;

import io.viewq.cluster.config.Sizing;
import io.viewq.loop.IoLoop;
import io.viewq.loop.SystemClock;
import io.viewq.loop.WatchdogThread;
import io.viewq.loop.WorkerThreads;
import io.viewq.node.host.HostThreads;
import io.viewq.node.peer.MeshPeers;
import io.viewq.node.peer.PeerIdentity;
import java.util.function.Consumer;

/** The real threads and sockets of a node's host. */
final class HostRuntime implements AutoCloseable {
  private final IoLoop ordering;
  private final IoLoop detector;
  private final WorkerThreads appliers;
  private final WatchdogThread deadlines;
  private final MeshPeers peers;

  HostRuntime(PeerIdentity identity, IoLoop ordering, Sizing sizing, Consumer<Throwable> failed) {
    this.ordering = ordering;
    this.detector = new IoLoop("detector", failed);
    this.appliers = new WorkerThreads("apply", sizing.applyThreads(), failed);
    this.deadlines = new WatchdogThread("deadlines", failed);
    this.peers = new MeshPeers(identity, ordering, detector);
  }

  HostThreads threads() {
    return new HostThreads(
        ordering,
        detector,
        appliers,
        deadlines,
        new StolenTime(StolenTime.KERNEL_REPORT, new SystemClock()::monotonicMillis)::isHigh);
  }

  MeshPeers peers() {
    return peers;
  }

  /** Call it once the host has been made. */
  void start() {
    appliers.start();
    deadlines.start();
    ordering.start();
    detector.start();
  }

  /** Ends the threads. Peers see what they would see after a crash. */
  @Override
  public void close() {
    detector.close();
    peers.close();
    ordering.close();
    appliers.close();
    deadlines.close();
  }
}
