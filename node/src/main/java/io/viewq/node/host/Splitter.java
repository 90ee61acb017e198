package io.viewq.node.host;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewq.cluster.topology.GroupSplit;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Checkpoint;
import io.viewq.group.NodeId;
import io.viewq.group.Split;
import io.viewq.group.local.StateFromParent;
import io.viewq.group.replica.Replica;
import io.viewq.rows.Changes;
import io.viewq.state.zones.ZoneSplit;
import io.viewq.storage.disk.CopyRoom.Purpose;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in splitting groups. It has the parent's store copied ahead of the split, forks
 * it when the parent's replica applies the split, and says when and how the child's replica starts.
 * Its methods are for the ordering thread, unless they say otherwise.
 */
final class Splitter {
  private static final Logger LOG = LoggerFactory.getLogger(Splitter.class);

  /** A node that is back by then still takes its copy before the split. */
  private static final long ABSENCE_MILLIS = 30_000;

  /** They take two minutes, in which a disk that is full only for a moment has room again. */
  private static final int MOST_FAILED_COPIES = 3;

  /** They take a minute, in which a majority with room has the child serve without this node. */
  private static final int FAILED_COPIES_BEFORE_RESERVE = 2;

  private final HostContext node;
  private final RunningReplicas running;
  private final Set<Integer> writingBack = new HashSet<>();
  private final NodeSuspicions suspicions;

  /** By child, since when its split has lacked only the copies of suspected nodes. */
  private final Map<Integer, Long> heldUpSinceMillis = new HashMap<>();

  /** The parent of each child whose fork is being written, but for backups. */
  private final Map<Integer, Integer> forking = new ConcurrentHashMap<>();

  /** The children whose backups are being written. */
  private final Set<Integer> forkingBackups = ConcurrentHashMap.newKeySet();

  /** Of each child's split. This node may miss the map that called an earlier one off. */
  private final Map<Integer, Long> versions = new HashMap<>();

  private IntConsumer onForked = _ -> {};
  private Predicate<GroupSplit> isUnderAnotherNumber = _ -> false;

  Splitter(HostContext node, RunningReplicas running, NodeSuspicions suspicions) {
    this.node = node;
    this.suspicions = suspicions;
    this.running = running;
  }

  /** Names who hears of each child whose store has been made, and is durable. */
  void onForked(IntConsumer listener) {
    onForked = listener;
  }

  /** Names who knows whether a split's fork has yet to get its child's number. */
  void askOfMisplacedForks(Predicate<GroupSplit> judge) {
    isUnderAnotherNumber = judge;
  }

  /** Keeps a copy for each fork that is still to come here, and reports those that are level. */
  void check(Topology map) {
    for (GroupSplit split : map.splits()) {
      if (forking.containsKey(split.child()) && hasServed(map, split.child())) {
        node.storage().forks().waive(split.parent(), split.child());
      }
      passOverAbsentNodes(map, split);
      HostedGroup parent = running.group(split.parent());
      Long earlier = versions.put(split.child(), split.version());
      if (parent == null
          || (earlier != null && earlier != split.version())
          || split.isCalledOff()
          || parent.hasPassed(split)
          || running.group(split.child()) != null
          || hasLeft(map, split.child())) {
        if (running.copies().copy(split.parent()) == null
            && (parent == null || !parent.forkGate().needs(split.child()))) {
          node.storage().forks().discard(split.parent(), split.child());
        }
      } else if (parent.replica().peek().logEnd().isPresent()
          && node.storage().forks().prepare(split.parent(), split.child(), purposeOf(map, split))
          && parent.status().ready()
          && parent.forgottenSplitIn(map).isEmpty() // That one must come back first.
          && writingBack.add(split.child())) {
        writeBack(parent, split);
      }
      callOffIfWithoutRoom(split);
    }
  }

  /**
   * A split that is decided cannot be called off, and its parent waits for the fork. So none of its
   * tasks could be worked off to make room for a copy that a restart has lost.
   */
  private Purpose purposeOf(Topology map, GroupSplit split) {
    return split.isDecided()
            && !hasServed(map, split.child())
            && node.storage().forks().failedCopies(split.parent(), split.child())
                >= FAILED_COPIES_BEFORE_RESERVE
        ? Purpose.RECOVERY
        : Purpose.SPLIT;
  }

  /** The other replicas' copies would keep their space for as long as the split waits. */
  private void callOffIfWithoutRoom(GroupSplit split) {
    if (split.stage() == GroupSplit.Stage.COPYING
        && node.storage().forks().failedCopies(split.parent(), split.child())
            >= MOST_FAILED_COPIES) {
      node.directory().report(new MapChange.NoRoom(split.child(), split.version(), node.self()));
    }
  }

