package io.viewq.simulator.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Epoch;
import io.viewq.group.NodeId;
import io.viewq.group.message.Message;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.core.Trace;
import io.viewq.simulator.core.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Nothing grants the directory its eras, but it keeps the rule that each has one history. */
final class DirectoryErasTest {
  private static final long ERA_OF_THE_RECOVERY = 1_900_000_000;

  @Test
  void itsRealDisksDoNotServeInTheEraOfARecoveryThatMayYetBeginIt() {
    DirectoryStory story =
        new DirectoryStory(
            new World(1, Trace.Printing.NONE), 3, List.of("", DirectoryStory.FIRST_SITE), 3);
    int directory = story.operator.map().directory();
    List<NodeId> seats = story.operator.map().directoryReplicas();
    Set<Long> erasServed = new HashSet<>();
    story.machines.runFor(2_000);
    Message wedge = new Message.Wedge(Epoch.firstOf(ERA_OF_THE_RECOVERY, 1), 1);

    for (NodeId seat : seats.subList(1, 3)) {
      story.machines.network().deliver(new Packet(seats.getFirst(), seat, directory, wedge));
    }
    story.machines.runFor(100);
    story
        .machines
        .network()
        .intercept(
            packet -> {
              if (packet.group() == directory
                  && packet.message() instanceof Message.Append append) {
                erasServed.add(append.epoch().era());
              }
              return false;
            });
    story.machines.runFor(10_000);

    assertThat(erasServed).contains(ERA_OF_THE_RECOVERY + 1).doesNotContain(ERA_OF_THE_RECOVERY);
    assertThat(story.operator.move("dock", "")).isTrue();
    assertThat(story.operator.awaitSettled(60_000)).isTrue();
    story.finish();
  }
}
