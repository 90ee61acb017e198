package io.viewq.server.host;

import io.viewq.dispatch.BulkPace;
import io.viewq.group.NodeId;
import io.viewq.group.detector.FailureDetector;
import io.viewq.group.detector.Health;
import io.viewq.group.detector.Heartbeat;
import io.viewq.group.detector.Milestone;
import io.viewq.group.detector.StallWatch;
import io.viewq.server.loop.IoLoop;
import io.viewq.server.peer.BadFrameException;
import io.viewq.server.peer.Lifelines;
import io.viewq.server.peer.Link;
import io.viewq.server.peer.Mesh;
import io.viewq.server.peer.PeerPort;
import io.viewq.server.peer.Purpose;
import io.viewq.server.peer.Traffic;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the failure detector on a thread and links of its own, which no load can hold up. */
final class DetectorThread implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DetectorThread.class);

  private final Surroundings node;
  private final OrderingThread ordering;
  private final List<StallWatch> watches;
  private final BulkPace bulkPace;
  private final IoLoop loop;
  private final Mesh mesh;
  private final Lifelines lifelines;
  private final FailureDetector detector;
  private volatile boolean isStuck;
  private volatile long lastStuckMillis = Long.MIN_VALUE;

  DetectorThread(
      Surroundings node, OrderingThread ordering, List<StallWatch> watches, BulkPace bulkPace) {
    this.bulkPace = bulkPace;

    this.node = node;
    this.ordering = ordering;
    this.watches = watches;
    this.loop = new IoLoop("detector", node.failed());
    this.mesh = new Mesh(node.identity(), Purpose.HEARTBEAT, loop, new Input());
    long start = node.storage().directory().incarnation().start();
    Milestone atStart = new Milestone(node.identity().process(), start, node.log().syncsFound());
    this.detector =
        new FailureDetector(
            node.self(), atStart, node.log()::syncs, List.of(), node.clock(), new Output());
    this.lifelines = new Lifelines(node.identity(), loop, detector::refused);
    loop.every(FailureDetector.TICK_MILLIS, this::tick);
    ordering.watchTraffic(
        node.identity().arrivals(),
        (peer, note) -> loop.execute(() -> sendFrame(peer, note.encode())));
  }

  void start() {
    loop.start();
  }

  /** For any thread. */
  void setNeighbours(Set<NodeId> neighbours) {
    loop.execute(
        () -> {
          detector.setPeers(neighbours);
          mesh.setPeers(neighbours);
          lifelines.retain(neighbours);
        });
  }

  PeerPort.Acceptor acceptor() {
    return mesh.acceptor();
  }

  PeerPort.Acceptor lifelineAcceptor() {
    return lifelines.acceptor();
  }

  static StallWatch watch(
      String subject, int seconds, LongSupplier progress, BooleanSupplier hasWork) {
    return new StallWatch(
        seconds * StallWatch.STALL_TICKS,
        progress,
        hasWork,
        () -> LOG.warn("{} has made no progress for {} s", subject, seconds));
  }

  boolean isStuck() {
    return isStuck;
  }

  long lastStuckMillis() {
    return lastStuckMillis;
  }

  @Override
  public void close() {
    loop.close();
    lifelines.close();
  }

  private void tick() {
    boolean anyStuck = false;
    for (StallWatch watch : watches) {
      anyStuck |= watch.tick();
    }
    if (anyStuck) {
      lastStuckMillis = node.clock().monotonicMillis();
    }
    isStuck = anyStuck;
    detector.tick(
        new Health(
            anyStuck,
            node.storage().isDiskLow(),
            node.log().isCrowded(),
            node.storage().space().shortage(),
            bulkPace.isBehind(node.clock().monotonicMillis())));
    bulkPace.setNeighbourBehind(ordering.suspicions().isAnyBehind());
  }

  private void sendFrame(NodeId to, byte[] frame) {
    Link link = mesh.linkTo(to);
    if (link != null) {
      link.send(frame.length).writeBytes(frame);
    }
  }

  private final class Input implements Mesh.Listener {
    @Override
    public void received(NodeId from, ByteBuffer frame) {
      switch (frame.remaining()) {
        case Heartbeat.BYTES -> detector.receive(from, Heartbeat.decode(frame));
        case Traffic.Note.BYTES -> {
          Traffic.Note note = Traffic.Note.decode(frame);
          // They would pile up without bound before an ordering thread that is stuck.
          if (!isStuck) {
            ordering.loop().execute(() -> ordering.traffic().heard(from, note));
          }
        }
        default ->
            throw new BadFrameException("it sent a heartbeat of " + frame.remaining() + " bytes");
      }
    }

    @Override
    public void connected(NodeId peer) {
      lifelines.offerTo(peer);
    }

    @Override
    public void refused(NodeId peer) {
      detector.refused(peer);
    }
  }

  private final class Output implements FailureDetector.Output {
    @Override
    public void send(NodeId to, Heartbeat heartbeat) {
      sendFrame(to, heartbeat.encode());
    }

    @Override
    public void suspect(NodeId suspect, String why) {
      ordering.loop().execute(() -> ordering.suspicions().accuse(suspect, why));
    }

    @Override
    public void stuck(NodeId stuck) {
      ordering.loop().execute(() -> ordering.suspicions().accuseOfStall(stuck));
    }

    @Override
    public void trust(NodeId trusted) {
      ordering.loop().execute(() -> ordering.suspicions().acquit(trusted));
    }

    @Override
    public void healthChanged(NodeId peer, Health health) {
      ordering.loop().execute(() -> ordering.suspicions().setHealth(peer, health));
    }

    @Override
    public void foundOld(String why) {
      node.log().foundOld(why);
    }
  }
}
