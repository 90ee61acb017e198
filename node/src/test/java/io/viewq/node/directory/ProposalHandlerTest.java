package io.viewq.node.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import io.viewq.cluster.TestClusters;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Delivery;
import io.viewq.group.Group;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two stewards and the register that they share, with the group's order made by hand. */
class ProposalHandlerTest implements Group, Register.Seat, Register.Listener {
  private final ClusterConfig cluster = TestClusters.cluster(4, 2, 3);
  private final Queue<byte[]> multicasts = new ArrayDeque<>();
  private final Register register =
      new Register(
          this,
          (_, _) -> new CompletableFuture<>(),
          this,
          Checkpoint.ORIGIN,
          Register.Content.NONE);
  private final ProposalHandler first = proposals(cluster);
  private final ProposalHandler second = proposals(cluster);
  private Topology map = Topology.of(cluster);
  private long nowMillis;
  private long lastBarrier;

  @Test
  void ofTwoChangesThatAreSafeOnlyAloneOneIsRefused() {
    CompletableFuture<ProposalResult> one = drain(first, 1);
    CompletableFuture<ProposalResult> other = drain(second, 2);
    step();
    assertThat(multicasts).hasSize(2);
    assertThat(one).isNotDone();

    deliverAll();
    step();

    assertThat(map.version()).isEqualTo(2);
    assertThat(one.join()).isEqualTo(new ProposalResult.Accepted(map));
    assertThat(other.join()).isInstanceOf(ProposalResult.Refused.class);
  }

  @Test
  void aChangeThatIsOrderedAfterItWasGivenUpIsNotMade() {
    var _ = drain(first, 1);
    step();
    Topology before = map;

    nowMillis += ProposalHandler.PATIENCE_MILLIS + 1;
    deliverAll();

    assertThat(map).isEqualTo(before);
  }

  @Test
  void norIfAFlushHasLostTheTimeForWhichItWaited() {
    var _ = drain(first, 1);
    step();
    Topology before = map;

    ByteBuffer offer = ByteBuffer.wrap(multicasts.remove());
    multicasts.add(register.backdate(offer, ProposalHandler.PATIENCE_MILLIS + 1));
    deliverAll();
    assertThat(map).isEqualTo(before);

    multicasts.add(register.backdate(offer, ProposalHandler.PATIENCE_MILLIS));
    deliverAll();
    assertThat(map.version()).isEqualTo(before.version() + 1);
  }

  @Test
  void aProposalThatHasWaitedOutAPauseIsNotOffered() {
    var _ = drain(first, 1);
    nowMillis += ProposalHandler.PATIENCE_MILLIS + 1;
    step();

    assertThat(multicasts).isEmpty();
  }

  @Test
  void aMapThatAnEarlierReleaseLoggedNeverExpires() {
    Topology logged = Editor.publish(map);
    multicasts.add(new Register.Content(logged.version(), TopologyJson.pack(logged)).encode());
    nowMillis += 86_400_000;
    deliverAll();

    assertThat(map).isEqualTo(logged);
  }

  @Test
  void aThrowInWorkingOutAChangeFailsOnlyThatChange() {
    Proposal broken = Proposal.of(new MapChange.Remind(null));
    assertThatNullPointerException().isThrownBy(() -> new Editor(cluster).apply(map, broken));
    CompletableFuture<ProposalResult> failed = new CompletableFuture<>();
    first.take(broken, failed);
    CompletableFuture<ProposalResult> sound = drain(first, 1);
    first.barrierPassed(2);

    step();
    deliverAll();
    step();

    assertThat(failed).isCompletedWithValue(new ProposalResult.Unavailable());
    assertThat(sound).isCompletedWithValue(new ProposalResult.Accepted(map));
  }

  @Test
  void aReportIsAnsweredWithoutTheMap() {
    CompletableFuture<ProposalResult> verdict = new CompletableFuture<>();
    first.take(Proposal.of(new MapChange.Started(new NodeId(1))), verdict);
    first.barrierPassed(1);
    step();

    assertThat(verdict.join()).isInstanceOf(ProposalResult.Noted.class);
  }

