package io.viewq.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.state.Device;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WallClockTest extends GroupScenario {
  @Test
  void theFirstTaskHasItsTimeThoughTheSequencerHasSentNothing() {
    int entries = group.logSize();
    group.pass(5_000);

    assertThat(enqueuedAt("x")).isEqualTo(group.wallMillis());
    assertThat(group.logSize()).isEqualTo(entries + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_600_000, -3_600_000})
  void aStepOfTheWallClockTakesOneMessageAndChangesNoEarlierTime(long stepMillis) {
    long before = enqueuedAt("x");
    int entries = group.logSize();
    group.wallOriginMillis += stepMillis;
    group.pass(5_000);

    assertThat(group.logSize()).isEqualTo(entries + 1);
    assertThat(enqueuedAt("y")).isEqualTo(before + stepMillis + 5_000);
    assertThat(enqueuedAt("x")).isEqualTo(before);
  }

  @Test
  void timesCountADowntimeAtOnce() {
    long before = enqueuedAt("x");
    a.sending = false;
    group.resume(Long.MAX_VALUE, 600_000);

    assertThat(enqueuedAt("y")).isEqualTo(before + 600_000);
  }

  private long enqueuedAt(String id) {
    b.send(manager.enqueue(id));
    return c.send(Device.getTask(id)).result().getTask().getEnqueuedAtMs();
  }
}
