package io.viewq.client;

import io.viewq.client.FakeNode.Received;
import io.viewq.protocol.Replies;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.FailureCause;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.SessionOpened;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Fake nodes with one group on the first three, sequenced by node 1. They answer pings and open
 * sessions, each named after its worker. Other requests go to the script, or else to {@link #next}.
 */
final class FakeCluster implements AutoCloseable {
  /** A hedge delay with which a test sees no copy that it did not provoke. */
  static final Duration NO_HEDGING = Duration.ofHours(1);

  private final List<FakeNode> nodes = new ArrayList<>();
  private final BlockingQueue<Received> inbox = new LinkedBlockingQueue<>();
  private final Map<Integer, ClusterMap> lastMaps = new ConcurrentHashMap<>();
  private volatile ClusterMap map;
  private final IoThreads threads = new IoThreads(2);
  final AtomicInteger openings = new AtomicInteger();
  volatile Consumer<Received> script = inbox::add;
  volatile boolean answersOpenings = true;
  volatile boolean refusesTokens;
  volatile FailureCause causeOfRefusals = FailureCause.FAILURE_CAUSE_UNSPECIFIED;

  FakeCluster(int size) {
    ClusterMap.Builder builder = ClusterMap.newBuilder();
    for (int number = 1; number <= size; number++) {
      FakeNode node = new FakeNode(number, this::handle);
      nodes.add(node);
      builder.addNodes(
          NodeAddress.newBuilder().setNumber(number).setHost("127.0.0.1").setPort(node.httpPort()));
    }
    map =
        builder
            .addGroups(GroupPlacement.newBuilder().addAllReplicas(List.of(1, 2, 3)).setSequencer(1))
            .build();
  }

  /** Gives the group these replicas. */
  void placeOn(Integer... replicas) {
    GroupPlacement.Builder placement = map.getGroups(0).toBuilder().clearReplicas();
    map = map.toBuilder().setGroups(0, placement.addAllReplicas(List.of(replicas))).build();
  }

  /** Has these nodes keep the group's standby. As in an excerpt, the map lists them only there. */
  void keepStandbyOn(Integer... keepers) {
    ClusterMap.Builder changed = map.toBuilder().clearNodes();
    for (NodeAddress node : map.getNodesList()) {
      if (List.of(keepers).contains(node.getNumber())) {
        changed.setGroups(0, changed.getGroups(0).toBuilder().addStandbyNodes(node));
      } else {
        changed.addNodes(node);
      }
    }
    map = changed.build();
  }

  void edit(UnaryOperator<ClusterMap.Builder> change) {
    map = change.apply(map.toBuilder()).build();
  }

  /** Has the node keep the present map. */
  void cutOff(int node) {
    lastMaps.put(node, map);
  }

  /** Has one of the standby's nodes serve the group, in the next version of the map. */
  void promoteAt(int keeper) {
    map =
        map.toBuilder()
            .addAllNodes(map.getGroups(0).getStandbyNodesList())
            .setGroups(0, GroupPlacement.newBuilder().addReplicas(keeper))
            .setVersion(map.getVersion() + 1)
            .build();
  }

  /** Names the cluster. Nodes then check ids, and leave out a map that the client has. */
  void identify(String id) {
    map = map.toBuilder().setClusterId(id).setVersion(1).build();
  }

  /** Has the map give these HTTP ports for the first nodes. */
  void advertise(List<Integer> ports) {
    ClusterMap.Builder changed = map.toBuilder();
    for (int i = 0; i < ports.size(); i++) {
      changed.setNodes(i, map.getNodes(i).toBuilder().setPort(ports.get(i)));
    }
    map = changed.build();
  }

  FakeNode node(int number) {
    return nodes.get(number - 1);
  }

  /** Starts to build a client that knows only node 1, and does not hedge. */
  ViewqClient.Builder client() {
    return client(node(1));
  }

  ViewqClient.Builder client(FakeNode seed) {
    return client(List.of(seed.address()));
  }

  ViewqClient.Builder client(List<String> seeds) {
    return ViewqClient.builder(seeds).threads(threads).minHedgeDelay(NO_HEDGING);
  }

  Received next() throws InterruptedException {
    return inbox.take();
  }

  /** Skips requests until one fits. */
  Received next(Predicate<Received> wanted) throws InterruptedException {
    while (true) {
      Received received = next();
      if (wanted.test(received)) {
        return received;
      }
    }
  }

  private void handle(Received received) {
    if (refusesTokens) {
      received.refuse(ErrorCode.UNAUTHENTICATED);
      return;
    }
    if (received.socket().isClosed()) {
      return;
    }
    if (received.node().refusals.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
      turnAway(received);
      return;
    }
    switch (received.request().getKindCase()) {
      case AUTHENTICATE -> {
        if (!received.request().getAuthenticate().getClusterId().equals(map.getClusterId())) {
          turnAway(received);
        }
      }
      case DESCRIBE_CLUSTER -> {
        long known = received.request().getDescribeCluster().getKnownVersion();
        if (received.request().getDescribeCluster().getWatchedNode() != 0) {
          script.accept(received);
        }
        ClusterMap.Builder answer =
            lastMaps.getOrDefault(received.node().number, map).toBuilder()
                .setNode(received.node().number);
        if (known != 0 && known == answer.getVersion()) {
          answer.clearNodes().clearGroups();
        }
        if (!received.node().silent && received.node().pongsLeft.getAndDecrement() > 0) {
          received.answer(Reply.newBuilder().setCluster(answer));
        }
      }
      case OPEN_SESSION -> {
        openings.incrementAndGet();
        String worker = received.request().getOpenSession().getWorker();
        if (worker.isEmpty() || !answersOpenings) {
          script.accept(received);
        } else {
          received.answer(
              Reply.newBuilder()
                  .setSessionOpened(
                      SessionOpened.newBuilder().setSession(worker).setWorker(worker)));
        }
      }
      default -> script.accept(received);
    }
  }

  private void turnAway(Received received) {
    received.answer(
        Replies.because(causeOfRefusals, Replies.failure(ErrorCode.UNAUTHENTICATED, "refused"))
            .toBuilder());
    received.hangUp();
  }

  @Override
  public void close() {
    threads.close();
    nodes.forEach(FakeNode::kill);
  }
}
