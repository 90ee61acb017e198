package io.viewq.client.io;

import static io.viewq.client.io.SleepClock.UNKNOWN_SLEEP_MILLIS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SleepClockTest {
  private static final long HOUR = 3_600_000;

  private long awake;
  private long wall = 100 * HOUR;
  private long uptime = HOUR;

  /** Stands in for Android's class. */
  public static final class SystemClock {
    public static long elapsedRealtime() {
      return 42;
    }

    private SystemClock() {}
  }

  @ParameterizedTest
  @ValueSource(longs = {-5 * HOUR, -2 * HOUR, 0, 5 * HOUR})
  void aSleepCountsExactlyHoweverTheWallClockIsSet(long step) {
    SleepClock clock = withUptime();

    sleep(2 * HOUR);
    wall += step;
    assertThat(clock.sleptMillis()).isEqualTo(2 * HOUR);

    wall += step;
    assertThat(clock.sleptMillis()).isEqualTo(2 * HOUR);
  }

  @Test
  void theUptimesTicksDoNotAddUp() {
    SleepClock clock = new SleepClock(() -> awake, () -> wall, () -> uptime / 10 * 10);

    for (int reading = 0; reading < 1_000; reading++) {
      work(7);
      assertThat(clock.sleptMillis()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-5 * HOUR, -2 * HOUR + 1_000, 0, 5 * HOUR})
  void withoutAnUptimeASleepOutlastsAnyLease(long step) {
    SleepClock clock = new SleepClock(() -> awake, () -> wall, null);

    sleep(2 * HOUR);
    wall += step;

    assertThat(clock.sleptMillis()).isEqualTo(UNKNOWN_SLEEP_MILLIS);
    assertThat(clock.sleptMillis()).isEqualTo(UNKNOWN_SLEEP_MILLIS);
  }

  @Test
  void butNeitherDriftNorAStallLooksLikeOne() {
    int[] readings = {0};
    SleepClock clock =
        new SleepClock(
            () -> awake,
            () -> {
              long read = wall++;
              work(readings[0]++ % 3 == 0 ? 5_000 : 0);
              return read;
            },
            null);

    for (int reading = 0; reading < 1_000; reading++) {
      assertThat(clock.sleptMillis()).isZero();
    }
  }

  @Test
  void anUptimeThatFailsCountsAsASleep() {
    Callable<Long> failing =
        () -> {
          if (awake > 0) {
            throw new IOException();
          }
          return uptime;
        };
    SleepClock clock = new SleepClock(() -> awake, () -> wall, failing);

    work(1);

    assertThat(clock.sleptMillis()).isEqualTo(UNKNOWN_SLEEP_MILLIS);
  }

  @Test
  void aRecentReadingIsAtMostOneTickOld() {
    SleepClock clock = withUptime();

    sleep(HOUR);
    work(10);

    assertThat(clock.recentSleptMillis()).isEqualTo(HOUR);
  }

  @Test
  void itFindsTheUptimeOfAndroidOrLinux(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("uptime");
    assertThat(SleepClock.findUptime("absent", file.toString())).isNull();
    assertThat(uptimeOf(SystemClock.class.getName(), file).call()).isEqualTo(42);

    Files.writeString(file, "12.34 99.00\n");
    Callable<Long> linux = uptimeOf("absent", file);
    assertThat(linux.call()).isEqualTo(12_340);
    Files.writeString(file, "56.78 99.00\n");
    assertThat(linux.call()).isEqualTo(56_780);
  }

  @Test
  void linuxsOpenFileKeepsUpWithTheTime() throws Exception {
    Callable<Long> linux = uptimeOf("absent", Path.of("/proc/uptime"));
    long before = linux.call();

    Thread.sleep(100);

    assertThat(linux.call()).isGreaterThanOrEqualTo(before + 90);
  }

  private static Callable<Long> uptimeOf(String androidClass, Path file) {
    return requireNonNull(SleepClock.findUptime(androidClass, file.toString()));
  }

  private SleepClock withUptime() {
    return new SleepClock(() -> awake, () -> wall, () -> uptime);
  }

  private void work(long millis) {
    awake += millis;
    sleep(millis);
  }

  private void sleep(long millis) {
    wall += millis;
    uptime += millis;
  }
}