  /**
   * Once a majority have their copies, has the directory go on without nodes that stay away, or
   * this one if its replica has stopped. It reports their copies too, which unlike a forced command
   * does nothing if it comes late.
   */
  private void passOverAbsentNodes(Topology map, GroupSplit split) {
    boolean isStoppedHere = !split.isDecided() && hasStopped(running.group(split.parent()));
    if (!split.copied().contains(node.self()) && !isStoppedHere) {
      heldUpSinceMillis.remove(split.child());
      return;
    }
    List<NodeId> seated = map.replicasOf(split.parent());
    List<NodeId> awaited = seated.stream().filter(it -> !split.copied().contains(it)).toList();
    long nowMillis = node.clock().monotonicMillis();
    if (2 * awaited.size() >= seated.size()
        || !awaited.stream().allMatch(it -> it.equals(node.self()) || suspicions.isSuspected(it))) {
      heldUpSinceMillis.remove(split.child());
    } else if (nowMillis - heldUpSinceMillis.computeIfAbsent(split.child(), _ -> nowMillis)
        >= ABSENCE_MILLIS) {
      awaited.forEach(
          absent -> node.directory().report(new MapChange.Copied(split.child(), absent)));
    }
  }

  /** See {@link io.viewq.api.backend.Administration#backupsUnderWay}. */
  List<Integer> backupsUnderWay() {
    Topology map = node.directory().map();
    return map.splits().stream()
        .filter(split -> !split.isRestored() && hasServed(map, split.child()))
        .filter(split -> isBackupUnderWay(map, split))
        .map(GroupSplit::child)
        .toList();
  }

  /** Looks at a backup's stages in their order, so that it misses none that moves on meanwhile. */
  private boolean isBackupUnderWay(Topology map, GroupSplit split) {
    HostedGroup parent = running.group(split.parent());
    HostedGroup child = running.group(split.child());
    return (parent != null && parent.status().ready() && !parent.hasPassed(split))
        || forkingBackups.contains(split.child())
        || forkingBackups.contains(ForgottenForks.spareNumberFor(split.child()))
        || isUnderAnotherNumber.test(split)
        || (child != null
            && hasLeft(map, split.child())
            && child.replica().peek().logEnd().isPresent());
  }

  /** Whether a child that is being made has yet to inherit that group's vote. */
  boolean isForking(int parent) {
    return forking.containsValue(parent);
  }

  /**
   * The zones that move wait for the write-back and the flush at the fork, so those must find
   * little to do. Once the split is decided, a flush from here would only be in the way.
   */
  private void writeBack(HostedGroup parent, GroupSplit split) {
    CompletableFuture<Checkpoint> written = new CompletableFuture<>();
    parent.execute(dispatcher -> dispatcher.writeBackInSlices(written::complete));
    then(
        written.thenCompose(
            _ -> split.isDecided() ? completedFuture(null) : node.storage().flushStores()),
        () -> {
          writingBack.remove(split.child());
          if (!split.isDecided() && !split.copied().contains(node.self())) {
            node.directory().report(new MapChange.Copied(split.child(), node.self()));
          }
        });
  }

  private void then(CompletableFuture<Void> stored, Runnable next) {
    var _ =
        stored.whenComplete(
            (_, failure) ->
                node.threads()
                    .ordering()
                    .execute(failure == null ? next : () -> node.failed().accept(failure)));
  }

  /**
   * Whether a replica of the group must not start empty, since the parent's replica may yet fork
   * it. A child is on a majority of disks only if every replica that holds the split does. Once it
   * has served, waiting spares it a transfer, and keeps its vote.
   */
  boolean awaitsFork(Topology map, int group) {
    return map.splitOf(group).filter(split -> mayYetPass(map, split)).isPresent()
        // A restored cluster begins with its backup's children.
        && node.directory().firstMap().splitOf(group).isEmpty();
  }

  private boolean mayYetPass(Topology map, GroupSplit split) {
    HostedGroup parent = running.group(split.parent());
    boolean isNew = !map.showsFounded(split.child());
    if (parent == null) {
      // The parent may await its own fork. A child that started before it would inherit no vote.
      return isNew
          || (map.splitOf(split.parent()).isPresent()
              && map.replicasOf(split.parent()).contains(node.self()));
    }
    // One that has departed is about to be deleted, and the child must inherit its vote first.
    Replica replica = parent.replica().peek();
    boolean applies =
        replica.logEnd().isPresent() && !replica.rosterStatus().departed() && !hasStopped(parent);
    return !parent.hasPassed(split) && (isNew || applies);
  }

  private static boolean hasStopped(@Nullable HostedGroup group) {
    return group != null && group.failure().isPresent();
  }

  Optional<StateFromParent> inheritanceOf(Topology map, int group) {
    return map.splitOf(group)
        .map(split -> running.group(split.parent()))
        .map(parent -> parent.replica().peek().inheritanceOf(group));
  }

  /** Says why empty replicas of the group may never found it, if it is a child. */
  static Optional<String> foundingAwaits(Topology map, int group) {
    return map.splitOf(group)
        .map(split -> "a replica that has its data from group " + split.parent());
  }

