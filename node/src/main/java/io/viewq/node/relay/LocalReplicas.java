package io.viewq.node.relay;

import io.viewq.group.NodeId;
import io.viewq.service.Caller;
import io.viewq.service.holders.HolderWaits;
import io.viewq.state.validation.ValidRequest;

/** This node's own replicas, as routing sees them. Any thread may call it. */
public interface LocalReplicas {
  /** Whether a replica here may answer for the group, if only once it serves. */
  boolean holds(int group);

  /** Whether a request for the group can expect a prompt answer here. */
  boolean serves(int group);

  /** Returns the number of the group's sequencer as its replica here knows it, or 0. */
  int sequencerOf(int group);

  /** Whether the node is a neighbour that is known not to be working. */
  boolean suspects(NodeId node);

  /** Whether it is suspected, or else late or slow, which is known much sooner. */
  boolean doubts(NodeId node);

  HolderWaits holderWaits();

  /** Gives a request to the replica of a group that this node holds, serving or not. */
  void submit(int group, ValidRequest request, Caller caller);
}
