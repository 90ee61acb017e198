package io.viewq.simulator.faults;

import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.StatusChanged;
import io.viewq.simulator.observe.Observer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the loss of synced data within what a group survives.
 *
 * <p>Every stable entry is on a majority, so only a minority may be <em>forgetful</em>: robbed of
 * data, and not yet ready again in every group that it should hold. Of those, one may be
 * <em>deceptive</em>, with a disk that is old but can look intact after a reboot, because a cold
 * start hears from only one more than a majority. A flipped bit counts as deceptive, since in the
 * last batch it looks like a write that a power cut tore.
 */
final class DiskBudget implements Observer {
  private final Cluster cluster;
  private final Set<NodeId> forgetful = new HashSet<>();
  private @Nullable NodeId deceptive;
  private boolean isReserved;

  /** The forgetful nodes that have lost only what their replicas chose to give up. */
  private final Set<NodeId> withdrawn = new HashSet<>();

  /** Nodes that are back on their real disks, of which an unstable view may have displaced one. */
  private final Set<NodeId> returning = new HashSet<>();

  DiskBudget(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns whether the node may lose its disk now, and if so counts on that. */
  boolean spendOnLoss(NodeId node) {
    List.copyOf(forgetful).forEach(this::review);
    boolean allowed = affords(node);
    if (allowed) {
      forgetful.add(node);
      withdrawn.remove(node);
    }
    return allowed;
  }

  /**
   * Lets a replica try to withdraw, and counts that as a loss if it does. While no disk has been
   * harmed there is no limit, since the replicas must keep to one by themselves.
   */
  boolean spendOnWithdrawal(NodeId node, BooleanSupplier attempt) {
    List.copyOf(forgetful).forEach(this::review);
    boolean allowed = (withdrawn.containsAll(forgetful) && !isOnHold()) || affords(node);
    boolean withdrew = allowed && attempt.getAsBoolean();
    if (withdrew && forgetful.add(node)) {
      withdrawn.add(node);
    }
    return withdrew;
  }

  private boolean affords(NodeId node) {
    int minority = cluster.setup().size() - cluster.setup().majority();
    return forgetful.contains(node)
        ? forgetful.size() <= minority
        : forgetful.size() < minority && !isOnHold();
  }

  /** Like {@link #spendOnLoss}, for a loss that may not show. */
  boolean spendOnDeceit(NodeId node) {
    boolean allowed = (deceptive == null || deceptive.equals(node)) && spendOnLoss(node);
    if (allowed) {
      deceptive = node;
    }
    return allowed;
  }

  /** Returns whether no node is forgetful, and if so allows no loss until {@link #release}. */
  boolean reserve() {
    List.copyOf(forgetful).forEach(this::review);
    boolean isFree = forgetful.isEmpty() && !isOnHold();
    isReserved |= isFree;
    return isFree;
  }

  /** Allows losses again, once those nodes are ready. */
  void release(List<NodeId> returned) {
    isReserved = false;
    returning.addAll(returned);
  }

  private boolean isOnHold() {
    return isReserved || !returning.isEmpty();
  }

  @Override
  public void observe(Observation observation) {
    if (observation instanceof StatusChanged changed) {
      review(changed.replica().node());
    }
  }

  private void review(NodeId id) {
    Node node = cluster.node(id);
    if (cluster.registry().groups().stream().allMatch(it -> hasRecovered(node, it))) {
      forgetful.remove(id);
      withdrawn.remove(id);
      returning.remove(id);
      if (id.equals(deceptive)) {
        deceptive = null;
      }
    }
  }

  /** A node that has lost its disk may also think that a group lives where it once did. */
  private boolean hasRecovered(Node node, int group) {
    Assignment assignment = cluster.registry().of(group);
    return assignment.names(node.id())
        ? node.status(group).ready()
        : node.isRunning() && node.isUpToDateOn(group) && !node.holds(group);
  }
}
