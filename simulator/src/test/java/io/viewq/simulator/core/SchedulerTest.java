package io.viewq.simulator.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SchedulerTest {
  private final Scheduler scheduler = new Scheduler();
  private final List<String> ran = new ArrayList<>();

  @Test
  void runsEventsByTimeAndThenInTheOrderAdded() {
    scheduler.afterMillis(2, () -> ran.add("late"));
    scheduler.afterMillis(1, () -> ran.add("first"));
    scheduler.afterMillis(1, () -> ran.add("second"));
    scheduler.afterMillis(9, () -> ran.add("beyond the limit"));

    scheduler.runFor(5);

    assertThat(ran).containsExactly("first", "second", "late");
    assertThat(scheduler.nowMillis()).isEqualTo(5);
  }

  @Test
  void stopsAsSoonAsTheConditionHolds() {
    scheduler.afterMillis(3, () -> ran.add("wanted"));
    scheduler.afterMillis(3, () -> ran.add("next"));

    assertThat(scheduler.runUntil(() -> !ran.isEmpty(), 10)).isTrue();
    assertThat(ran).containsExactly("wanted");
    assertThat(scheduler.runUntil(() -> ran.size() > 2, 10)).isFalse();
  }
}
