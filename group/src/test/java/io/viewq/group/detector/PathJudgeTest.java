package io.viewq.group.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.detector.LinkMeter.Bulk;
import io.viewq.group.detector.LinkMeter.Reading;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test gives four peers' readings, by tick. */
@SuppressWarnings("UnnecessaryLambda") // They are values in lists.
final class PathJudgeTest {
  private static final IntFunction<Reading> SOUND = tick -> new Reading(0, 50 * tick, 0, Bulk.NONE);
  private static final IntFunction<Reading> LOSSY =
      tick -> new Reading(tick % 4, 50 * tick, 5 * tick, Bulk.NONE);
  private static final IntFunction<Reading> NARROW =
      tick -> new Reading(tick / 2, 50 * tick, 0, Bulk.NONE);

  private final PathJudge judge = new PathJudge();
  private final List<PeerHealth> peers = Stream.generate(PeerHealth::new).limit(4).toList();
  private long now = 10_000;

  @Test
  void oneLossyLinkIsFound() {
    assertThat(slowAfter(10, List.of(SOUND, LOSSY, SOUND, SOUND))).containsExactly(1);
  }

  @Test
  void lossEverywhereBlamesNobody() {
    assertThat(slowAfter(100, List.of(LOSSY, LOSSY, LOSSY, LOSSY))).isEmpty();
  }

  @Test
  void notEvenTheOnlyBusyLink() {
    // All lose one packet in a hundred, and the first becomes busy after three seconds.
    IntFunction<Reading> quiet = tick -> new Reading(0, 2 * tick, tick / 50, Bulk.NONE);
    IntFunction<Reading> busy =
        tick -> {
          int packets = 2 * tick + 48 * Math.max(0, tick - 300);
          return new Reading(tick % 4, packets, packets / 100, Bulk.NONE);
        };
    assertThat(slowAfter(1_000, List.of(busy, quiet, quiet, quiet))).isEmpty();
  }

  /**
   * This outcome is wrong. Quiet links take seconds to show a loss that a busy one shows at once.
   */
  @Test
  @Tag("known-issue")
  void lossThatBeginsEverywhereAtOnceBlamesTheBusyLink() {
    IntFunction<Reading> busy = losingFourPercentAfterTick300(50);
    IntFunction<Reading> quiet = losingFourPercentAfterTick300(2);

    assertThat(slowAfter(400, List.of(busy, quiet, quiet, quiet))).containsExactly(0);
  }

  private static IntFunction<Reading> losingFourPercentAfterTick300(int packetsPerTick) {
    return tick -> {
      int lossyTicks = Math.max(0, tick - 300);
      return new Reading(
          lossyTicks % 4, packetsPerTick * tick, packetsPerTick * lossyTicks * 4 / 100, Bulk.NONE);
    };
  }

  @Test
  void repairsThatDelayNothingBlameNobody() {
    IntFunction<Reading> reordered = tick -> new Reading(0, 50 * tick, 5 * tick, Bulk.NONE);
    assertThat(slowAfter(100, List.of(reordered, SOUND, SOUND, SOUND))).isEmpty();
  }

  @Test
  void aSecondNarrowLinkExcusesTheFirst() {
    assertThat(slowAfter(100, List.of(NARROW, NARROW, SOUND, SOUND))).isEmpty();
  }

  @Test
  void unlessBothLeadToOneOtherSite() {
    setSites("west", "west", "east", "east");
    assertThat(slowAfter(20, List.of(NARROW, NARROW, SOUND, SOUND))).containsExactly(0, 1);
  }

  @Test
  void thisSitesOwnUplinkIsHeldAgainstNoOtherSite() {
    setSites("west", "east");
    assertThat(slowAfter(100, List.of(NARROW, NARROW, SOUND, SOUND))).isEmpty();
  }

  @Test
  void norDoesItExcuseAPeerAtThisSite() {
    setSites("west", "east");
    assertThat(slowAfter(20, List.of(NARROW, NARROW, NARROW, SOUND))).containsExactly(2);
  }

  private void setSites(String... sites) {
    for (int i = 0; i < sites.length; i++) {
      peers.get(i).setOtherSite(sites[i]);
    }
  }

  private List<Integer> slowAfter(int ticks, List<IntFunction<Reading>> links) {
    peers.forEach(peer -> peer.setTrusted(true, 0));
    for (int tick = 1; tick <= ticks; tick++) {
      now += FailureDetector.TICK_MILLIS;
      for (int i = 0; i < peers.size(); i++) {
        peers.get(i).sampleRoundTrip(0, now);
        peers.get(i).samplePath(links.get(i).apply(tick), now, FailureDetector.TICK_MILLIS);
      }
      judge.judge(peers, now);
    }
    return peers.stream().filter(PeerHealth::isSlow).map(peers::indexOf).toList();
  }
}