  @Test
  void aThousandNodesFoundingsShareFewVersionsAndNoneWaitsLong() {
    ClusterConfig large = TestClusters.cluster(1_000, 640, 5);
    map = Topology.of(large);
    List<ProposalHandler> stewards = Stream.generate(() -> proposals(large)).limit(5).toList();
    List<CompletableFuture<Long>> waits = new ArrayList<>();

    // The stewards get their reports at the same moments, so that their offers always collide.
    for (; nowMillis < 3_000; nowMillis += 50) {
      for (int i = 0; i < 100 && waits.size() < large.groups(); i++) {
        waits.add(reportFounding(stewards.get(i % stewards.size()), waits.size()));
      }
      stewards.forEach(proposals -> proposals.step(map));
      deliverAll();
    }

    assertThat(waits).allMatch(wait -> wait.getNow(Long.MAX_VALUE) < 2_000);
    assertThat(map.version()).isLessThanOrEqualTo(1 + 2 * stewards.size());
  }

  @Test
  void aVersionThatWasLostIsOfferedAgain() {
    CompletableFuture<ProposalResult> verdict = drain(first, 1);
    step();
    multicasts.clear();
    step();
    assertThat(multicasts).isEmpty();

    nowMillis += 2_000;
    step();
    deliverAll();
    step();

    assertThat(verdict.join()).isEqualTo(new ProposalResult.Accepted(map));
  }

  @Test
  void nothingIsJudgedOnAMapThatMayBeOld() {
    CompletableFuture<ProposalResult> verdict = new CompletableFuture<>();
    first.take(Proposal.of(new MapChange.Undrain(List.of(new NodeId(1)))), verdict);

    step();
    assertThat(verdict).isNotDone();
    first.barrierPassed(1);
    step();
    assertThat(verdict).isDone();
  }

  @Test
  void aMessageThatWouldStopEveryReplicaIsNotOrdered() {
    first.publishFirst(map);
    byte[] valid = multicasts.remove();
    byte[] packed = TopologyJson.pack(map);
    byte[] ofNextFormat = packed.clone();
    ofNextFormat[0]++;

    assertThat(register.canTake(ByteBuffer.wrap(valid))).isTrue();
    assertThat(
            List.of(
                new byte[0],
                Arrays.copyOf(valid, valid.length - 1),
                new Register.Content(2, ofNextFormat).encode(),
                new Register.Content(2, TopologyJson.pack(List.of())).encode(),
                new Register.Content(Long.MAX_VALUE, packed).encode()))
        .noneMatch(message -> register.canTake(ByteBuffer.wrap(message)));
  }

  private static CompletableFuture<ProposalResult> drain(ProposalHandler proposals, int node) {
    CompletableFuture<ProposalResult> verdict = new CompletableFuture<>();
    proposals.take(Proposal.of(new MapChange.Drain(List.of(new NodeId(node)))), verdict);
    proposals.barrierPassed(1);
    return verdict;
  }

  private ProposalHandler proposals(ClusterConfig of) {
    return new ProposalHandler(
        new Editor(of),
        Clock.following(() -> nowMillis),
        () -> nowMillis,
        call -> call.accept(this));
  }

  /** Returns how long the report waits for its verdict. */
  private CompletableFuture<Long> reportFounding(ProposalHandler proposals, int group) {
    CompletableFuture<ProposalResult> verdict = new CompletableFuture<>();
    proposals.take(
        Proposal.of(new MapChange.Moved(group, map.group(group).assignment().lineup())), verdict);
    proposals.barrierPassed(lastBarrier);
    long takenMillis = nowMillis;
    return verdict.thenApply(_ -> nowMillis - takenMillis);
  }

  private void step() {
    first.step(map);
    second.step(map);
  }

  private void deliverAll() {
    register.deliver(
        new Delivery(
            new NodeId(1),
            false,
            multicasts.stream().map(ByteBuffer::wrap).toList(),
            new Checkpoint(0, 0, nowMillis, 0, List.of())));
    multicasts.clear();
  }

  @Override
  public void changed(Register.Content content) {
    try {
      map = TopologyJson.unpack(content.map(), Topology.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void multicast(byte[] message) {
    multicasts.add(message);
  }

  @Override
  public Group group() {
    return this;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void barrier(long barrier) {
    lastBarrier = barrier;
  }

  @Override
  public void barrierPassed(long barrier) {}

  @Override
  public void statusChanged(Status status) {}

  @Override
  public void applied(Checkpoint checkpoint) {}

  @Override
  public void saved(Checkpoint checkpoint) {}

  @Override
  public void attest(Checkpoint checkpoint, long resultDigest) {}
}
