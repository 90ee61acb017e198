package io.viewq.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.group.Clock.Uptime;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class SystemClockTest {
  private static final UUID BOOT = new UUID(1, 2);

  @Test
  void anUptimeThatIsAContainersOwnIsNotUsed() {
    assertThat(SystemClock.uptimeOf(BOOT, "", "3.25 9.00\n", 3_259).map(Uptime::millis))
        .contains(3_250L);
    assertThat(SystemClock.uptimeOf(BOOT, "", "3.25 9.00\n", 86_400_000)).isEmpty();
  }

  @Test
  void clocksWithOtherOffsetsAreThoseOfAnotherBoot() {
    assertThat(bootWith("boottime 172800 0")).isNotEqualTo(bootWith("boottime 0 0"));
  }

  @Test
  void aMaskedFileGivesNoUptime() {
    assertThat(SystemClock.uptimeOf(BOOT, "", "", 0)).isEmpty();
  }

  private static long bootWith(String offsets) {
    return SystemClock.uptimeOf(BOOT, offsets, "3.25 9.00\n", 0).orElseThrow().boot();
  }
}
