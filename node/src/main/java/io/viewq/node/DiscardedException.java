package io.viewq.node;

/** Ends a fenced node whose data an operator has discarded. It is no bug. */
public final class DiscardedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DiscardedException() {
    super(
        "an operator has discarded this node's data. Its next start moves that to set-aside/, and"
            + " joins the cluster if the node is one of its members");
  }
}
