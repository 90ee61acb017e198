package io.viewq.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.cluster.config.Address;
import io.viewq.cluster.topology.Member;
import io.viewq.group.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RemovalNoticesTest {
  private static final NodeId PEER = new NodeId(2);

  private final RemovalNotices notices = new RemovalNotices();
  private final List<NodeId> told = new ArrayList<>();

  RemovalNoticesTest() {
    notices.onRemoval(told::add);
  }

  @Test
  void theSecondNoticeStopsANodeThatThinksItselfActive() {
    notices.heard(PEER, self(Member.State.ACTIVE), 0);
    assertThat(told).isEmpty();

    notices.heard(PEER, self(Member.State.ACTIVE), 0);
    notices.heard(PEER, self(Member.State.ACTIVE), 0);

    assertThat(told).containsExactly(PEER);
  }

  @Test
  void damagedHellosDoNotAddUpOverTheDays() {
    notices.heard(PEER, self(Member.State.ACTIVE), 0);
    notices.heard(PEER, self(Member.State.ACTIVE), 86_400_000);

    assertThat(told).isEmpty();
  }

  @Test
  void aLeavingNodeStopsOnlyIfItsLastMapDoesNotCome() {
    notices.heard(PEER, self(Member.State.LEAVING), 0);
    notices.heard(PEER, self(Member.State.LEAVING), 1_000);
    notices.heard(PEER, Optional.empty(), 5_000);
    assertThat(told).isEmpty();

    notices.heard(PEER, self(Member.State.LEAVING), 5_000);

    assertThat(told).containsExactly(PEER);
  }

  private static Optional<Member> self(Member.State state) {
    return Optional.of(new Member(new NodeId(1), Address.parse("127.0.0.1:7400"), "", "", state));
  }
}
