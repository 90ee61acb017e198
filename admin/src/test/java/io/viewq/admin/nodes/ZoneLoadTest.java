package io.viewq.admin.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ZoneLoadTest {
  @Test
  void onlyABusyZoneThatSharesItsGroupWithOthersAtWorkShouldMove() {
    List<ZoneLoad> loads =
        List.of(
            new ZoneLoad("alone", 0, 9_000),
            new ZoneLoad("trickle", 0, 5),
            new ZoneLoad("calm", 1, 900),
            new ZoneLoad("calmer", 1, 800),
            new ZoneLoad("small", 2, 60),
            new ZoneLoad("busy", 2, 1_200),
            new ZoneLoad("smaller", 2, 50));

    assertThat(ZoneLoad.crowdedAmong(loads))
        .containsExactly(new ZoneLoad.Crowded("busy", 2, 1_200, 110));
  }
}
