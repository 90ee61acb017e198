package io.viewq.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.viewq.simulator.scale.ScaleRun.Findings;
import org.junit.jupiter.api.Test;

final class ScaleRunTest {
  @Test
  void aNodeDoesNoMoreInALargerClusterAndAnOutageStaysLocal() {
    Findings small = ScaleRun.of(new Site(10, 10, 10), 1);
    Findings large = ScaleRun.of(new Site(40, 40, 10), 1);

    assertThat(large.traffic().peers().getMax()).isEqualTo(8);
    assertThat(large.traffic().heartbeats().getMax())
        .isCloseTo(small.traffic().heartbeats().getMax(), withinPercentage(2));
    assertThat(large.traffic().messages().getAverage())
        .isCloseTo(small.traffic().messages().getAverage(), withinPercentage(25));
    assertThat(large.node().groupsHit()).isEqualTo(Site.REPLICAS);
    assertThat(large.rack().groupsHit()).isEqualTo(20);
    assertThat(large.rack().failovers()).isEqualTo(4);
  }
}
