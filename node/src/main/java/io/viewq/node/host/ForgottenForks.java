package io.viewq.node.host;

import io.viewq.cluster.topology.Topology;
import io.viewq.group.Snapshot;
import io.viewq.rows.Store;
import io.viewq.state.zones.ZonesRow;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the child of a forgotten split from running as another group. A replica forks when its log
 * says so, which may be before this node's map does. So no map here may show that the node has what
 * a recovered directory lacks, and no fence stops it. Its methods are for the ordering thread.
 *
 * @param putBack hears of a group that could not be set aside, and is to be judged again
 */
record ForgottenForks(HostContext node, RunningReplicas running, IntConsumer putBack) {
  private static final Logger LOG = LoggerFactory.getLogger(ForgottenForks.class);

  private static final int RETRY_MILLIS = 10_000;

  /**
   * Takes a stored group that has not started. If the map has given its number to another, this
   * begins to set it aside and returns true. Until then it stays, since its split may be adopted.
   */
  boolean setAsideIfDisplaced(int group, Topology map) {
    if (!map.hasGroup(group) || group <= map.directory()) {
      return false;
    }
    Store store = node.storage().store(group);
    // A child that has run did so by a map that had its split.
    long made = store.checkpoint().index() == 1 ? ZonesRow.splitThatMade(store) : 0;
    if (made == 0
        || made > map.version()
        || map.splitOf(group).filter(split -> split.version() == made).isPresent()
        || !running.reserve(group)) {
      return false;
    }
    Snapshot rows = store.snapshot();
    var _ =
        node.storage()
            .setAside(group, copy -> rows.copyTo(copy.restore(rows.checkpoint())), List.of())
            .whenCompleteAsync(
                (place, failure) -> {
                  rows.close();
                  if (failure == null) {
                    drop(group, place);
                  } else {
                    tryLater(group, failure);
                  }
                },
                node.threads().ordering());
    return true;
  }

  private void drop(int group, String place) {
    LOG.error(
        "this node had a group {} from a split that the directory has forgotten, and another group"
            + " now has that number. Its tasks may be nowhere else, so it is set aside in {}",
        group,
        place);
    running.delete(group);
  }

  private void tryLater(int group, Throwable failure) {
    LOG.error(
        "group {} cannot run here until a forgotten group of that number is set aside: {}",
        group,
        Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
    node.threads()
        .ordering()
        .after(
            RETRY_MILLIS,
            () -> {
              running.release(group);
              putBack.accept(group);
            });
  }
}
