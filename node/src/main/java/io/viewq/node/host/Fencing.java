package io.viewq.node.host;

import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Checkpoint.DeliveredView;
import io.viewq.group.Split;
import io.viewq.group.Status;
import io.viewq.group.View;
import io.viewq.group.copy.Copy;
import io.viewq.group.log.Mark;
import io.viewq.group.replica.Replica;
import io.viewq.service.Dispatcher;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in each {@link Fence}. On the old side it stops the replicas, has their data
 * kept, and tells the directory so. On the new side it tells where the new era began. Its methods
 * are for the ordering thread.
 */
final class Fencing {
  private static final Logger LOG = LoggerFactory.getLogger(Fencing.class);

  private final HostContext node;
  private final OrderingThread ordering;
  private final RunningReplicas running;

  /** The groups whose replicas have fallen silent, and are not yet copies. */
  private final Set<Integer> stopping = new HashSet<>();

  Fencing(HostContext node, OrderingThread ordering, RunningReplicas running) {
    this.node = node;
    this.ordering = ordering;
    this.running = running;
  }

  boolean isStopping(int group) {
    return stopping.contains(group);
  }

  /** Takes a map that is on this node's disk, so that no later start can serve the old era. */
  void check(Topology map) {
    for (Site site : map.sites()) {
      for (Fence fence : site.fences().reversed()) {
        for (Fence.Group group : fence.groups()) {
          stopIfOld(map, fence, group);
          reportBeginning(map, site, fence, group);
        }
        if (fence.awaitsWordOf(node.self(), node.process())
            && fence.groups().stream().allMatch(this::hasLeftOldEra)) {
          node.directory()
              .report(
                  new MapChange.Fenced(
                      site.name(), fence.version(), node.self(), node.process(), map.version()));
        }
      }
    }
  }

  /** A replica that keeps its seat takes part in the recovery instead, with its log. */
  private void stopIfOld(Topology map, Fence fence, Fence.Group old) {
    int group = old.group();
    HostedGroup hosted = running.group(group);
    if (hosted == null || stopping.contains(group)) {
      return;
    }
    if (fence.keepsData()
        && old.nodes().contains(node.self())
        && !map.group(group).assignment().names(node.self())
        && hosted.replica().peek().logEnd().isPresent()
        && !hasDeliveredNewEra(hosted, old)) {
      stopping.add(group);
      stop(hosted.replica(), fence.version(), map.directoryEra());
    }
  }

  private void stop(ReplicaHost host, long version, long directoryEra) {
    Optional<Mark> stable = host.touch().fence();
    if (stable.isEmpty() || running.splitter().isForking(host.group())) {
      ordering.loop().after(Mover.PERIOD_MILLIS, () -> stop(host, version, directoryEra));
      return;
    }
    Copy.FromReplica replica = new Copy.FromReplica(version, directoryEra, stable.get());
    running.evict(host, Dispatcher::writeBack, () -> keep(host.group(), replica));
  }

  /** A copy takes all that it finds in the store and the journal to be durable. */
  private void keep(int group, Copy.FromReplica replica) {
    if (running.splitter().isForking(group)) {
      ordering.loop().after(Mover.PERIOD_MILLIS, () -> keep(group, replica));
      return;
    }
    var _ =
        node.storage()
            .flushStores()
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    node.log().journal(group).sync(() -> startCopy(group, replica));
                  } else {
                    node.failed().accept(failure);
                  }
                },
                ordering.loop());
  }

  private void startCopy(int group, Copy.FromReplica replica) {
    stopping.remove(group);
    running.copies().keep(group, replica);
    LOG.warn(
        "group {} has been promoted elsewhere, so its replica here has stopped. Its data stays until 'viewq standby discard'",
        group);
  }

  /** A dispatcher that is departing may still send replies, and its group is reserved meanwhile. */
  private boolean hasLeftOldEra(Fence.Group old) {
    int group = old.group();
    HostedGroup hosted = running.group(group);
    if (!old.nodes().contains(node.self()) || running.copies().copy(group) != null) {
      return true;
    }
    return hosted == null ? !running.isReserved(group) : hasDeliveredNewEra(hosted, old);
  }

  private static boolean hasDeliveredNewEra(HostedGroup hosted, Fence.Group old) {
    return hosted
        .replica()
        .peek()
        .delivered()
        .view()
        .filter(view -> isOfNewEra(view, old))
        .isPresent();
  }

  /** An epoch cannot tell, since those of a split's child go on in an era that its lineup lacks. */
  private static boolean isOfNewEra(View view, Fence.Group old) {
    return view.lineup().era() > old.era();
  }

  /** Entries can reach a copy after the command has looked, so only the view can tell. */
  private void reportBeginning(Topology map, Site site, Fence fence, Fence.Group old) {
    HostedGroup hosted = running.group(old.group());
    if (hosted == null || !fence.keepsData() || old.keptTo() != Fence.UNKNOWN) {
      return;
    }
    Replica replica = hosted.replica().peek();
    if (replica.status().role() != Status.Role.SEQUENCER) {
      return;
    }
    List<DeliveredView> views = replica.delivered().views();
    long position =
        views.stream()
            .filter(it -> isOfNewEra(it.view(), old))
            .map(it -> it.position() - 1)
            .findFirst()
            .orElse(Fence.UNKNOWN);
    Optional<View> lastOld =
        views.stream()
            .map(DeliveredView::view)
            .takeWhile(view -> !isOfNewEra(view, old))
            .reduce((_, later) -> later);
    // A group that comes from its parent's new era has only what that has kept.
    if (position != Fence.UNKNOWN && lastOld.filter(Split::isBackup).isPresent()) {
      position =
          map.splitOf(old.group())
              .flatMap(split -> fence.group(split.parent()))
              .map(Fence.Group::keptTo)
              .orElse(position);
    }
    if (position != Fence.UNKNOWN) {
      // Only a bounded number of views is kept, and one that is gone proves no missed era.
      long fromEra = lastOld.map(it -> it.lineup().era()).orElse(old.formerEra());
      node.directory()
          .report(new MapChange.Kept(site.name(), fence.version(), old.group(), position, fromEra));
    }
  }
}
