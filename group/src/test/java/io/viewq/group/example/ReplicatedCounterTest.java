package io.viewq.group.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.group.Invariant;
import org.junit.jupiter.api.Test;

final class ReplicatedCounterTest {
  @Test
  void membersSeeAdditionsAndViewsInOneOrder() {
    CounterHost host = new CounterHost();
    ReplicatedCounter first = host.start(1);
    ReplicatedCounter second = host.start(2);
    ReplicatedCounter third = host.start(3);

    // Any member multicasts.
    first.add(1);
    second.add(10);
    host.run(1_000);
    assertThat(third.value()).isEqualTo(11);

    // The sequencer dies. A message sent meanwhile is delayed by the flush, not lost.
    host.crash(1);
    third.add(100);
    host.run(1_000);
    assertThat(second.value()).isEqualTo(111);

    // It comes back with an empty disk, copies the state, and is admitted by a view.
    ReplicatedCounter reborn = host.start(1);
    host.run(1_000);
    reborn.add(1_000);
    host.run(1_000);

    assertThat(reborn.value()).isEqualTo(1_111).isEqualTo(second.value()).isEqualTo(third.value());
    assertThat(second.history())
        .isEqualTo(third.history())
        .endsWith("[n1, n2, n3] under n2 at 11", "[n1, n2, n3] under n2 at 111");
    assertThat(reborn.history()).containsExactly("[n1, n2, n3] under n2 at 111");
  }

  @Test
  void memberThatComputesAnotherResultStops() {
    CounterHost host = new CounterHost();
    ReplicatedCounter first = host.start(1);
    host.start(2);
    ReplicatedCounter third = host.start(3);
    host.run(1_000);

    third.corrupt();
    first.add(1);

    assertThatThrownBy(() -> host.run(100))
        .isInstanceOf(Invariant.Violation.class)
        .hasMessageContaining("the results of n3 differ from those of [n1, n2]");
    host.crash(3);
    first.add(1);
    host.run(10_000);
    assertThat(first.value()).isEqualTo(2);
  }
}
