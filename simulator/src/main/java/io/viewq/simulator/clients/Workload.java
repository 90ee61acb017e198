package io.viewq.simulator.clients;

import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.EditedRegistry;
import io.viewq.simulator.core.Dice;
import io.viewq.state.tasks.LogVersion;
import java.util.ArrayList;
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
  private final List<Feeder> feeders = new ArrayList<>();
  private final boolean readsEvents;
  private boolean wantsAisles;
  private boolean stopped;

  public Workload(Clients clients) {
    this.clients = clients;
    dice = clients.world.newDice();
    devices = dice.between(1, 6);
    longestThinkMicros = devices * dice.spread(60_000, 600_000);
    idleRate = dice.rate(0.05);
    rebootRate = dice.rate(0.1);
    readsEvents = true;
  }

  /** Has that many devices, which think for up to so long, and never idle or reboot. */
  public Workload(Clients clients, int devices, int longestThinkMicros) {
    this.clients = clients;
    this.devices = devices;
    this.longestThinkMicros = longestThinkMicros;
    dice = clients.world.newDice();
    idleRate = 0;
    rebootRate = 0;
    readsEvents = false;
  }

  /**
   * Has its devices use several locks and capacities, and adds a {@link Webhook}, once the
   * cluster's level allows that.
   */
  public void addAisles() {
    wantsAisles = true;
  }

  boolean hasAisles() {
    if (!wantsAisles) {
      return false;
    }
    int level =
        clients.cluster.registry() instanceof EditedRegistry registry
            ? registry.map().level()
            : clients.cluster.setup().firstProgram().highestLevel();
    return LogVersion.at(level).isAtLeast(LogVersion.V8);
  }

  public void start() {
    List<String> zones = clients.cluster.setup().zones();
    start(zones);
    if (wantsAisles) {
      clients.webhooks.add(new Webhook(this, zones.getLast() + "-orders", dice.fork()));
      clients.webhooks.getLast().act();
    }
  }

  /** Gives these zones as many devices again, unless it has been stopped. */
  public void start(List<String> zones) {
    if (stopped) {
      return;
    }
    boolean isAtLevel3 =
        LogVersion.at(clients.cluster.setup().firstProgram().highestLevel())
            .isAtLeast(LogVersion.V8);
    List<Commands> commands =
        zones.stream().map(_ -> new Commands(dice.fork(), isAtLevel3, this::hasAisles)).toList();
    for (int i = 0; i < zones.size(); i++) {
      feeders.add(new Feeder(clients, zones.get(i), commands.get(i)));
    }
    for (int i = 0; i < devices; i++) {
      int zone = i % zones.size();
      new Device(this, zones.get(zone), "device" + i, commands.get(zone)).act();
    }
    if (readsEvents) {
      zones.forEach(zone -> new FeedReader(this, zone, dice.fork()).readOn());
    }
  }

  /** Sends a few writes to a node, over the next moments. */
  public void feed(NodeId node) {
    Feeder feeder = dice.pick(feeders);
    Runnable write =
        () -> {
          if (!stopped) {
            feeder.feed(node);
          }
        };
    for (int count = dice.spread(1, 8); count > 0; count--) {
      clients.world.scheduler().afterMicros(dice.spread(100, 100_000), write);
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
