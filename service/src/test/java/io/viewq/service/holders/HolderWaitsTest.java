package io.viewq.service.holders;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewq.group.Clock;
import io.viewq.group.NodeId;
import io.viewq.group.detector.Waits;
import io.viewq.protocol.Replies;
import io.viewq.protocol.ZoneTable;
import io.viewq.protocol.Zones;
import io.viewq.protocol.wire.Enqueue;
import io.viewq.protocol.wire.ErrorCode;
import io.viewq.protocol.wire.Extend;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Write;
import io.viewq.service.Call;
import io.viewq.service.Caller;
import io.viewq.service.Lag;
import io.viewq.state.tasks.RequeuesDue;
import io.viewq.state.validation.ValidRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** One node takes requests, and sends heartbeats to another, which is the sequencer. */
class HolderWaitsTest {
  private static final int GROUPS = 640;
  private static final String ZONE = "wh";
  private static final int GROUP = Zones.groupOf(ZONE, GROUPS);
  private static final int OTHER_GROUP = (GROUP + 1) % GROUPS;
  private static final long HEALTHY_MILLIS = 500;
  private static final NodeId NODE = new NodeId(2);

  private static final Caller DEVICE =
      new Caller() {
        @Override
        public void reply(Reply reply) {}

        @Override
        public boolean isGone() {
          return false;
        }
      };

  private long nowMillis = -5_000;
  private long process = 1;
  private boolean isReading = true;
  private boolean isHeard = true;
  private final Clock clock = Clock.following(() -> nowMillis);
  private final HolderWaits node = new HolderWaits(clock, () -> ZoneTable.of(GROUPS));
  private final HolderCommands intake = node.newIntake();
  private final HolderWaits sequencer = new HolderWaits(clock, () -> ZoneTable.of(GROUPS));

  @Test
  void aCommandUnderWayDelaysItsOwnGroupByItsAgeUntilItIsAnswered() {
    Caller caller = watch(extension());
    pass(3_000);
    assertThat(sequencer.requeueLag(GROUP).millis()).isBetween(3_000L, 3_000 + HEALTHY_MILLIS);
    assertHealthy(OTHER_GROUP);

    caller.reply(Replies.failure(ErrorCode.STALE_TOKEN, "final"));
    pass(HolderCommands.PERIOD_MILLIS);
    assertHealthy(GROUP);
  }

  @Test
  void aNodeThatIsNoNeighbourAnyMoreIsNotTakenForSilent() {
    pass(1_000);
    isHeard = false;
    sequencer.parted(NODE);

    pass(5_000);
    assertHealthy(GROUP);
  }

  @Test
  void oneThatHadFallenSilentByThenStillIs() {
    pass(1_000);
    isHeard = false;
    pass(2_000);
    sequencer.parted(NODE);

    assertThat(sequencer.requeueLag(GROUP).millis()).isGreaterThan(2_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "NO_QUORUM", "DISK_FULL", "OUTCOME_UNKNOWN"})
  void aRefusalStopsItsZonesRequeuesUntilTheRetryHasHadItsTime(ErrorCode code) {
    watch(extension()).reply(Replies.failure(code, "again"));

    pass(HolderWaits.RETRY_MILLIS - 100);
    assertThat(lagOf(ZONE)).isGreaterThanOrEqualTo(Waits.UNBOUNDED_MILLIS);
    assertHealthy(GROUP);
    assertHealthy(OTHER_GROUP);
    pass(200);
    assertThat(lagOf(ZONE)).isLessThan(HEALTHY_MILLIS);
  }

  @Test
  void andForAsLongAsANodeThatMayHaveGotTheRetryCountsAsSilent() {
    intake.refused(ZONE);
    pass(5_000);
    assertThat(lagOf(ZONE)).isGreaterThan(Waits.UNBOUNDED_MILLIS);
    assertHealthy(GROUP);

    sequencer.heard(new NodeId(3), process, Waits.NONE);
    pass(HolderWaits.SILENCE_MILLIS - 100);
    assertThat(lagOf(ZONE)).isGreaterThan(Waits.UNBOUNDED_MILLIS);
    assertThat(sequencer.requeueLag(GROUP).millis()).isLessThan(Waits.UNBOUNDED_MILLIS);

    pass(200);
    assertThat(lagOf(ZONE)).isLessThan(HEALTHY_MILLIS);
  }

  @Test
  void aRetryBehindAWaitingClaimKeepsItsZoneStopped() {
    intake.refused(null);
    pass(4_000);
    var _ = intake.watchUndecoded(ZONE);

    pass(50_000);

    assertThat(lagOf(ZONE)).isGreaterThan(Waits.UNBOUNDED_MILLIS);
    assertHealthy(GROUP);
  }

  /** Each of the nodes, their heartbeats and the timer message can name only so many. */
  @ParameterizedTest
  @CsvSource({"1, 300", "5, 300", "2, 80"})
  void tooManyRefusedZonesStopTheirWholeGroupAndNoOther(int relayCount, int zoneCount) {
    List<String> zones =
        IntStream.iterate(0, n -> n + 1)
            .mapToObj(n -> "z" + n)
            .filter(zone -> Zones.groupOf(zone, GROUPS) == GROUP)
            .limit(zoneCount)
            .toList();
    for (int i = 0; i < relayCount; i++) {
      HolderWaits relay = new HolderWaits(clock, () -> ZoneTable.of(GROUPS));
      zones
          .subList(i * zoneCount / relayCount, (i + 1) * zoneCount / relayCount)
          .forEach(relay::refused);
      node.heardOverRelay(relay, relay.ofClients(), /* isLast= */ false);
    }

    pass(100);

    assertThat(zones).allMatch(zone -> lagOf(zone) > Waits.UNBOUNDED_MILLIS);
    assertStopped(GROUP);
    assertThat(sequencer.requeueLag(OTHER_GROUP).millis()).isLessThan(Waits.UNBOUNDED_MILLIS);
  }

