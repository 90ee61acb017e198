package io.viewq.node.host;

import io.viewq.cluster.topology.EraGrant;
import io.viewq.group.Era;
import io.viewq.group.NodeId;
import io.viewq.group.Snapshot;
import io.viewq.group.Split;
import io.viewq.group.local.HostRecords;
import io.viewq.node.directory.Register;
import io.viewq.rows.DraftStore;
import io.viewq.rows.ReadableSnapshot;
import io.viewq.rows.Store;
import io.viewq.state.tasks.WallClock;
import io.viewq.storage.OutrankedCopies.Filler;
import io.viewq.storage.disk.CopyRoom;
import io.viewq.storage.disk.DiskFullException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node keeps of one group outside the replica's own log and store. */
record NodeRecords(HostContext node, int group) implements HostRecords {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRecords.class);

  @Override
  public void admitted() {
    node.storage().directory().admissions().add(group);
  }

  @Override
  public CompletableFuture<Void> founded() {
    return node.founded().add(group);
  }

  @Override
  public CompletableFuture<Era> newEra(Era.Request request) {
    return new EraRequests(node.directory(), group, node.clock()).ask(request);
  }

  @Override
  public OptionalLong storedWallLeadMillis() {
    return group == node.cluster().directory()
        ? OptionalLong.empty()
        : WallClock.leadIn(node.storage().store(group), node.cluster().keepFinished().toMillis());
  }

  @Override
  public boolean givesOrdinaryEras() {
    return group == node.cluster().directory() || node.directory().map().level() >= EraGrant.LEVEL;
  }

  @Override
  public CompletableFuture<Void> setAside(Snapshot state, List<byte[]> undelivered) {
    if (state.checkpoint().view().filter(Split::isBackup).isEmpty()) {
      return copyAside(state, undelivered, this::report);
    }
    // One that was loaded for a recovery is there already.
    return node.storage()
        .backupsSetAside()
        .thenCompose(
            there ->
                state.checkpoint().equals(there.get(group))
                    ? CompletableFuture.completedFuture(null)
                    : copyAside(state, undelivered, this::reportBackup));
  }

  @Override
  public CompletableFuture<Void> leaveOut(Snapshot state, List<byte[]> entries) {
    Filler listing =
        store -> {
          copy(state, store);
          if (group != node.cluster().directory()) {
            new LeftOutFiles(node, group).write(store, entries);
          }
        };
    return node.storage()
        .setAside(group, room(), listing, entries)
        .thenAccept(place -> report(place, null))
        .exceptionallyCompose(failure -> listWithoutCopy(state, entries, failure))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                report(null, failure);
              }
            });
  }

  /**
   * The recovery goes on from that very state, so only what the entries add is at stake. And a
   * group that waited for room could not be worked off to make any.
   */
  private CompletableFuture<Void> listWithoutCopy(
      Snapshot state, List<byte[]> entries, Throwable failure) {
    if (!DiskFullException.isCauseOf(failure)
        || !(state instanceof ReadableSnapshot rows)
        || group == node.cluster().directory()) {
      return CompletableFuture.failedFuture(failure);
    }
    return node.storage()
        .listAside(() -> new LeftOutFiles(node, group).write(new DraftStore(rows), entries))
        .thenRun(
            () ->
                LOG.error(
                    "group {} is recovered without operations that this node holds. They may have"
                        + " been acknowledged. The disk has no room for a copy of the group, so"
                        + " only their tasks and events are written to set-aside/",
                    group));
  }

  private CompletableFuture<Void> copyAside(
      Snapshot state, List<byte[]> undelivered, BiConsumer<String, Throwable> report) {
    return node.storage()
        .setAside(group, room(), store -> copy(state, store), undelivered)
        .whenComplete(report)
        .thenAccept(_ -> {});
  }

  private CopyRoom.Request room() {
    return new CopyRoom.Request(CopyRoom.Purpose.RECOVERY, group);
  }

  @Override
  public void tied(List<NodeId> opponents) {
    LOG.error(
        "the replicas of group {} here and on {} differ, and neither is outvoted, so either may answer wrongly. Start all of the group's nodes",
        group,
        opponents);
  }

  private void copy(Snapshot state, Store store) {
    if (group == node.cluster().directory()) {
      Register.copy(state, store);
    } else {
      state.copyTo(store.restore(state.checkpoint()));
    }
  }

  private void reportBackup(@Nullable String place, @Nullable Throwable failure) {
    if (failure == null) {
      LOG.error(
          "a recovery found tasks of group {} from before it was split off, and they are set aside"
              + " in {}. If that group has lost all its disks, this is their last copy: see"
              + " docs/operating/moving-zones.md",
          group,
          place);
    } else {
      LOG.error(
          "a recovery found tasks of group {} from before it was split off, and cannot set them"
              + " aside: {}. This node keeps them and tries again",
          group,
          Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
    }
  }

  private void report(@Nullable String place, @Nullable Throwable failure) {
    if (failure == null) {
      LOG.error(
          "group {} was recovered without operations that this node holds. They may have been"
              + " acknowledged, and be nowhere else, so its history is set aside in {}",
          group,
          place);
    } else {
      LOG.error(
          "group {} was recovered without operations that this node holds, and cannot set them"
              + " aside: {}. The replica keeps them, stays out of the group and tries again",
          group,
          Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
    }
  }
}
