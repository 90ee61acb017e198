package io.viewq.node;

import io.viewq.group.NodeId;
import io.viewq.group.detector.FailureDetector;
import io.viewq.group.detector.Health;
import io.viewq.group.detector.Heartbeat;
import io.viewq.group.detector.Milestone;
import io.viewq.group.detector.Pace;
import io.viewq.group.detector.PeerMilestones;
import io.viewq.loop.IoLoop;
import io.viewq.loop.SystemClock;
import io.viewq.node.peer.Mesh;
import io.viewq.node.peer.PeerConnection;
import io.viewq.node.peer.PeerIdentity;
import io.viewq.node.peer.PeerLink;
import io.viewq.node.peer.PeerPort;
import io.viewq.node.peer.Purpose;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A node without replicas, which keeps its links up and reports whatever health a test gives it.
 */
final class HollowNode implements FailureDetector.Output, AutoCloseable {
  private final IoLoop loop;
  private final Mesh heartbeats;
  private final FailureDetector detector;
  private final PeerPort port;
  private volatile Health health = new Health(false, false, false);

  HollowNode(PeerIdentity identity, List<NodeId> peers, Consumer<Throwable> failed)
      throws IOException {
    loop = new IoLoop("hollow", failed);
    detector =
        new FailureDetector(
            identity.self(),
            new Milestone(identity.process(), 1, 0),
            () -> 0,
            new PeerMilestones(Map.of()),
            peers,
            new SystemClock(),
            this);
    heartbeats =
        new Mesh(
            identity,
            Purpose.HEARTBEAT,
            loop,
            (from, frame) -> {
              if (frame.remaining() > Heartbeat.FIXED_BYTES) {
                detector.receive(from, Heartbeat.decode(frame));
              }
            });
    Mesh data = new Mesh(identity, Purpose.DATA, loop, (_, _) -> {});
    loop.execute(() -> List.of(heartbeats, data).forEach(mesh -> mesh.setPeers(peers)));
    loop.every(FailureDetector.TICK_MILLIS, () -> detector.tick(health));
    port =
        PeerPort.open(
            identity,
            purpose ->
                switch (purpose) {
                  case HEARTBEAT -> heartbeats.acceptor();
                  case DATA -> data.acceptor();
                  default -> new PeerPort.Acceptor(loop, PeerConnection::close);
                },
            failed);
    loop.start();
  }

  void report(Health next) {
    health = next;
  }

  @Override
  public void send(NodeId to, Heartbeat heartbeat) {
    PeerLink link = heartbeats.linkTo(to);
    if (link != null) {
      byte[] frame = heartbeat.encode();
      link.send(frame.length).writeBytes(frame);
    }
  }

  @Override
  public void suspect(NodeId node, String why) {}

  @Override
  public void stuck(NodeId node) {}

  @Override
  public void trust(NodeId node) {}

  @Override
  public void healthChanged(NodeId peer, Health theirs) {}

  @Override
  public void paceChanged(NodeId node, Pace pace) {}

  @Override
  public long lastDataMillis(NodeId node) {
    return Long.MIN_VALUE / 2;
  }

  @Override
  public void foundOld(String why) {
    throw new AssertionError(why);
  }

  @Override
  public void foundImage(NodeId witness, String why) {
    throw new AssertionError(why);
  }

  @Override
  public void close() {
    port.close();
    loop.close();
  }
}