  private long lagOf(String zone) {
    Lag lag = sequencer.requeueLag(GROUP);
    return lag.zoneMillis().getOrDefault(RequeuesDue.hashOf(zone), lag.millis());
  }

  @Test
  void otherRequestsDelayNothing() {
    Write.Builder write =
        Write.newBuilder()
            .setSession("s")
            .setSeq(1)
            .setEnqueue(
                Enqueue.newBuilder()
                    .setQueue("q")
                    .addTasks(NewTask.newBuilder().setPayload(ByteString.copyFromUtf8("1"))));
    Request enqueue = Request.newBuilder().setZone(ZONE).setWrite(write).build();
    Reply refusal = Replies.failure(ErrorCode.OVERLOADED, "again");

    watch(enqueue).reply(refusal);
    intake.answered(enqueue, refusal);
    pass(1_000);

    assertHealthy(GROUP);
  }

  @Test
  void aThreadThatStopsReadingDelaysEveryGroupAndDatesWhatItReadsNext() {
    isReading = false;
    pass(4_000);
    assertThat(sequencer.requeueLag(OTHER_GROUP).millis()).isGreaterThan(4_000);

    var _ = watch(extension());
    isReading = true;
    pass(100);
    assertThat(sequencer.requeueLag(GROUP).millis()).isGreaterThan(4_100);
    assertHealthy(OTHER_GROUP);
  }

  @Test
  void aSilentNodeHoldsRequeuesOnlyUntilItsClientsHaveGoneElsewhere() {
    pass(100);
    isHeard = false;
    pass(HolderWaits.SILENCE_MILLIS);
    assertThat(sequencer.requeueLag(GROUP).millis()).isGreaterThan(HolderWaits.SILENCE_MILLIS);

    pass(100);
    assertHealthy(GROUP);
  }

  @Test
  void aNodeThatReturnsFromAShortFreezeHoldsThemAsLong() {
    pass(100);
    nowMillis += 3_000;

    assertHeldFor(3_000, HolderWaits.SILENCE_MILLIS - 3_000);
  }

  @Test
  void soDoesOneThatRestartsQuickly() {
    pass(100);
    process++;

    assertHeldFor(0, HolderWaits.SILENCE_MILLIS);
  }

  @Test
  void theWaitsOfANodeThatPassesRequestsOnReachTheSequencerThroughItsReplica() {
    HolderWaits relay = new HolderWaits(clock, () -> ZoneTable.of(GROUPS));
    relay.refused(ZONE);

    node.heardOverRelay(relay, relay.ofClients(), /* isLast= */ false);
    pass(100);
    assertThat(lagOf(ZONE)).isGreaterThanOrEqualTo(Waits.UNBOUNDED_MILLIS);

    node.heardOverRelay(relay, Waits.NONE, /* isLast= */ true);
    pass(100);
    assertThat(lagOf(ZONE)).isLessThan(HEALTHY_MILLIS);
  }

  @Test
  void aNodeThatKeepsFreezingDelaysRequeuesButDoesNotStopThem() {
    for (int freeze = 0; freeze < 10; freeze++) {
      nowMillis += 1_300;
      pass(5_000);
    }

    assertThat(sequencer.requeueLag(GROUP).millis())
        .isBetween(6_300L, HolderWaits.SILENCE_MILLIS + HEALTHY_MILLIS);
  }

  @Test
  void aNodeThatPassesRequestsOnAndFreezesCountsAsASilentNeighbourDoes() {
    node.heardOverRelay("link", Waits.NONE, /* isLast= */ false);
    pass(1_500);
    node.heardOverRelay("link", Waits.NONE, /* isLast= */ true);

    assertHeldFor(1_500, HolderWaits.SILENCE_MILLIS - 1_500);
  }

  @Test
  void refusalsInMoreGroupsThanAHeartbeatHoldsCountForAll() {
    IntStream.range(0, 300).forEach(zone -> intake.refused("zone-" + zone));
    pass(100);

    assertThat(node.own().bytes()).isEqualTo(Waits.NONE.bytes());
    IntStream.range(0, GROUPS).forEach(this::assertStopped);
  }

  /** No lease may end in that time that was due after the node was last heard. */
  private void assertHeldFor(long heardAgoMillis, long millis) {
    pass(millis - 100);
    assertThat(sequencer.requeueLag(GROUP).millis()).isGreaterThan(heardAgoMillis + millis - 100);
    pass(200);
    assertHealthy(GROUP);
  }

  private void assertStopped(int group) {
    assertThat(sequencer.requeueLag(group).millis()).isGreaterThanOrEqualTo(Waits.UNBOUNDED_MILLIS);
  }

  private void assertHealthy(int group) {
    assertThat(sequencer.requeueLag(group).millis()).isLessThan(HEALTHY_MILLIS);
  }

  private void pass(long millis) {
    for (long left = millis; left > 0; left -= HolderCommands.PERIOD_MILLIS) {
      nowMillis += HolderCommands.PERIOD_MILLIS;
      if (isReading) {
        intake.readUpTo(nowMillis);
      }
      if (isHeard) {
        sequencer.heard(NODE, process, node.own());
      }
    }
  }

  private static Request extension() {
    Write.Builder write =
        Write.newBuilder().setSession("s").setSeq(1).setExtend(Extend.newBuilder().setTask("t"));
    return Request.newBuilder().setZone(ZONE).setWrite(write).build();
  }

  private Caller watch(Request request) {
    return intake.watch(Call.of(ValidRequest.ofNode(request), DEVICE));
  }
}
