package io.viewq.client.io;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.DAYS;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Method;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the time for which the device has slept, which the monotonic clock leaves out.
 *
 * <p>It reads the time since the boot, which passes in a sleep and cannot be set. Where Java cannot
 * read that, it counts a year whenever the wall clock parts from the monotonic one. The device may
 * have slept then, and the amount says nothing, since the wall clock may also have been set.
 */
public final class SleepClock {
  public static final SleepClock DEVICE =
      new SleepClock(
          EventLoop::now,
          System::currentTimeMillis,
          findUptime("android.os.SystemClock", "/proc/uptime"));

  static final long UNKNOWN_SLEEP_MILLIS = DAYS.toMillis(365);

  /** Above a wall clock's tick, and what it drifts between two readings. */
  private static final long LEAST_PARTING_MILLIS = 250;

  /** The unit of Linux's uptime. */
  private static final long TICK_MILLIS = 10;

  private final LongSupplier awakeMillis;
  private final Callable<Long> referenceMillis;
  private final boolean hasUptime;
  private @Nullable Long lead;
  private volatile long slept;
  private volatile long readAt;

  SleepClock(
      LongSupplier awakeMillis, LongSupplier wallMillis, @Nullable Callable<Long> uptimeMillis) {
    this.awakeMillis = awakeMillis;
    this.hasUptime = uptimeMillis != null;
    this.referenceMillis = uptimeMillis != null ? uptimeMillis : wallMillis::getAsLong;
    sleptMillis();
  }

  /** Returns a time that never falls. */
  public synchronized long sleptMillis() {
    long newLead;
    try {
      newLead = readLead();
    } catch (Exception unreadable) {
      slept = slept + UNKNOWN_SLEEP_MILLIS;
      return slept;
    }
    long oldLead = lead == null ? newLead : lead;
    if (hasUptime) {
      lead = Math.max(oldLead, newLead); // Or its jitter would add up.
      slept = slept + lead - oldLead;
    } else {
      lead = newLead;
      boolean hasParted = Math.abs(newLead - oldLead) >= LEAST_PARTING_MILLIS;
      slept = slept + (hasParted ? UNKNOWN_SLEEP_MILLIS : 0);
    }
    return slept;
  }

  /** Like {@link #sleptMillis}, but up to 10 ms old, so that each request can afford it. */
  public long recentSleptMillis() {
    return awakeMillis.getAsLong() - readAt < TICK_MILLIS ? slept : sleptMillis();
  }

  /** Returns the reference's lead over the monotonic clock, read with no stall in between. */
  private long readLead() throws Exception {
    while (true) {
      long before = awakeMillis.getAsLong();
      long reference = referenceMillis.call();
      long after = awakeMillis.getAsLong();
      // A stall only lowers the lead, and of an uptime's leads only the highest counts.
      if (hasUptime || after - before < LEAST_PARTING_MILLIS / 4) {
        readAt = after;
        return reference - after;
      }
    }
  }

  /** Tries what Android and Linux offer, whatever the platform calls itself. */
  static @Nullable Callable<Long> findUptime(String androidClass, String linuxFile) {
    try {
      Method elapsed = Class.forName(androidClass).getMethod("elapsedRealtime");
      // The stubs against which apps are unit-tested throw, or return 0.
      if ((Long) elapsed.invoke(null) > 0) {
        return () -> (Long) elapsed.invoke(null);
      }
    } catch (ReflectiveOperationException | LinkageError notAndroid) {
      // Linux's file is next, which Android hides from apps.
    }
    try {
      // It stays open, so that a process that runs out of descriptors can still read it. Unlike a
      // channel, it can be read by a thread that has been interrupted.
      RandomAccessFile file = new RandomAccessFile(linuxFile, "r");
      uptimeMillisIn(file);
      return () -> uptimeMillisIn(file);
    } catch (IOException | NumberFormatException notLinux) {
      return null;
    }
  }

  private static long uptimeMillisIn(RandomAccessFile file) throws IOException {
    byte[] text = new byte[32];
    file.seek(0);
    String line = new String(text, 0, Math.max(0, file.read(text)), US_ASCII);
    return Math.round(1000 * Double.parseDouble(line.split(" ", 2)[0]));
  }
}
