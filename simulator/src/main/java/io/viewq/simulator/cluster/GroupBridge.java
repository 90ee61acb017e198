package io.viewq.simulator.cluster;

import io.viewq.group.Checkpoint;
import io.viewq.group.Group;
import io.viewq.group.replica.Replica;
import io.viewq.simulator.observe.MessageId;
import io.viewq.simulator.observe.Observation.BarrierAsked;
import io.viewq.simulator.observe.Observation.Multicast;
import io.viewq.simulator.observe.ReplicaId;
import java.util.function.Consumer;

/** Carries a dispatcher's calls to its replica's lane, and reports them as they arrive. */
final class GroupBridge implements Group {
  private final NodeProcess process;
  private final ReplicaId id;
  private final int life;
  private final Consumer<Consumer<Replica>> carrier;
  private int multicasts;

  GroupBridge(NodeProcess process, ReplicaId id, int life, Consumer<Consumer<Replica>> carrier) {
    this.process = process;
    this.id = id;
    this.life = life;
    this.carrier = carrier;
  }

  @Override
  public void multicast(byte[] message) {
    MessageId label = new MessageId(life, ++multicasts);
    carrier.accept(
        replica -> {
          process.node.world.report(new Multicast(id, label));
          replica.multicast(Labels.attach(label, message));
        });
  }

  @Override
  public void barrier(long barrier) {
    carrier.accept(
        replica -> {
          process.node.world.report(new BarrierAsked(id, barrier));
          replica.barrier(barrier);
        });
  }

  @Override
  public void applied(Checkpoint checkpoint) {
    carrier.accept(replica -> replica.applied(checkpoint));
  }

  @Override
  public void saved(Checkpoint checkpoint) {
    carrier.accept(replica -> replica.saved(checkpoint));
  }

  @Override
  public void attest(Checkpoint checkpoint, long resultDigest) {
    carrier.accept(replica -> replica.attest(checkpoint, resultDigest));
  }
}
