package io.viewq.node.host;

import static io.viewq.cluster.TestClusters.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.loop.IoLoop;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeSuspicionsTest {
  private static final NodeId PEER = new NodeId(2);

  @Test
  void aFormerNeighbourThatHangsUpStillGetsRequests() throws InterruptedException {
    try (IoLoop loop = new IoLoop("test", _ -> {})) {
      NodeSuspicions suspicions = new NodeSuspicions(new NodeId(1), loop, _ -> {});
      suspicions.setNeighbours(Set.of(PEER), Set.of(PEER));
      suspicions.linkOpened(PEER);
      suspicions.acquit(PEER);

      suspicions.setNeighbours(Set.of(PEER), Set.of());
      suspicions.accuse(PEER, "its lifeline has closed");
      assertThat(suspicions.hasFailed(PEER)).isFalse();

      suspicions.setNeighbours(Set.of(PEER), Set.of(PEER));
      assertThat(suspicions.hasFailed(PEER)).as("when it is needed again").isFalse();

      loop.start();
      await("it to have failed, since it stays silent", () -> suspicions.hasFailed(PEER));
    }
  }

  @Test
  void aNeighbourThatHangsUpJustAfterItIsNeededAgainStillGetsRequests() {
    try (IoLoop loop = new IoLoop("unstarted", _ -> {})) {
      NodeSuspicions suspicions = new NodeSuspicions(new NodeId(1), loop, _ -> {});
      suspicions.setNeighbours(Set.of(PEER), Set.of());
      suspicions.linkOpened(PEER);
      suspicions.acquit(PEER);

      suspicions.setNeighbours(Set.of(PEER), Set.of(PEER));
      suspicions.accuse(PEER, "its lifeline has closed");
      assertThat(suspicions.hasFailed(PEER)).isFalse();

      suspicions.acquit(PEER);
      suspicions.accuse(PEER, "its lifeline has closed");
      assertThat(suspicions.hasFailed(PEER)).as("once they have met again").isTrue();
    }
  }
}
