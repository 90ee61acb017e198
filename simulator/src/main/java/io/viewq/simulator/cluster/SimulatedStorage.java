package io.viewq.simulator.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.viewq.group.detector.PeerMilestones;
import io.viewq.rows.DiskRoom;
import io.viewq.rows.MemoryStore;
import io.viewq.rows.Store;
import io.viewq.simulator.observe.Observation;
import io.viewq.simulator.observe.Observation.Erased;
import io.viewq.simulator.observe.Observation.TaskSetAside;
import io.viewq.simulator.observe.ReplicaId;
import io.viewq.storage.DataDirectory;
import io.viewq.storage.DiskSpace;
import io.viewq.storage.NodeDisk;
import io.viewq.storage.OutrankedCopies;
import io.viewq.storage.disk.CopyRoom;
import io.viewq.storage.disk.DiskFullException;
import io.viewq.storage.identity.Owner;
import io.viewq.storage.log.LogHost;
import io.viewq.storage.store.Forks;
import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The real log on a simulated disk, and stores in memory. Its room is not measured, but set. */
final class SimulatedStorage implements NodeDisk, DiskSpace {
  private final Node node;
  private final Lane storing;
  private final DataDirectory directory;
  private final SimulatedForks forks;
  private final CopyRoom copyRoom =
      new CopyRoom(
          it -> it == CopyRoom.Purpose.RECOVERY ? roomBytes() : spareBytes(), this::storedBytes);

  /** The groups whose stores this process has used, and so may have to flush. */
  private final SortedSet<Integer> inUse = new TreeSet<>();

  SimulatedStorage(SimulatedProcess process) throws IOException {
    node = process.node;
    storing = process.storing;
    forks = new SimulatedForks(node, storing);
    LogHost host =
        new LogHost(
            process.ordering,
            process.newDiskLane(),
            process.newDiskLane(),
            process.newDiskLane(),
            node.clock,
            node::fail);
    directory =
        DataDirectory.open(
            new DataDirectory.Setup(
                new Owner("simulated", node.name()),
                node.disk,
                node.witness,
                node.stores,
                node.dice.fork().generator(),
                node.cluster.setup().logLimits(),
                host));
    node.world.trace().reach("start: " + directory.standing());
    node.world.trace().print(node.id(), () -> directory.standing() + ": " + directory.reason());
    node.directoryOpened();
  }

  @Override
  public DataDirectory directory() {
    return directory;
  }

  @Override
  public PeerMilestones peerMilestones() {
    return node.peerMilestones;
  }

  @Override
  public Store store(int group) {
    inUse.add(group);
    return node.stores.of(group);
  }

  @Override
  public Forks forks() {
    return forks;
  }

  @Override
  public SortedSet<Integer> recoveredGroups() {
    SortedSet<Integer> groups = directory.log().groups();
    groups.addAll(node.stores.savedGroups());
    return groups;
  }

  boolean holds(int group) {
    return directory.log().groups().contains(group)
        || node.stores.savedIndex(group) > 0
        || forks.hasCopyFor(group);
  }

  @Override
  public CompletableFuture<Void> drop(int group) {
    CompletableFuture<Void> dropped = new CompletableFuture<>();
    directory.log().drop(group, () -> eraseStore(group, dropped));
    return dropped;
  }

  private void eraseStore(int group, CompletableFuture<Void> done) {
    if (!requireNonNull(node.process()).replicas.isCopy(group)) {
      node.world.report(new Erased(new ReplicaId(node.id(), group)));
    }
    storing.execute(
        () -> {
          Store state = node.stores.of(group);
          node.stores.erase(group);
          node.world.report(new Observation.StateDropped(new ReplicaId(node.id(), group), state));
          done.complete(null);
        });
  }

  @Override
  public CompletableFuture<Void> flushStores() {
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    inUse.forEach(group -> storing.execute(node.stores.beginFlush(group)));
    storing.execute(() -> flushed.complete(null));
    return flushed;
  }

  /**
   * The copy goes to the checkers. Without the real directory, snapshots are too slow to wait for.
   */
  @Override
  public CompletableFuture<String> setAside(
      int group, CopyRoom.Request room, OutrankedCopies.Filler state, List<byte[]> undelivered) {
    CompletableFuture<String> copied = new CompletableFuture<>();
    storing.execute(
        () -> {
          if (node.canSetAside && node.groupBytes < node.roomBytes) {
            if (node.hasFiles()) {
              Store rows = new MemoryStore();
              state.fill(rows);
              node.world.report(
                  new Observation.StateSetAside(new ReplicaId(node.id(), group), rows));
            }
            if (requireNonNull(node.process()).replicas.isCopy(group)) {
              node.world.report(new Observation.CopySetAside(new ReplicaId(node.id(), group)));
            }
            copied.complete("the simulated disk");
          } else {
            copied.completeExceptionally(new DiskFullException("the copy"));
          }
        });
    return copied;
  }

  @Override
  public CompletableFuture<Void> listAside(Runnable work) {
    return node.canSetAside
        ? CompletableFuture.runAsync(work, storing)
        : CompletableFuture.failedFuture(new DiskFullException("the list"));
  }

  /** These go to the checkers instead. */
  @Override
  public boolean setTasksAside(String name, Consumer<Consumer<byte[]>> lines) {
    lines.accept(line -> node.world.report(new TaskSetAside(node.id(), new String(line, UTF_8))));
    return false;
  }

  @Override
  public long diskProgress() {
    return directory.log().syncs();
  }

  @Override
  public boolean isDiskLow() {
    return node.isDiskFull() || isStoreLarge();
  }

  @Override
  public DiskSpace space() {
    return this;
  }

  @Override
  public long storedBytes(int group) {
    return node.groupBytes;
  }

  @Override
  public boolean isStateInTheWay(int group) {
    return false;
  }

  @Override
  public long roomBytes() {
    return node.roomBytes;
  }

  @Override
  public long lackingBytes() {
    return isStoreLarge() ? 1 : 0;
  }

  @Override
  public CopyRoom copyRoom() {
    return copyRoom;
  }

  @Override
  public int shortage() {
    return node.crowding().shortage;
  }

  @Override
  public boolean isStoreLarge() {
    return node.crowding() != Crowding.NONE;
  }

  @Override
  public DiskRoom roomOf(int group, int otherShortage) {
    return DiskRoom.UNLIMITED;
  }

  void stop() {
    for (int group : inUse) {
      // A real store also flushes when it likes, so it can be ahead of what the replica was told.
      if (node.dice.chance(0.3)) {
        node.stores.beginFlush(group).run();
      }
    }
    node.stores.close();
  }
}
