package io.viewq.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.Protection;
import io.viewq.cluster.security.RevocationText;
import io.viewq.protocol.wire.Bearer;
import io.viewq.state.access.Revocation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RevocationsOfNamesTest {
  private static final long NOW = 1_800_000_000;
  private static final String ID = "0123456789abcdef";
  private static final Topology FIRST =
      Topology.of(
          new ClusterConfig(
              1,
              List.of(Address.parse("127.0.0.1:7400")),
              1,
              1,
              Duration.ofMinutes(10),
              Duration.ofHours(24),
              Protection.SECURE));

  @Test
  void theDirectoryDeniesAProposalOfAnEarlierTokenOfThatName() {
    Topology map = FIRST.withRevoked(List.of(entryOf(5)));

    assertThat(proposalBy(5, NOW, 3).isDeniedBy(map)).isTrue();
    assertThat(proposalBy(5, 0, 3).isDeniedBy(map)).isTrue();
    assertThat(proposalBy(5, NOW + 1, 3).isDeniedBy(map)).isFalse();
    assertThat(proposalBy(6, NOW, 3).isDeniedBy(map)).isFalse();
  }

  @Test
  void atLevelTwoAProposalNamesItsTokenAsTheEarlierReleaseDoes() {
    assertThat(proposalBy(5, NOW, 2).token()).isEqualTo(ID);
  }

  @Test
  void noBlanketRevocationTakesItsPlace() {
    List<String> blankets =
        List.of(
            RevocationText.of(Revocation.ofExpiredBy(0xFFFF_FFFFL)),
            RevocationText.of(Revocation.ofKey(Revocation.ofName(5, NOW).key() | 1)));

    assertThat(Revocations.adding(FIRST.withRevoked(List.of(entryOf(5))), blankets))
        .contains(entryOf(5));
  }

  @Test
  void whenNoMoreNamesFitAnIdStillDoes() {
    Topology full =
        FIRST.withRevoked(
            LongStream.rangeClosed(1, Revocations.MAX_OF_NAMES)
                .mapToObj(RevocationsOfNamesTest::entryOf)
                .toList());

    assertThatThrownBy(() -> Revocations.adding(full, List.of(entryOf(-1))))
        .hasMessageContaining("by their ids");
    assertThat(Revocations.adding(full, List.of(ID))).contains(ID);
  }

  private static String entryOf(long name) {
    return RevocationText.of(Revocation.ofName(name, NOW));
  }

  private static Proposal proposalBy(long name, long issuedSecond, int level) {
    Bearer bearer = Bearer.newBuilder().setName(name).setIssuedSecond(issuedSecond).build();
    return Proposal.of(new MapChange.Rebalance()).by(ID, bearer, level);
  }
}
