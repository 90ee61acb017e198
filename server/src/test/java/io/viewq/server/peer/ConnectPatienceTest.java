package io.viewq.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import org.junit.jupiter.api.Test;

class ConnectPatienceTest {
  private static final NodeId FAR = new NodeId(1);
  private static final NodeId NEAR = new NodeId(2);

  private final ConnectPatience patience = new ConnectPatience();

  @Test
  void aHostThatAnsweredLateIsWaitedForAtTheNextDial() {
    patience.connected(FAR, 560);

    assertThat(patience.takeMillisFor(NEAR)).isEqualTo(500);
    assertThat(patience.takeMillisFor(FAR)).isEqualTo(1_120);
    assertThat(patience.takeMillisFor(FAR)).isEqualTo(500);
  }

  @Test
  void notIfItHasAnsweredAtOnceSince() {
    patience.connected(NEAR, 1_001);
    patience.connected(NEAR, 1);

    assertThat(patience.takeMillisFor(NEAR)).isEqualTo(500);
  }
}
