package io.viewq.node.host;

import static java.util.Objects.requireNonNull;

import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.ZoneSets;
import io.viewq.group.GroupConfig;
import io.viewq.service.Caller;
import io.viewq.service.Dispatcher;
import io.viewq.state.DispatchConfig;
import io.viewq.state.validation.ValidRequest;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas that this node runs, which come and go as the cluster's map says. Unless it says
 * otherwise, a method is for the ordering thread.
 */
final class RunningReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(RunningReplicas.class);

  private final HostContext node;
  private final OrderingThread ordering;
  private final ApplyResources applying;
  private final long cacheBytes;
  private final List<HostedGroup> groups = new CopyOnWriteArrayList<>();
  private final GroupTable<HostedGroup> byNumber = new GroupTable<>();
  // The groups that run here, and those whose data is still being made or deleted.
  private final Set<Integer> occupied = ConcurrentHashMap.newKeySet();
  private final Splitter splitter;
  private final RunningCopies copies;
  private final Map<Integer, HostedState> states = new TreeMap<>();
  private @Nullable HostedDirectory directory;
  private @Nullable BiConsumer<ValidRequest, Caller> router;
  private CacheShares shares;

  RunningReplicas(HostContext node, OrderingThread ordering, ApplyResources applying) {
    this.node = node;
    this.ordering = ordering;
    this.applying = applying;
    this.splitter = new Splitter(node, this, ordering.suspicions());
    this.cacheBytes = node.tuning().rowBytes();

    this.shares = new CacheShares(cacheBytes, new long[0]);
    this.copies = new RunningCopies(node, ordering, this, applying.workers());
  }

  /** Returns a live view of the data groups, in ascending order. For any thread. */
  List<HostedGroup> groups() {
    return Collections.unmodifiableList(groups);
  }

  /** For any thread. */
  @Nullable HostedGroup group(int number) {
    return byNumber.get(number);
  }

  Optional<HostedDirectory> directory() {
    return Optional.ofNullable(directory);
  }

  Splitter splitter() {
    return splitter;
  }

  RunningCopies copies() {
    return copies;
  }

  /** Returns a live view of the replicas' states and the copies', by ascending group. */
  Collection<HostedState> states() {
    return Collections.unmodifiableCollection(states.values());
  }

  void addState(int number, HostedState state) {
    states.put(number, state);
    reshare();
  }

  void removeState(int number) {
    states.remove(number);
    reshare();
  }

  /**
   * Returns a share of the cache that one more state can have until the next {@link #shareCache}.
   */
  long leastCacheBytes() {
    return cacheBytes / (2L * (states.size() + 1));
  }

  /** Whether a group's store is in use. For any thread. */
  boolean isReserved(int number) {
    return occupied.contains(number);
  }

  /** Claims a group's store, and returns false if it is in use. For any thread. */
  boolean reserve(int number) {
    return occupied.add(number);
  }

  /** For any thread. */
  void release(int number) {
    occupied.remove(number);
  }

  /**
   * Starts a replica of each of those groups, unless its store is in use.
   *
   * @param mayStart asked once those before it in the list are running
   */
  void start(List<Integer> numbers, Topology map, IntPredicate mayStart) {
    for (int number : numbers) {
      if (mayStart.test(number) && reserve(number)) {
        GroupConfig config =
            new GroupConfig(
                node.self(),
                map.group(number).assignment(),
                node.tuning().replicas(),
                splitter.inheritanceOf(map, number),
                ZoneSets.firstPosition(map, number));
        ReplicaHost host = open(number, config, cacheBytes / numbers.size());
        ordering.add(host);
        host.touch().requireEra(map.group(number).leastEra());
      }
    }
  }

  /** Stops a replica that has departed, and deletes its data. It may have to be asked again. */
  void evict(ReplicaHost replica) {
    evict(replica, _ -> {}, () -> delete(replica.group()));
  }

  /**
   * Like {@link #evict(ReplicaHost)}, but leaves the data and the group's reservation to {@code
   * then}.
   *
   * @param lastWork for the dispatcher, once that has departed
   */
  void evict(ReplicaHost replica, Consumer<Dispatcher> lastWork, Runnable then) {
    int number = replica.group();
    if (splitter.isForking(number)) {
      return;
    }
    ordering.remove(replica);
    node.tap().evicted(number);
    if (number == node.cluster().directory()) {
      directory = null;
      node.directory().unseat(() -> ordering.loop().execute(then));
      return;
    }
    HostedGroup group = requireNonNull(byNumber.remove(number));
    groups.remove(group);
    removeState(number);
    passWaitsOn(group);
    group.execute(
        dispatcher -> {
          dispatcher.depart();
          lastWork.accept(dispatcher);
          ordering.loop().execute(then);
        });
  }

  void tickDispatchers() {
    groups.forEach(HostedGroup::tick);
  }

  void setRouter(BiConsumer<ValidRequest, Caller> router) {
    this.router = router;
  }

  /** A group's only replica keeps its waiting claims until it is evicted. */
  void passWaitsOn() {
    groups.stream()
        .filter(
            group ->
                (group.isLeaving() && group.replica().roster().size() > 1)
                    || node.directory().isFenced())
        .forEach(this::passWaitsOn);
  }

  private void passWaitsOn(HostedGroup group) {
    if (router != null) {
      group.passWaitsTo(router);
    }
  }

  void shareCache() {
    shares.rebalance(List.copyOf(states.values()));
  }

  private ReplicaHost open(int number, GroupConfig replica, long firstCacheBytes) {
    if (number == node.cluster().directory()) {
      directory = new HostedDirectory(node, ordering, replica);
      return directory.replica();
    }
    DispatchConfig config = node.tuning().dispatchers().configOf(number, firstCacheBytes);
    HostedGroup group =
        new HostedGroup(
            config, replica, new MapZones(number, node, splitter), node, ordering, applying);
    groups.add((int) groups.stream().filter(other -> other.number() < number).count(), group);
    byNumber.put(number, group);
    addState(number, HostedState.of(group));
    return group.replica();
  }

  private void reshare() {
    shares = new CacheShares(cacheBytes, CacheShares.positionsOf(states.values()));
  }

  /** Deletes the data of a group that is reserved and does not run, and then releases it. */
  void delete(int number) {
    var _ =
        node.storage()
            .drop(number)
            .whenCompleteAsync((_, failure) -> deleted(number, failure), ordering.loop());
  }

  private void deleted(int number, @Nullable Throwable failure) {
    if (failure != null) {
      node.failed().accept(failure);
      return;
    }
    release(number);
    LOG.info(
        "{} has left this node, and its data here is deleted",
        number == node.cluster().directory() ? "the directory" : "group " + number);
  }
}
