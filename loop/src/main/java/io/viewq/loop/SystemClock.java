package io.viewq.loop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.viewq.group.Clock;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The machine's clocks. */
public final class SystemClock implements Clock {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path UPTIME = Path.of("/proc/uptime");
  private static final Path CLOCK_OFFSETS = Path.of("/proc/self/timens_offsets");

  /** Each group asks as its epoch begins, and a reading takes three files. */
  private static final long REUSE_MILLIS = 5;

  private record Reading(long monotonicMillis, long wallMillis, Optional<Uptime> uptime) {}

  private volatile @Nullable Reading last;

  @Override
  public long monotonicMillis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Optional<Uptime> uptime() {
    long nowMillis = monotonicMillis();
    long wallMillis = wallMillis();
    Reading known = last;
    // Only the wall clock shows that the machine has been suspended, which counts as uptime.
    if (known != null
        && nowMillis - known.monotonicMillis <= REUSE_MILLIS
        && Math.abs(wallMillis - known.wallMillis) <= REUSE_MILLIS) {
      long sinceMillis = nowMillis - known.monotonicMillis;
      return known.uptime.map(up -> new Uptime(up.boot(), up.millis() + sinceMillis));
    }
    Optional<Uptime> uptime = readUptime(nowMillis);
    last = new Reading(monotonicMillis(), wallMillis, uptime);
    return uptime;
  }

  private static Optional<Uptime> readUptime(long monotonicMillis) {
    try {
      String offsets = Files.exists(CLOCK_OFFSETS) ? Files.readString(CLOCK_OFFSETS) : "";
      return uptimeOf(
          UUID.fromString(Files.readAllLines(BOOT_ID).getFirst()),
          offsets,
          Files.readString(UPTIME),
          monotonicMillis);
    } catch (IOException _) {
      return Optional.empty(); // A service may be kept from reading it, or be out of files.
    }
  }

  /**
   * A container can share its host's boot id and not its uptime. With other offsets it counts as
   * another boot, and an uptime below the monotonic clock is the container's own.
   */
  static Optional<Uptime> uptimeOf(UUID boot, String offsets, String text, long monotonicMillis) {
    if (text.isEmpty()) {
      return Optional.empty(); // A container may mask the file.
    }
    long millis = new BigDecimal(text.split(" ", 2)[0]).movePointRight(3).longValue();
    return millis + Uptime.STEP_MILLIS < monotonicMillis
        ? Optional.empty()
        : Optional.of(new Uptime(boot.getMostSignificantBits() ^ offsets.hashCode(), millis));
  }
}
