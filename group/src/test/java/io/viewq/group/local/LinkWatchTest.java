package io.viewq.group.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.AwakeClock;
import io.viewq.group.Clock;
import io.viewq.group.Epoch;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.group.message.Flow;
import io.viewq.group.message.Message;
import io.viewq.group.message.Transport;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every link is behind, and none carries much by itself. */
final class LinkWatchTest {
  private static final NodeId SEQUENCER = new NodeId(1);
  private static final Lineup LINEUP =
      Lineup.founding(List.of(SEQUENCER, new NodeId(2), new NodeId(3)));

  private long nowMillis;

  /** As the sequencer sees it. */
  enum Direction {
    IN,
    OUT
  }

  @ParameterizedTest
  @CsvSource({"IN, IN, false", "OUT, OUT, false", "IN, OUT, true", "OUT, IN, true"})
  void allThatASequencerCarriesExcusesItInThatDirection(
      Direction late, Direction busy, boolean isBlamed) {
    assertThat(LINEUP.replicas())
        .allMatch(node -> complains(node, new Links(node, late, SEQUENCER, busy)) == isBlamed);
  }

  @ParameterizedTest
  @CsvSource({"IN, IN", "OUT, OUT", "IN, OUT", "OUT, IN"})
  void whatAFollowerCarriesDoesNot(Direction late, Direction busy) {
    assertThat(LINEUP.replicas())
        .allMatch(node -> complains(node, new Links(node, late, new NodeId(2), busy)));
  }

  private boolean complains(NodeId self, Transport links) {
    AwakeClock awake = new AwakeClock(Clock.following(() -> nowMillis));
    Suspicions suspicions = new Suspicions(self, awake);
    LINEUP.replicas().forEach(suspicions::trust);
    LinkWatch watch = new LinkWatch(self, links, awake, suspicions);
    watch.watch(SEQUENCER, Epoch.NONE);
    for (int passed = 0; passed < 6_000; passed += 10) {
      nowMillis += 10;
      awake.tick();
      watch.tick(LINEUP);
    }
    return watch.complaint() != null;
  }

  private record Links(NodeId self, Direction late, NodeId busyNode, Direction busy)
      implements Transport {
    @Override
    public void send(NodeId to, Message message) {}

    @Override
    public boolean hasRoom(NodeId to) {
      return true;
    }

    @Override
    public Flow flowTo(NodeId peer) {
      return Flow.BEHIND;
    }

    @Override
    public boolean isLateFrom(NodeId peer) {
      return late == (self.equals(SEQUENCER) ? Direction.IN : Direction.OUT);
    }

    @Override
    public boolean sendsMuch(NodeId node) {
      return node.equals(busyNode) && busy == Direction.OUT;
    }

    @Override
    public boolean receivesMuch(NodeId node) {
      return node.equals(busyNode) && busy == Direction.IN;
    }
  }
}
