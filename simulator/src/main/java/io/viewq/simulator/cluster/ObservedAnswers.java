package io.viewq.simulator.cluster;

import io.viewq.group.NodeId;
import io.viewq.node.relay.LocalReplicas;
import io.viewq.protocol.Requests;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.service.ForwardingCaller;
import io.viewq.service.holders.HolderWaits;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation.ReplicaAnswered;
import io.viewq.simulator.observe.Observation.Wrote;
import io.viewq.simulator.observe.ReplicaId;
import io.viewq.state.validation.ValidRequest;

/** Reports each answer where a replica gives it, whichever node the client has asked. */
record ObservedAnswers(Node node, LocalReplicas replicas) implements LocalReplicas {
  /** Returns the caller that a replica was given, for a request that it gives away unanswered. */
  static Caller original(Caller observed) {
    return ((ObservedCaller) observed).caller;
  }

  @Override
  public void submit(int group, ValidRequest request, Caller caller) {
    ReplicaId replica = new ReplicaId(node.id(), group);
    replicas.submit(
        group, request, new ObservedCaller(node.world, replica, request.request(), caller));
  }

  @Override
  public boolean holds(int group) {
    return replicas.holds(group);
  }

  @Override
  public boolean serves(int group) {
    return replicas.serves(group);
  }

  @Override
  public int sequencerOf(int group) {
    return replicas.sequencerOf(group);
  }

  @Override
  public boolean suspects(NodeId peer) {
    return replicas.suspects(peer);
  }

  @Override
  public boolean doubts(NodeId peer) {
    return replicas.doubts(peer);
  }

  @Override
  public HolderWaits holderWaits() {
    return replicas.holderWaits();
  }

  private record ObservedCaller(World world, ReplicaId replica, Request request, Caller caller)
      implements ForwardingCaller {
    @Override
    public void reply(Reply reply) {
      world.report(new ReplicaAnswered(replica, reply.getPosition()));
      if (reply.getPosition() > 0 && Requests.mayChangeState(request)) {
        world.report(new Wrote(replica, request.getZone(), reply.getPosition()));
      }
      caller.reply(reply);
    }
  }
}
