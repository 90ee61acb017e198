package io.viewq.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StolenTimeTest {
  private Path report;
  private StolenTime watch;
  private long nowMillis;
  private long busyTicks = 1_000;
  private long stolenTicks = 9_000;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    report = directory.resolve("stat");
    write();
    watch = new StolenTime(report, () -> nowMillis);
  }

  @Test
  void aQuarterOfTheWantedTimeIsHighForTenSeconds() throws IOException {
    assertThat(isHighAfter(250, 31, 10)).isFalse();
    assertThat(isHighAfter(250, 30, 10)).isTrue();
    assertThat(isHighAfter(9_750, 1_000, 0)).isTrue();
    assertThat(isHighAfter(250, 30, 0)).isFalse();
  }

  @Test
  void muchOfVeryLittleIsNot() throws IOException {
    assertThat(isHighAfter(250, 1, 4)).isFalse();
  }

  @Test
  void aReportThatIsMaskedOrMissingShowsNoLoss() throws IOException {
    Files.writeString(report, "");
    nowMillis += 250;
    assertThat(watch.isHigh()).isFalse();

    Files.delete(report);
    nowMillis += 250;
    assertThat(watch.isHigh()).isFalse();
  }

  private boolean isHighAfter(long millis, long busy, long stolen) throws IOException {
    nowMillis += millis;
    busyTicks += busy;
    stolenTicks += stolen;
    write();
    return watch.isHigh();
  }

  private void write() throws IOException {
    String all = "cpu  %s 0 7 %s 5 0 3 %s 0 0".formatted(busyTicks, nowMillis, stolenTicks);
    Files.writeString(report, all + "\ncpu0 1 1 1 1 1 1 1 1 0 0\n");
  }
}
