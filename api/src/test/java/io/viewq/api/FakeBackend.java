package io.viewq.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.api.backend.Administration;
import io.viewq.api.backend.Backend;
import io.viewq.api.backend.RecoveryOrder;
import io.viewq.api.backend.RecoveryResult;
import io.viewq.group.Snapshot;
import io.viewq.group.detector.Waits;
import io.viewq.loop.SystemClock;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.wire.Bearer;
import io.viewq.protocol.wire.ClusterMap;
import io.viewq.protocol.wire.GroupPlacement;
import io.viewq.protocol.wire.NodeAddress;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.rows.MemoryStore;
import io.viewq.service.Caller;
import io.viewq.service.holders.HolderWaits;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Hands each request to the test, which replies from its own thread. */
final class FakeBackend implements Backend {
  record Call(Request request, Caller caller) {
    void reply(Reply.Builder reply) {
      caller.reply(reply.build());
    }
  }

  static final int GROUPS = 64;
  static final int SEQUENCER = 2;
  static final ClusterMap MAP =
      ClusterMap.newBuilder()
          .setClusterId("c1")
          .setNode(1)
          .setRetryWindowMs(600_000)
          .addNodes(NodeAddress.newBuilder().setNumber(1).setHost("127.0.0.1").setPort(7400))
          .addGroups(GroupPlacement.newBuilder().addAllReplicas(List.of(2, 1)).setSequencer(2))
          .build();

  final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
  private final List<Integer> doubted = new CopyOnWriteArrayList<>();
  private final List<IntConsumer> doubtListeners = new CopyOnWriteArrayList<>();
  final HolderWaits holders = new HolderWaits(new SystemClock(), () -> ZoneTable.of(GROUPS));
  volatile ClusterMap map = MAP;
  volatile boolean ready = true;
  volatile RecoveryOrder lastOrder;
  volatile int mostRequestBytes = Integer.MAX_VALUE;

  volatile Consumer<Caller> beforeSubmit = _ -> {};

  /** Runs on the connection's thread after each request, and so holds up its replies. */
  volatile Runnable afterSubmit = () -> {};

  volatile CompletableFuture<List<ReplicaState>> replicas = new CompletableFuture<>();

  final AtomicInteger askedForReplicas = new AtomicInteger();
  volatile CompletableFuture<Snapshot> frozen =
      CompletableFuture.completedFuture(new MemoryStore().snapshot());

  volatile Administration administration;

  Call nextCall() throws InterruptedException {
    Call call = calls.poll(TestPorts.PATIENCE_SECONDS, SECONDS);
    assertThat(call).as("a request at the backend").isNotNull();
    return call;
  }

  @Override
  public void submit(ValidRequest request, Caller caller) {
    beforeSubmit.accept(caller);
    calls.add(new Call(request.request(), caller));
    afterSubmit.run();
  }

  void doubt(int node) {
    doubted.add(node);
    doubtListeners.forEach(listener -> listener.accept(node));
  }

  @Override
  public boolean isDoubted(int node) {
    return doubted.contains(node);
  }

  @Override
  public void onDoubt(IntConsumer listener) {
    doubtListeners.add(listener);
  }

  @Override
  public HolderWaits holderWaits() {
    return holders;
  }

  @Override
  public boolean mayAdmit(int requestBytes) {
    return requestBytes <= mostRequestBytes;
  }

  @Override
  public ClusterMap clusterMap() {
    return map;
  }

  @Override
  public int sequencerOf(String zone) {
    return SEQUENCER;
  }

  @Override
  public CompletableFuture<List<ReplicaState>> replicas() {
    askedForReplicas.incrementAndGet();
    return replicas;
  }

  @Override
  public boolean isReady() {
    return ready;
  }

  @Override
  public CompletableFuture<Snapshot> backUp(int group, Optional<Bearer> bearer) {
    return frozen;
  }

  @Override
  public CompletableFuture<RecoveryResult> recover(RecoveryOrder order) {
    lastOrder = order;
    return CompletableFuture.completedFuture(new RecoveryResult(List.of(3, 5), Map.of(4, "why")));
  }

  @Override
  public Administration administration() {
    return requireNonNull(administration, "it has no directory");
  }

  /** Returns the longest wait that the node reports for the group, or for any of its zones. */
  int longestWaitIn(int group) {
    Waits waits = holders.own();
    return waits.groupMillis().keySet().stream()
        .filter(key -> Waits.isPartOf(group, key))
        .mapToInt(waits::millisOf)
        .reduce(waits.millisOf(group), Math::max);
  }
}
