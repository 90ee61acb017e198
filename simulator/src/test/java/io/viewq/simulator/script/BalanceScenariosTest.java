package io.viewq.simulator.script;

import static io.viewq.simulator.script.Scenario.A;
import static io.viewq.simulator.script.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.View;
import io.viewq.simulator.clients.Workload;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import io.viewq.storage.log.LogLimits;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A, B and C have six groups. Only the two that A sequences have devices. */
final class BalanceScenariosTest {
  private final Scenario story =
      Scenario.founded(
          new Setup(3, 6, Tuning.DEFAULT, LogLimits.TINY, 600_000, 1 << 20, 1_000, 200, 500)
              .with(Sites.ONLY_SHARED));
  private final Workload devices = new Workload(story.clients(), 8, 400_000);
  private final List<Integer> busy = List.of(0, 1);

  @BeforeEach
  void loadOneNode() {
    assertThat(sequencers()).containsExactly(A, A);
    devices.start(busy.stream().map(story.cluster().setup().zones()::get).toList());
  }

  @Test
  void oneOfThemGetsAnotherSequencerAndKeepsIt() {
    story.runUntil("they have two sequencers", () -> Set.copyOf(sequencers()).size() == 2);
    List<NodeId> spread = sequencers();

    story.runFor(Duration.ofSeconds(40));
    devices.stop();
    story.finish();

    assertThat(sequencers()).isEqualTo(spread);
    assertThat(story.views()).filteredOn(view -> view.cause() == View.Cause.HANDOVER).hasSize(1);
  }

  @Test
  void nothingIsDecidedWhileANodeIsDown() {
    story.runFor(Duration.ofSeconds(1));
    long version = story.sites().map().version();

    story.crash(C);
    story.runFor(Duration.ofSeconds(20));

    assertThat(story.sites().map().version()).isEqualTo(version);
  }

  private List<NodeId> sequencers() {
    return busy.stream()
        .flatMap(group -> story.cluster().sequencer(group).stream())
        .map(it -> it.id())
        .toList();
  }
}
