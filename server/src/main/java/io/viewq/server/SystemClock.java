package io.viewq.server;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.viewq.group.Clock;
import io.viewq.storage.identity.MappedWitness;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The machine's clocks. */
public final class SystemClock implements Clock {
  private static final Path UPTIME = Path.of("/proc/uptime");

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
    try {
      String seconds = Files.readString(UPTIME).split(" ", 2)[0];
      long millis = new BigDecimal(seconds).movePointRight(3).longValue();
      return Optional.of(new Uptime(MappedWitness.presentBoot().getMostSignificantBits(), millis));
    } catch (IOException _) {
      return Optional.empty(); // A service may be kept from reading it, or be out of files.
    }
  }
}
