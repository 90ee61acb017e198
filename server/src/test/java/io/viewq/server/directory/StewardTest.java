package io.viewq.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.Delivery;
import io.viewq.group.Group;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.server.TestClusters;
import io.viewq.server.config.ClusterConfig;
import io.viewq.server.topology.Change;
import io.viewq.server.topology.Editor;
import io.viewq.server.topology.Proposal;
import io.viewq.server.topology.Topology;
import io.viewq.server.topology.TopologyJson;
import io.viewq.server.topology.Verdict;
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
class StewardTest implements Group, Register.Seat, Register.Listener {
  private final ClusterConfig cluster = TestClusters.cluster(4, 2, 3);
  private final Queue<byte[]> multicasts = new ArrayDeque<>();
  private final Register register =
      new Register(
          this,
          (_, _) -> new CompletableFuture<>(),
          this,
          Checkpoint.ORIGIN,
          Register.Content.NONE);
  private final Steward first = steward(cluster);
  private final Steward second = steward(cluster);
  private Topology map = Topology.of(cluster);
  private long nowMillis;
  private long lastBarrier;

  @Test
  void ofTwoChangesThatAreSafeOnlyAloneOneIsRefused() {
    CompletableFuture<Verdict> one = drain(first, 1);
    CompletableFuture<Verdict> other = drain(second, 2);
    step();
    assertThat(multicasts).hasSize(2);
    assertThat(one).isNotDone();

    deliverAll();
    step();

    assertThat(map.version()).isEqualTo(2);
    assertThat(one.join()).isEqualTo(new Verdict.Accepted(map));
    assertThat(other.join()).isInstanceOf(Verdict.Refused.class);
  }

  @Test
  void aChangeThatIsOrderedAfterItWasGivenUpIsNotMade() {
    var _ = drain(first, 1);
    step();
    Topology before = map;

    nowMillis += Steward.PATIENCE_MILLIS + 1;
    deliverAll();

    assertThat(map).isEqualTo(before);
  }

  @Test
  void norIfAFlushHasLostTheTimeForWhichItWaited() {
    var _ = drain(first, 1);
    step();
    Topology before = map;

    ByteBuffer offer = ByteBuffer.wrap(multicasts.remove());
    multicasts.add(register.backdate(offer, Steward.PATIENCE_MILLIS + 1));
    deliverAll();
    assertThat(map).isEqualTo(before);

    multicasts.add(register.backdate(offer, Steward.PATIENCE_MILLIS));
    deliverAll();
    assertThat(map.version()).isEqualTo(before.version() + 1);
  }

  @Test
  void aProposalThatHasWaitedOutAPauseIsNotOffered() {
    var _ = drain(first, 1);
    nowMillis += Steward.PATIENCE_MILLIS + 1;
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
    Proposal broken = Proposal.of(new Change.Remind(null));
    assertThatNullPointerException().isThrownBy(() -> new Editor(cluster).apply(map, broken));
    CompletableFuture<Verdict> failed = new CompletableFuture<>();
    first.take(broken, failed);
    CompletableFuture<Verdict> sound = drain(first, 1);
    first.barrierPassed(2);

    step();
    deliverAll();
    step();

    assertThat(failed).isCompletedWithValue(new Verdict.Unavailable());
    assertThat(sound).isCompletedWithValue(new Verdict.Accepted(map));
  }

  @Test
  void aReportIsAnsweredWithoutTheMap() {
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    first.take(Proposal.of(new Change.Started(new NodeId(1))), verdict);
    first.barrierPassed(1);
    step();

    assertThat(verdict.join()).isInstanceOf(Verdict.Noted.class);
  }

  @Test
  void aThousandNodesFoundingsShareFewVersionsAndNoneWaitsLong() {
    ClusterConfig large = TestClusters.cluster(1_000, 640, 5);
    map = Topology.of(large);
    List<Steward> stewards = Stream.generate(() -> steward(large)).limit(5).toList();
    List<CompletableFuture<Long>> waits = new ArrayList<>();

    // The stewards get their reports at the same moments, so that their offers always collide.
    for (; nowMillis < 3_000; nowMillis += 50) {
      for (int i = 0; i < 100 && waits.size() < large.groups(); i++) {
        waits.add(reportFounding(stewards.get(i % stewards.size()), waits.size()));
      }
      stewards.forEach(steward -> steward.step(map));
      deliverAll();
    }

    assertThat(waits).allMatch(wait -> wait.getNow(Long.MAX_VALUE) < 2_000);
    assertThat(map.version()).isLessThanOrEqualTo(1 + 2 * stewards.size());
  }

  @Test
  void aVersionThatWasLostIsOfferedAgain() {
    CompletableFuture<Verdict> verdict = drain(first, 1);
    step();
    multicasts.clear();
    step();
    assertThat(multicasts).isEmpty();

    nowMillis += 2_000;
    step();
    deliverAll();
    step();

    assertThat(verdict.join()).isEqualTo(new Verdict.Accepted(map));
  }

  @Test
  void nothingIsJudgedOnAMapThatMayBeOld() {
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    first.take(Proposal.of(new Change.Undrain(List.of(new NodeId(1)))), verdict);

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

  private static CompletableFuture<Verdict> drain(Steward steward, int node) {
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    steward.take(Proposal.of(new Change.Drain(List.of(new NodeId(node)))), verdict);
    steward.barrierPassed(1);
    return verdict;
  }

  private Steward steward(ClusterConfig of) {
    return new Steward(
        new Editor(of),
        Clock.following(() -> nowMillis),
        () -> nowMillis,
        call -> call.accept(this));
  }

  /** Returns how long the report waits for its verdict. */
  private CompletableFuture<Long> reportFounding(Steward steward, int group) {
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    steward.take(
        Proposal.of(new Change.Moved(group, map.group(group).assignment().lineup())), verdict);
    steward.barrierPassed(lastBarrier);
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
