package io.viewq.group.detector;

import io.viewq.group.NodeId;

/** Where the {@link Waits} in heartbeats come from, and where they go. */
public interface WaitReports {
  /** For a node that takes no requests. */
  WaitReports NONE =
      new WaitReports() {
        @Override
        public Waits own() {
          return Waits.NONE;
        }

        @Override
        public void heard(NodeId node, long process, Waits waits) {}
      };

  /** Returns this node's waits as of now. */
  Waits own();

  /** Takes a node's waits as of now, with each of its heartbeats. This node's own come here too. */
  void heard(NodeId node, long process, Waits waits);

  /** Says that no more heartbeats are expected from a node, since the two share no group now. */
  default void parted(NodeId node) {}
}
