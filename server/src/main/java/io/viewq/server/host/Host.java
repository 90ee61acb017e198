package io.viewq.server.host;

import io.viewq.dispatch.DispatchConfig;
import io.viewq.dispatch.Dispatcher;
import io.viewq.group.Status;
import io.viewq.group.detector.StallWatch;
import io.viewq.group.replica.Replica;
import io.viewq.server.api.Backend.ReplicaState;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.config.Sizing;
import io.viewq.server.loop.IoLoop;
import io.viewq.server.loop.Workers;
import io.viewq.server.peer.PeerPort;
import io.viewq.storage.log.SharedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All of a node's groups, and the threads that run them. Any thread may call it. */
public final class Host implements AutoCloseable {
  private static final int SAMPLE_MILLIS = 100;

  private final OrderingThread ordering;
  private final Applying applying;
  private final DetectorThread detector;
  private final Checkpointer checkpointer;
  private final List<HostedGroup> groups;
  private final @Nullable HostedGroup[] byNumber;
  private volatile boolean isRetiring;

  /**
   * Recovers every group from storage, blocking. Nothing runs before {@link #start}.
   *
   * @param loop becomes the ordering thread; the log must have been given the same one
   */
  public Host(Surroundings node, Sizing sizing, IoLoop loop) {
    ordering = new OrderingThread(loop, node);
    applying = new Applying(sizing, node.failed());
    groups = recoverGroups(node, sizing);
    byNumber = new HostedGroup[node.cluster().groups()];
    for (HostedGroup group : groups) {
      byNumber[group.number()] = group;
      ordering.add(group.replica());
    }
    detector = new DetectorThread(node, ordering, stallWatches(node.log()));
    checkpointer = new Checkpointer(node, loop, groups);
    loop.every(Checkpointer.TICK_MILLIS, checkpointer::tick);
    CacheShares shares = new CacheShares(sizing.cacheBytes(), CacheShares.positionsOf(groups));
    loop.every(CacheShares.PERIOD_MILLIS, () -> shares.rebalance(groups));
    loop.every(DiskGuard.PERIOD_MILLIS, new DiskGuard(node, suspicions(), groups)::check);
    loop.every(
        LogGuard.PERIOD_MILLIS, new LogGuard(node.log()::isCrowded, suspicions(), groups)::check);
    loop.every(WaitLog.PERIOD_MILLIS, new WaitLog(groups)::check);
    loop.every(Dispatcher.TICK_MILLIS, () -> groups.forEach(HostedGroup::tick));
    loop.every(SAMPLE_MILLIS, () -> groups.forEach(HostedGroup::sample));
  }

  public void start() {
    applying.workers().start();
    ordering.loop().start();
    detector.start();
  }

  /** Returns the groups of which this node has a replica, in ascending order. */
  public List<HostedGroup> groups() {
    return groups;
  }

  public @Nullable HostedGroup group(int number) {
    return byNumber[number];
  }

  public Suspicions suspicions() {
    return ordering.suspicions();
  }

  public PeerPort.Acceptor dataAcceptor() {
    return ordering.acceptor();
  }

  public PeerPort.Acceptor heartbeatAcceptor() {
    return detector.acceptor();
  }

  public PeerPort.Acceptor lifelineAcceptor() {
    return detector.lifelineAcceptor();
  }

  /** Whether the disk, or a thread that orders or applies, has stopped making progress. */
  public boolean isStuck() {
    return detector.isStuck();
  }

  public boolean isReady() {
    return !isRetiring && !isStuck() && groups.stream().allMatch(group -> group.status().ready());
  }

  public CompletableFuture<List<ReplicaState>> replicas() {
    return ask(() -> groups.stream().map(Host::stateOf).toList());
  }

  /** Calls {@link Replica#recover} in every group, and returns those in which it took effect. */
  public CompletableFuture<List<Integer>> recover() {
    return ask(
        () -> {
          List<Integer> recovered = new ArrayList<>();
          for (HostedGroup group : groups) {
            if (group.replica().touch().recover()) {
              recovered.add(group.number());
            }
          }
          return recovered;
        });
  }

  /**
   * Begins to hand over every group that this node sequences.
   *
   * @return tells whether the groups that were serving do so again, under other sequencers. Until
   *     then a successor may need this node's log
   */
  public BooleanSupplier retire() {
    isRetiring = true;
    List<HostedGroup> serving = groups.stream().filter(group -> group.status().serving()).toList();
    groups.forEach(group -> group.replica().execute(Replica::retire));
    return () ->
        serving.stream()
            .map(HostedGroup::status)
            .allMatch(status -> status.serving() && status.role() != Status.Role.SEQUENCER);
  }

  /** Makes the state that the groups have reached durable in the store. */
  public CompletableFuture<Void> checkpoint() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    ordering.loop().execute(() -> checkpointer.demand(done));
    return done;
  }

  /** Ends the threads. Peers see what they would see after a crash. */
  @Override
  public void close() {
    detector.close();
    ordering.loop().close();
    applying.workers().close();
  }

  private List<HostedGroup> recoverGroups(Surroundings node, Sizing sizing) {
    ClusterConfig cluster = node.cluster();
    List<Integer> numbers = node.placement().groupsOf(node.self());
    List<HostedGroup> recovered = new ArrayList<>();
    for (int number : numbers) {
      DispatchConfig config =
          new DispatchConfig(
              cluster.id(),
              number,
              cluster.retryWindow().toMillis(),
              cluster.keepFinished().toMillis(),
              sizing.cacheBytes() / numbers.size());
      recovered.add(new HostedGroup(config, node, ordering, applying));
    }
    return List.copyOf(recovered);
  }

  private List<StallWatch> stallWatches(SharedLog log) {
    List<StallWatch> watches = new ArrayList<>();
    watches.add(
        DetectorThread.watch("the log's disk", log::syncs, () -> log.oldestWaitMillis() > 0));
    // It always has work, since it ticks.
    watches.add(DetectorThread.watch("the ordering thread", ordering.loop()::progress, () -> true));
    for (Workers.Activity apply : applying.workers().activities()) {
      watches.add(DetectorThread.watch("an apply thread", apply::progress, apply::isBusy));
    }
    return watches;
  }

  private <T> CompletableFuture<T> ask(Supplier<T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    ordering.loop().execute(() -> answer.complete(question.get()));
    return answer;
  }

  private static ReplicaState stateOf(HostedGroup group) {
    Replica replica = group.replica().peek();
    return new ReplicaState(
        group.number(), replica.status(), replica.delivered(), group.views().recent());
  }
}
