package io.viewq.simulator.clients;

import io.viewq.simulator.core.Dice;
import java.util.List;

/** A seed's devices, and their pace. */
public final class Workload {
  private static final int IDLE_MICROS = 5_000_000;

  final Clients clients;
  final double rebootRate;
  private final Dice dice;
  private final int devices;
  private final int longestThinkMicros;
  private final double idleRate;
  private boolean stopped;

  public Workload(Clients clients) {
    this.clients = clients;
    dice = clients.world.newDice();
    devices = dice.between(1, 6);
    longestThinkMicros = devices * dice.spread(60_000, 600_000);
    idleRate = dice.rate(0.05);
    rebootRate = dice.rate(0.1);
  }

  public void start() {
    List<String> zones = clients.cluster.setup().zones();
    List<Commands> commands = zones.stream().map(_ -> new Commands(dice.fork())).toList();
    for (int i = 0; i < devices; i++) {
      int zone = i % zones.size();
      new Device(this, zones.get(zone), "device" + i, commands.get(zone)).act();
    }
  }

  /** Lets the operations under way finish, and begins no more. */
  public void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  int thinkMicros() {
    return dice.chance(idleRate)
        ? dice.between(0, IDLE_MICROS)
        : dice.spread(1_000, longestThinkMicros);
  }
}
