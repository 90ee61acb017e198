package io.viewq.group.sequencer;

import io.viewq.group.NodeId;
import java.util.List;

/**
 * Whose word makes the view of a wider flush stable, since too few voters are left for that.
 *
 * @param counted the replicas on whose disks the flush has relied
 * @param needed as many of them as it could not have done without. Any others may be far behind,
 *     and catch up later
 */
public record WiderFlushQuorum(List<NodeId> counted, int needed) {
  /** That of a flush among voters. */
  public static final WiderFlushQuorum NONE = new WiderFlushQuorum(List.of(), 0);

  boolean isWide() {
    return needed > 0;
  }
}
