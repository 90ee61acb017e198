package io.viewq.simulator.cluster;

import io.viewq.group.Clock;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.Scheduler;
import java.util.Optional;

/** A machine's clocks. Each boot gives the monotonic one a new origin. */
final class NodeClock implements Clock {
  private static final long WALL_ORIGIN_MILLIS = 1_800_000_000_000L;

  private final Scheduler scheduler;
  private final Dice dice;
  private long monotonicOffsetMicros;
  private long wallOffsetMillis;
  private long boots;

  NodeClock(Scheduler scheduler, Dice dice) {
    this.scheduler = scheduler;
    this.dice = dice;
    wallOffsetMillis = WALL_ORIGIN_MILLIS + dice.between(-5_000, 5_000);
    reboot();
  }

  void reboot() {
    boots++;
    monotonicOffsetMicros = dice.spread(1_000, Integer.MAX_VALUE) - scheduler.nowMicros();
  }

  long boots() {
    return boots;
  }

  void jumpWall(long millis) {
    wallOffsetMillis += millis;
  }

  @Override
  public long monotonicMillis() {
    return (scheduler.nowMicros() + monotonicOffsetMicros) / Scheduler.MICROS_PER_MILLI;
  }

  @Override
  public long wallMillis() {
    return scheduler.nowMillis() + wallOffsetMillis;
  }

  @Override
  public Optional<Uptime> uptime() {
    return Optional.of(new Uptime(boots, monotonicMillis()));
  }
}
