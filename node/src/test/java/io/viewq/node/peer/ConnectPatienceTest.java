package io.viewq.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class ConnectPatienceTest {
  private static final InetSocketAddress FAR =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 7402);
  private static final InetSocketAddress NEAR =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 7412);

  private final ConnectPatience patience = new ConnectPatience();

  @Test
  void aHostThatAnsweredLateIsWaitedForAtTheNextDial() {
    patience.connected(FAR, 560);

    assertThat(patience.takeMillisFor(NEAR)).isEqualTo(500);
    assertThat(patience.takeMillisFor(FAR)).isEqualTo(1_120);
    assertThat(patience.takeMillisFor(FAR)).isEqualTo(500);
  }

  @Test
  void anotherAddressOfItsNameNeitherUsesThatUpNorReplacesIt() {
    InetSocketAddress other =
        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.3"), FAR.getPort());
    patience.connected(FAR, 560);

    assertThat(patience.takeMillisFor(other)).isEqualTo(500);
    patience.connected(other, 600);
    assertThat(patience.takeMillisFor(FAR)).isEqualTo(1_120);
  }

  @Test
  void notIfItHasAnsweredAtOnceSince() {
    patience.connected(NEAR, 1_001);
    patience.connected(NEAR, 1);

    assertThat(patience.takeMillisFor(NEAR)).isEqualTo(500);
  }
}
