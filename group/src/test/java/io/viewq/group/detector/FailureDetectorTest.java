package io.viewq.group.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Clock;
import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FailureDetectorTest implements Clock {
  private final End a = new End(1, 2);
  private final End b = new End(2, 1);
  private long nowMillis;

  @BeforeEach
  void meet() {
    run(100);
    assertThat(a.verdicts).containsExactly("trust n2");
    assertThat(b.verdicts).containsExactly("trust n1");
    a.verdicts.clear();
    b.verdicts.clear();
  }

  @Test
  void shortPauseIsNoEvidence() {
    b.paused = true;
    run(150);
    b.paused = false;
    run(1_000);
    assertThat(a.verdicts).isEmpty();
    assertThat(b.verdicts).isEmpty();
  }

  @Test
  void silentNodeIsSuspectedAndAccusesNobodyWhenItWakes() {
    b.paused = true;
    run(280);
    assertThat(a.verdicts).containsExactly("n2 went silent");
    run(5_000);
    b.paused = false;
    run(1_000);
    assertThat(a.verdicts).containsExactly("n2 went silent", "trust n2");
    assertThat(b.verdicts).isEmpty();
  }

  @Test
  void nodeThatCanSendButNotHearIsSuspected() {
    b.deaf = true;
    run(600);
    assertThat(a.verdicts).containsExactly("n2 stopped hearing n1");
  }

  @Test
  void stuckNodeIsSuspectedDespiteItsHeartbeats() {
    b.health = new Health(true, false, false);
    run(50);
    assertThat(a.verdicts).containsExactly("stuck n2");
    assertThat(b.verdicts).containsExactly("stuck n2");
  }

  @Test
  void stuckNodeThatDiesIsSuspectedOutright() {
    b.health = new Health(true, false, false);
    run(1_000);
    a.detector.refused(b.self);
    assertThat(a.verdicts).containsExactly("stuck n2", "n2 closed its connections");
  }

  @Test
  void refusedConnectionIsEvidenceAtOnce() {
    a.detector.refused(b.self);
    assertThat(a.verdicts).containsExactly("n2 closed its connections");
  }

  @Test
  void aHeartbeatThatCrossesTheNewsOfADeathRevivesNobody() {
    a.detector.refused(b.self);
    run(FailureDetector.TICK_MILLIS * 2L);
    b.detector.tick(Health.GOOD);
    assertThat(a.verdicts).containsExactly("n2 closed its connections");
    run(100);
    assertThat(a.verdicts).containsExactly("n2 closed its connections", "trust n2");
  }

  @Test
  void restartIsNoticedHoweverQuick() {
    b.start(99, b.incarnation);
    run(100);
    assertThat(a.verdicts).containsExactly("n2 restarted", "trust n2");
  }

  @Test
  void aProcessThatIsPutBackIsNotTrustedAndLearnsOfIt() {
    b.syncs = 20;
    run(100);
    b.paused = true;
    run(1_000);

    b.socket.clear();
    b.syncs = 10;
    b.paused = false;
    run(100);

    assertThat(a.verdicts).containsExactly("n2 went silent");
    assertThat(b.verdicts).containsExactly("old");
  }

  @Test
  void aRestartOnAnOldDiskIsFoundOutEvenIfItHasSinceSyncedAsMuch() {
    b.syncs = 20;
    run(100);

    b.syncs = 10;
    b.start(99, b.incarnation);
    b.syncs = 30;
    b.deaf = true;
    run(500);
    b.socket.clear();
    b.deaf = false;
    run(100);

    assertThat(a.verdicts).containsExactly("n2 restarted");
    assertThat(b.verdicts).containsExactly("old");
  }

  @Test
  void anotherDiskIsNotHeldToTheLastOnesCount() {
    b.syncs = 0;
    b.start(99, new Incarnation(99, 99));
    run(100);

    assertThat(a.verdicts).containsExactly("n2 restarted", "trust n2");
    assertThat(b.verdicts).containsExactly("trust n1");
  }

  @Test
  void aRebootOnTheSameDiskIsTrustedAtOnce() {
    b.start(99, new Incarnation(b.incarnation.disk(), 99));
    run(100);

    assertThat(b.verdicts).containsExactly("trust n1");
  }

  @Test
  void anImageIsFoundOutByAPeerThatHasRestartedAndKeepsAwayFromItForAWhile() {
    b.syncs = 20;
    run(100);

    a.socket.clear();
    b.socket.clear();
    a.start(98, a.incarnation);
    b.syncs = 10;
    b.start(99, new Incarnation(b.incarnation.disk(), 99));
    run(1_900);
    assertThat(a.verdicts).isEmpty();
    assertThat(b.verdicts).containsExactly("image");

    run(200);
    assertThat(a.verdicts).containsExactly("trust n2");
    assertThat(b.verdicts).containsExactly("image", "trust n1");
  }

  @ParameterizedTest
  @CsvSource({"20, trust n1", "21, image"})
  void anImageIsExposedAgainOnlyForAFurtherLoss(long seenAt, String verdict) {
    b.syncs = 20;
    run(100);
    Incarnation lost = b.incarnation;
    b.socket.clear();
    b.syncs = 10;
    b.start(98, new Incarnation(lost.disk(), 98));
    run(2_200);
    assertThat(b.verdicts).contains("image");

    a.socket.clear();
    b.socket.clear();
    b.verdicts.clear();
    a.witnessed.note(a.peer, Milestone.of(2, lost, seenAt)); // As a peer has it that was away.
    b.start(99, new Incarnation(lost.disk(), 99));
    run(200);

    assertThat(b.verdicts).containsExactly(verdict);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImageFromAfterAnExposureIsExposedBeforeItHasPassedTheFormerCount(boolean restarts) {
    b.syncs = 1_000;
    run(100);
    goBackTo(10, /* process= */ 98);
    run(2_200);
    if (restarts) {
      goBackTo(10, /* process= */ 99);
    }
    b.syncs = 30;
    run(200);

    goBackTo(20, /* process= */ 100);
    run(200);

    assertThat(b.verdicts).containsExactly("image");
  }

  private void goBackTo(long syncs, long process) {
    a.socket.clear();
    b.socket.clear();
    b.verdicts.clear();
    b.syncs = syncs;
    b.start(process, new Incarnation(b.incarnation.disk(), process));
  }

  @Test
  void idleNodesSendAFifthOfTheHeartbeatsUntilEitherSyncs() {
    run(20_000);
    assertThat(beatsOfAIn(1_000)).isEqualTo(20);

    b.syncs++;
    run(20);
    assertThat(beatsOfAIn(5_000)).isEqualTo(500);
    assertThat(a.verdicts).isEmpty();
    assertThat(b.verdicts).isEmpty();
  }

  @Test
  void anIdleNodeMayPauseForAsLongAsABusyOne() {
    run(20_000);
    for (int phase = 0; phase < 5; phase++) {
      b.paused = true;
      run(200);
      b.paused = false;
      run(1_010);
    }
    assertThat(a.verdicts).isEmpty();

    b.paused = true;
    run(280);
    assertThat(a.verdicts).containsExactly("n2 went silent");
  }

  @Test
  void aPeerOfAVersionThatNeverSlowsGetsEveryHeartbeat() {
    b.neverSlows = true;
    run(9_000);
    assertThat(beatsOfAIn(10_000)).isEqualTo(1_000);
  }

  private int beatsOfAIn(long millis) {
    int before = a.beats;
    run(millis);
    return a.beats - before;
  }

  private void run(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += FailureDetector.TICK_MILLIS) {
      a.step();
      b.step();
    }
  }

  @Override
  public long monotonicMillis() {
    return nowMillis;
  }

  @Override
  public long wallMillis() {
    throw new AssertionError("the detector must not read the wall clock");
  }

  private final class End implements FailureDetector.Output {
    final NodeId self;
    final NodeId peer;
    final Queue<Heartbeat> socket = new ArrayDeque<>();
    final List<String> verdicts = new ArrayList<>();
    FailureDetector detector;
    Health health = Health.GOOD;
    final PeerMilestones witnessed = new PeerMilestones(Map.of());
    Incarnation incarnation;
    long syncs = 10;
    boolean paused;
    boolean deaf;
    boolean neverSlows;
    int beats;
    Heartbeat last;

    End(int self, int peer) {
      this.self = new NodeId(self);
      this.peer = new NodeId(peer);
      start(self, new Incarnation(self, self));
    }

    void start(long process, Incarnation newIncarnation) {
      incarnation = newIncarnation;
      Milestone atStart = Milestone.of(process, incarnation, syncs);
      detector =
          new FailureDetector(
              self, atStart, () -> syncs, witnessed, List.of(peer), FailureDetectorTest.this, this);
    }

    void step() {
      if (!paused) {
        detector.tick(health);
        if (neverSlows && last.sentMillis() < nowMillis) {
          repeatLast();
        }
        while (!deaf && !paused && !socket.isEmpty()) {
          detector.receive(peer, socket.remove());
        }
      }
    }

    private void repeatLast() {
      long echoMillis = last.echoMillis() + nowMillis - last.sentMillis();
      send(
          peer,
          new Heartbeat(
              last.own(),
              nowMillis,
              echoMillis,
              last.hearsYou(),
              last.findsYouSlow(),
              last.health(),
              last.yours(),
              last.links(),
              last.waits()));
    }

    @Override
    public void send(NodeId to, Heartbeat heartbeat) {
      beats++;
      last = heartbeat;
      (to.equals(a.self) ? a : b).socket.add(heartbeat);
    }

    @Override
    public void suspect(NodeId node, String why) {
      verdicts.add(node + " " + why);
    }

    @Override
    public void stuck(NodeId node) {
      verdicts.add("stuck " + node);
    }

    @Override
    public void trust(NodeId node) {
      verdicts.add("trust " + node);
    }

    @Override
    public void healthChanged(NodeId node, Health changed) {}

    @Override
    public void paceChanged(NodeId node, Pace pace) {}

    @Override
    public long lastDataMillis(NodeId node) {
      return Long.MIN_VALUE / 2;
    }

    @Override
    public void foundOld(String why) {
      verdicts.add("old");
      paused = true;
    }

    @Override
    public void foundImage(NodeId witness, String why) {
      verdicts.add("image");
    }
  }
}
