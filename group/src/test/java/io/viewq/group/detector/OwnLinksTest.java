package io.viewq.group.detector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class OwnLinksTest {
  private static final int TICK = FailureDetector.TICK_MILLIS;

  private final OwnLinks links = new OwnLinks(5);
  private final List<PeerHealth> peers = Stream.generate(PeerHealth::new).limit(4).toList();
  private long now;
  private long bytes;

  @Test
  void aNodeRecoversThoughAllItsPeersHaveBeenFoundSlowToo() {
    run(100, 100, 0);
    run(2_000, 100, 1_000);
    assertThat(links.areSlow()).isTrue();

    run(11_000, 1 << 20, 0);
    assertThat(links.areSlow()).isFalse();
  }

  @Test
  void lateLinksToOneOtherSiteAreThatSitesFault() {
    peers.forEach(peer -> peer.setOtherSite("far"));
    run(100, 100, 0);
    run(2_000, 100, 1_000);
    assertThat(links.areSlow()).isFalse();

    peers.getFirst().setOtherSite("farther");
    run(2_000, 100, 1_000);
    assertThat(links.areSlow()).isTrue();
  }

  /** Each peer says that it has passed a trial, and has slow links since. */
  private void run(long millis, int bytesPerTick, long lateMillis) {
    for (long end = now + millis; now < end; now += TICK) {
      bytes += bytesPerTick;
      for (PeerHealth peer : peers) {
        peer.setReport(new LinkReport(bytes, 0, false, (short) 0, 0, 1 << 20, true));
        peer.sampleData(now, bytes, now - lateMillis, now);
      }
      links.judge(peers, /* isStuck= */ false, now, TICK);
    }
  }
}
