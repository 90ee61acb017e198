package io.viewq.node.host;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.topology.ForgottenSplits;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Restore;
import io.viewq.group.Snapshot;
import io.viewq.group.Split;
import io.viewq.group.Status;
import io.viewq.rows.Store;
import io.viewq.state.zones.ZonesRow;
import io.viewq.storage.disk.CopyRoom;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in {@link ForgottenSplits}. It reports them, and looks after their children's
 * stores, whose numbers a recovered directory may give to other groups. Such a store never runs as
 * another group. It moves to the number that the directory gives its split, or is set aside if its
 * parent goes on without that.
 *
 * <p>A {@linkplain Split#isBackup split's backup} comes here too, if a replica without data had its
 * child's store. That replica makes way for it, unless the child lives.
 *
 * <p>Its methods are for the ordering thread, unless they say otherwise.
 */
final class ForgottenForks {
  private static final Logger LOG = LoggerFactory.getLogger(ForgottenForks.class);

  private static final int RETRY_MILLIS = 10_000;

  /** No map has a group with this number or a higher one. */
  private static final int FIRST_SPARE_NUMBER = ClusterConfig.MAX_GROUPS + 1;

  private final HostContext node;
  private final RunningReplicas running;
  private final IntConsumer onStored;

  /** The version of the split of each fork that is not under its own number, by where it is. */
  private final Map<Integer, Long> misplaced = new HashMap<>();

  /** By parent, what was last logged about its forgotten split. */
  private final Map<Integer, String> logged = new HashMap<>();

  /** The groups whose empty replicas are making way for backups. */
  private final Set<Integer> stopping = new HashSet<>();

  /** {@code onStored} hears of each store that is to be judged, for the first time or again. */
  ForgottenForks(HostContext node, RunningReplicas running, IntConsumer onStored) {
    this.node = node;
    this.running = running;
    this.onStored = onStored;
    running.splitter().askOfMisplacedForks(split -> misplaced.containsValue(split.version()));
  }

  /** Returns where a fork waits while another group has its number. For any thread. */
  static int spareNumberFor(int group) {
    return FIRST_SPARE_NUMBER + group;
  }

  /** The sequencer speaks for its group, again and again until the map has the split. */
  void report(HostedGroup parent) {
    Topology map = node.directory().map();
    Optional<MapChange.Forked> report = parent.forgottenSplitIn(map);
    if (report.isEmpty() || parent.status().role() != Status.Role.SEQUENCER) {
      logged.remove(parent.number());
      return;
    }
    String next =
        ForgottenSplits.obstacle(map, report.get())
            .map(obstacle -> "It cannot come back yet, since " + obstacle)
            .orElse("It comes back once the directory answers, and then needs 'viewq recover'");
    if (!next.equals(logged.put(parent.number(), next))) {
      LOG.error(
          "group {} has given zones to a group that the directory has forgotten. {}",
          parent.number(),
          next);
    }
    node.directory().report(report.get());
  }

  /**
   * Takes the stored groups that have not started. It removes those that it begins to move or to
   * set aside.
   */
  void sortOut(Set<Integer> stored, Topology map) {
    int firstInDoubt = map.directoryEra() > 0 ? map.directory() + 1 : FIRST_SPARE_NUMBER;
    stored.removeIf(group -> group >= firstInDoubt && beginsToLeave(group, map));
  }

  /** Whether that number is not the one that the map has for its store, or its store is coming. */
  boolean holdsBack(int group, Topology map) {
    return misplaced.containsKey(group)
        || misplaced.values().stream()
            .anyMatch(version -> ForgottenSplits.childOf(map, version).equals(Optional.of(group)));
  }

  private boolean beginsToLeave(int group, Topology map) {
    if (running.isReserved(group)) {
      return false;
    }
    misplaced.remove(group);
    Store store = node.storage().store(group);
    // A child that has run did so by a map that had its split.
    long made = store.checkpoint().index() == 1 ? ZonesRow.splitThatMade(store) : 0;
    if (made == 0
        || made > map.version()
        || map.splitOf(group).filter(split -> split.version() == made).isPresent()) {
      return false;
    }
    misplaced.put(group, made);
    boolean isInTheWay = map.hasGroup(group);
    Optional<Integer> own = ForgottenSplits.childOf(map, made);
    if (own.isPresent() && beginsMove(group, own.get())) {
      return true;
    }
    HostedGroup rival = own.map(running::group).orElse(null);
    if (rival != null && isBackup(store) && rival.replica().peek().logEnd().isEmpty()) {
      makeWay(rival.replica());
      return false;
    }
    boolean mayBeWanted =
        own.isPresent()
            ? !hasOtherStore(own.get(), made)
            : ZonesRow.parentOf(store).filter(it -> mayGoOnWith(made, it, map)).isPresent();
    if (mayBeWanted) {
      return isInTheWay && (beginsMove(group, spareNumberFor(group)) || beginsToSetAside(group));
    }
    // One that is in nobody's way stays, since a map that has its split may yet be adopted.
    return (isInTheWay || own.isPresent() || group >= FIRST_SPARE_NUMBER)
        && beginsToSetAside(group);
  }

  private static boolean isBackup(Store store) {
    return store.checkpoint().view().filter(Split::isBackup).isPresent();
  }

  /** Takes a replica without data. One that has a sequencer is about to get newer data from it. */
  private void makeWay(ReplicaHost empty) {
    if (empty.peek().status().sequencer() == null && stopping.add(empty.group())) {
      evictOnceStopped(empty);
    }
  }

  private void evictOnceStopped(ReplicaHost empty) {
    int group = empty.group();
    if (empty.touch().fence().isEmpty()) {
      node.threads().ordering().after(Mover.PERIOD_MILLIS, () -> evictOnceStopped(empty));
      return;
    }
    stopping.remove(group);
    HostedGroup hosted = running.group(group);
    if (hosted != null && hosted.replica().equals(empty)) {
      LOG.info("group {} has no data here, and makes way for what its parent had of it", group);
      running.evict(empty);
    }
  }

  private boolean hasOtherStore(int child, long split) {
    return running.isReserved(child)
        ? running.group(child) != null
        : ZonesRow.splitThatMade(node.storage().store(child)) == split;
  }

  /** Whether the parent may yet serve with a history that has the split. */
  private boolean mayGoOnWith(long split, int parent, Topology map) {
    HostedGroup replica = running.group(parent);
    return replica == null
        ? map.replicasOf(parent).contains(node.self())
        : !replica.status().ready() || replica.hasMade(split);
  }

  /** A crash may leave both stores. The old one is then set aside. */
  private boolean beginsMove(int from, int to) {
    if (!running.reserve(to)) {
      return false;
    }
    Store target = node.storage().store(to);
    if (target.checkpoint().index() > 0 || !running.reserve(from)) {
      running.release(to);
      return false;
    }
    Snapshot rows = node.storage().store(from).snapshot();
    Restore copy = target.restore(rows.checkpoint());
    CompletableFuture<Void> written = new CompletableFuture<>();
    try {
      // A group is waiting for those rows, or for their number.
      CopyRoom.Request request = new CopyRoom.Request(CopyRoom.Purpose.RECOVERY, from);
      CopyRoom.Reservation room = node.storage().space().copyRoom().reserve(request);
      var _ = written.whenComplete((_, _) -> room.close());
      writeRest(rows, copy, written);
    } catch (UncheckedIOException e) {
      copy.abandon();
      written.completeExceptionally(e);
    }
    whenSaved(
        from,
        rows,
        written
            .thenCompose(_ -> copy.commit())
            .thenComposeAsync(_ -> node.storage().flushStores(), node.threads().ordering())
            .whenCompleteAsync((_, _) -> running.release(to), node.threads().ordering()),
        _ -> {
          LOG.warn("what a split had left here as group {} is now stored as group {}", from, to);
          onStored.accept(to);
        });
    return true;
  }

  private void writeRest(Snapshot rows, Restore copy, CompletableFuture<Void> written) {
    var _ =
        rows.next()
            .thenCompose(
                chunk ->
                    chunk.isEmpty()
                        ? completedFuture(false)
                        : copy.write(chunk.get()).thenApply(_ -> true))
            .whenCompleteAsync(
                (hasMore, failure) -> {
                  if (failure != null) {
                    copy.abandon();
                    written.completeExceptionally(failure);
                  } else if (hasMore) {
                    writeRest(rows, copy, written);
                  } else {
                    written.complete(null);
                  }
                },
                node.threads().ordering());
  }

  private boolean beginsToSetAside(int group) {
    if (!running.reserve(group)) {
      return false;
    }
    misplaced.remove(group);
    Snapshot rows = node.storage().store(group).snapshot();
    int first = group % FIRST_SPARE_NUMBER;
    String origin =
        isBackup(node.storage().store(group))
            ? "its parent's recovery"
            : "a split that the directory has forgotten";
    whenSaved(
        group,
        rows,
        node.storage()
            .setAside(
                first,
                new CopyRoom.Request(CopyRoom.Purpose.SPLIT, group),
                copy -> rows.copyTo(copy.restore(rows.checkpoint())),
                List.of()),
        place ->
            LOG.error(
                "this node had a group {} from {}, and its zones go on without it. Its tasks may be"
                    + " nowhere else, so it is set aside in {}",
                first,
                origin,
                place));
    return true;
  }

  /** Deletes the group's store once its rows are durable elsewhere. */
  private <T> void whenSaved(
      int group, Snapshot rows, CompletableFuture<T> saved, Consumer<T> then) {
    var _ =
        saved.whenCompleteAsync(
            (result, failure) -> {
              rows.close();
              if (failure == null) {
                misplaced.remove(group);
                running.delete(group);
                then.accept(result);
              } else {
                tryLater(group, failure);
              }
            },
            node.threads().ordering());
  }

  private void tryLater(int group, Throwable failure) {
    LOG.error(
        "the forgotten group {} cannot be copied just now, and keeps any other of that number from running here: {}",
        group,
        Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
    node.threads()
        .ordering()
        .after(
            RETRY_MILLIS,
            () -> {
              running.release(group);
              onStored.accept(group);
            });
  }
}