  /** Says where {@link #fork} or {@link #forkBackup} would have to make that split's child now. */
  Optional<ForkGate.Due> dueFork(int parent, ZoneSplit split) {
    Topology map = node.directory().map();
    int child = split.forkInto();
    if (split.hasChildServed()) {
      // The parent does not serve yet, and its purge would fill the store's queue of writes.
      return storeOrSpareFor(child)
          .map(it -> new ForkGate.Due(it, Purpose.SPLIT, ForkGate.Until.LEVEL));
    }
    boolean isAnothers = isAnothersNumber(map, parent, child);
    Purpose purpose = map.splitOf(child).map(it -> purposeOf(map, it)).orElse(Purpose.SPLIT);
    // Within the reserve, the store would make the parent's writes wait for a waiver.
    ForkGate.Until until = purpose == Purpose.SPLIT ? ForkGate.Until.BEGUN : ForkGate.Until.LEVEL;
    return Optional.of(isAnothers ? ForgottenForks.spareNumberFor(child) : child)
        .filter(it -> (isAnothers || !hasServed(map, child)) && isVacant(it))
        .map(it -> new ForkGate.Due(it, purpose, until));
  }

  /** Returns where a fork goes that only the child's own rows can excuse. */
  Optional<Integer> storeOrSpareFor(int child) {
    return Optional.of(isVacant(child) ? child : ForgottenForks.spareNumberFor(child))
        .filter(it -> !hasRows(child) && isVacant(it));
  }

  private boolean isVacant(int store) {
    return !running.isReserved(store) && !hasRows(store);
  }

  /**
   * See {@link io.viewq.state.zones.ZoneSource#fork}. For the parent's dispatcher. A replica that
   * replays an old log may find that the child is here already, or has left.
   */
  void fork(int parent, int child, Checkpoint at, Consumer<Changes> differences) {
    if (isAnothersNumber(node.directory().map(), parent, child)) {
      create(
          parent, ForgottenForks.spareNumberFor(child), Split.checkpointOfChild(at), differences);
      return;
    }
    if (hasLeft(node.directory().map(), child)) {
      return;
    }
    // A fork without a copy holds up the parent's writes, unlike a transfer.
    if (!hasServed(node.directory().map(), child)
        || node.storage().forks().prepare(parent, child)) {
      create(parent, child, Split.checkpointOfChild(at), differences);
    }
  }

  /**
   * See {@link io.viewq.state.zones.ZoneSource#forkBackup}. For the parent's dispatcher. A node
   * that the child has left cannot tell whether it lives, so it makes the backup too. The replica
   * that starts from it sets it aside, and departs.
   *
   * <p>The parent purges these tasks next, so only the child's own data can excuse the backup. If a
   * replica without any has the store, the backup waits under a spare number: see {@link
   * ForgottenForks}.
   */
  void forkBackup(int parent, int child, Checkpoint at, Consumer<Changes> differences) {
    Checkpoint first = Split.checkpointOfBackup(at);
    if (!create(parent, child, first, differences) && !hasRows(child)) {
      create(parent, ForgottenForks.spareNumberFor(child), first, differences);
    }
  }

  /** Returns false if that group's store is in use, or has rows. */
  private boolean create(int parent, int child, Checkpoint first, Consumer<Changes> differences) {
    if (!running.reserve(child)) {
      return false;
    }
    if (hasRows(child)) {
      running.release(child);
      return false;
    }
    if (first.view().filter(Split::isBackup).isEmpty()) {
      forking.put(child, parent);
    } else {
      forkingBackups.add(child);
    }
    long beganMillis = node.clock().monotonicMillis();
    then(
        node.storage().forks().fork(parent, child, first, differences),
        () -> forked(parent, child, beganMillis));
    return true;
  }

  private boolean hasRows(int group) {
    return node.storage().store(group).checkpoint().index() > 0;
  }

  /** Only now may the child have a journal: one that begins after its store looks like damage. */
  private void forked(int parent, int child, long beganMillis) {
    LOG.info(
        "group {} was split off group {} here, in {} ms",
        child,
        parent,
        node.clock().monotonicMillis() - beganMillis);
    running.release(child);
    forking.remove(child);
    forkingBackups.remove(child);
    onForked.accept(child);
  }

  /** Whether a recovered directory has forgotten the split, and given the number out again. */
  private static boolean isAnothersNumber(Topology map, int parent, int child) {
    return map.directoryEra() > 0
        && map.hasGroup(child)
        && map.splitOf(child).filter(split -> split.parent() == parent).isEmpty();
  }

  private boolean hasLeft(Topology map, int child) {
    return hasServed(map, child) && !map.group(child).assignment().names(node.self());
  }

  /** Whether a majority of the child's replicas are known to have had its state. */
  private static boolean hasServed(Topology map, int child) {
    return map.splitOf(child).isPresent() && map.showsFounded(child);
  }
}
