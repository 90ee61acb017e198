package io.viewq.node.host;

import io.viewq.api.backend.RoutingRefusals;
import io.viewq.group.NodeId;
import io.viewq.node.relay.LocalReplicas;
import io.viewq.protocol.wire.Request;
import io.viewq.service.Caller;
import io.viewq.service.holders.HolderWaits;
import io.viewq.state.validation.ValidRequest;

/** Shows a host's groups to the router. */
public record HostedReplicas(Host host) implements LocalReplicas {
  /** A replica counts as serving through a lapse this short: most likely all are in a flush. */
  private static final int LAPSE_MILLIS = 300;

  @Override
  public boolean holds(int group) {
    return host.group(group) != null;
  }

  @Override
  public boolean serves(int group) {
    HostedGroup hosted = host.group(group);
    return hosted != null
        && hosted.servedWithin(LAPSE_MILLIS)
        && !hosted.isLeaving()
        && !hosted.isSuperseded()
        && !host.isStuck()
        && !host.isFenced();
  }

  /** Whether this node has a replica of the group, and that is in no primary view. */
  public boolean isStalled(int group) {
    HostedGroup hosted = host.group(group);
    return hosted != null && !hosted.status().serving();
  }

  @Override
  public int sequencerOf(int group) {
    HostedGroup hosted = host.group(group);
    NodeId sequencer = hosted == null ? null : hosted.status().sequencer();
    return sequencer == null ? 0 : sequencer.number();
  }

  @Override
  public boolean suspects(NodeId node) {
    return host.suspicions().hasFailed(node);
  }

  @Override
  public boolean doubts(NodeId node) {
    return host.suspicions().isDoubted(node);
  }

  @Override
  public HolderWaits holderWaits() {
    return host.holderWaits();
  }

  @Override
  public void submit(int group, ValidRequest request, Caller caller) {
    HostedGroup hosted = host.group(group);
    if (host.isFenced()) {
      caller.reply(RoutingRefusals.FENCED);
    } else if (hosted == null) {
      caller.reply(RoutingRefusals.NO_QUORUM); // It has moved away since the caller looked.
    } else if (hosted.isSuperseded()) {
      caller.reply(RoutingRefusals.NO_QUORUM);
    } else if (request.kind() == Request.KindCase.RESUME && host.isUnfenced(group)) {
      caller.reply(RoutingRefusals.UNFENCED);
    } else if (host.laterEras().doubts(hosted, request)) {
      caller.reply(RoutingRefusals.LATER_ERA);
    } else if (!hosted.offer(request, caller)) {
      caller.reply(RoutingRefusals.OVERLOADED);
    }
  }
}
