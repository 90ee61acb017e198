package io.viewq.simulator.faults;

import io.viewq.group.NodeId;
import io.viewq.group.detector.Pace;
import io.viewq.group.message.Message;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.Interception;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Packet;
import io.viewq.simulator.cluster.Weather;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Injects one seed's mix of faults, ends each after a while, and restarts what has stopped. */
public final class Nemesis {
  private static final int IMAGE_INTERVAL_MILLIS = 8_000;
  private static final int LONGEST_MILLIS = 25_000;
  private static final int HOUR_MILLIS = 3_600_000;

  private final World world;
  private final Campaign campaign;
  private final List<Runnable> falseDoubtEnds = new ArrayList<>();
  private final Cluster cluster;
  private final Dice dice;
  private final DiskBudget budget;
  private final Ambushes ambushes;
  private final Partitions partitions;
  private final Churn churn;
  private final Attrition attrition;
  private final Relocations relocations;
  private final WrongPaths wrongPaths;
  private final Withdrawals withdrawals;
  private final Consumer<NodeId> feed;
  private final List<Fault> mix;
  private final Weather climate;
  private final int gapMillis;
  private final int longestMillis;
  private final Map<NodeId, List<Node.Image>> images = new HashMap<>();

  /** A cold start trusts what a majority of the wall clocks show, so most must be right. */
  private final List<Node> badClocks;

  /** {@code feed} sends a few writes to a node. */
  public Nemesis(World world, Cluster cluster, Consumer<NodeId> feed) {
    this.feed = feed;
    this.world = world;
    campaign = new Campaign(world.scheduler());
    this.cluster = cluster;
    dice = world.newDice();
    budget = new DiskBudget(cluster);
    ambushes = new Ambushes(world, this::strike);
    partitions = new Partitions(dice, cluster.setup().nodes());
    churn = new Churn(world, cluster.network(), partitions, feed);
    attrition = new Attrition(world, campaign, cluster, partitions, feed);
    relocations = new Relocations(world, campaign, cluster, this::strike);
    wrongPaths = new WrongPaths(cluster, budget, dice, this::afterAWhile);
    withdrawals = new Withdrawals(campaign, cluster, budget, dice, this::strike);
    mix = dice.pick(dice.spread(2, Fault.values().length + 1), List.of(Fault.values()));
    climate = dice.chance(0.4) ? Weather.FAIR : Weather.draw(dice, 0.1);
    // Members are removed only after seconds, which takes faults that are long and so must be few.
    boolean slow = dice.chance(0.3);
    gapMillis = slow ? dice.between(2_000, 6_000) : dice.spread(200, 4_000);
    longestMillis =
        slow ? LONGEST_MILLIS : Math.min(gapMillis * dice.spread(1, 20), LONGEST_MILLIS);
    badClocks = dice.pick(cluster.setup().size() / 2, cluster.nodes());
  }

  public void start() {
    world.trace().print("plan", () -> "%s, about every %d ms".formatted(mix, gapMillis));

    world.watch(budget);
    cluster.network().intercept(ambushes);
    cluster.network().intercept(churn);
    cluster.network().setWeather(climate);
    cluster.nodes().forEach(node -> node.onExit(() -> afterAWhile(node::start)));
    relocations.start();
    if (!cluster.setup().sites().isEmpty()) {
      new SiteFaults(world, campaign, cluster, partitions, this::strike).start();
    }
    if (cluster.setup().sites().splits() > 0) {
      world.watch(new SplitFaults(world, cluster, feed, this::strike));
    }
    takeImage();
    injectNext();
  }

  /** Returns how long it should run to get through a fair number of faults. */
  public int campaignMillis() {
    int leastMillis = mix.contains(Fault.ATTRITION) ? Attrition.ROUND_MILLIS : 5_000;
    return Math.min(leastMillis + gapMillis * dice.between(5, 20), 60_000);
  }

  /** Injects nothing more, and leaves the healing to its caller. */
  public void stop() {
    campaign.end();
    churn.stop();
    wrongPaths.end();
    falseDoubtEnds.forEach(Runnable::run);
  }

  private void injectNext() {
    // Faults that come in bursts catch the group while it is still dealing with the last.
    int millis = dice.chance(0.3) ? dice.spread(1, 300) : dice.between(0, 2 * gapMillis);
    campaign.after(
        millis,
        () -> {
          Node victim = victim();
          if (dice.chance(0.5)) {
            feed.accept(victim.id());
          }
          campaign.after(dice.spread(1, 30), () -> inject(dice.pick(mix), victim));
          injectNext();
        });
  }

  private Node victim() {
    Node any = dice.pick(cluster.nodes());
    int group = cluster.anyGroup(dice);
    return dice.chance(0.35) ? cluster.sequencer(group).orElse(any) : any;
  }

  private void inject(Fault fault, Node node) {
    switch (fault) {
      case CRASH -> node.crash();
      case RETIRE -> node.retire(dice.spread(1, 1_000));
      case REBOOT -> node.reboot();
      case POWER_CUT -> cutPower();
      case DEATH_DURING_DISK_WORK ->
          node.strikeDuringDiskWork(
              dice.spread(1, 30) - 1,
              dice.pick(List.of(node::crash, node::reboot, this::cutPower)));
      case AMBUSH -> ambush(node);
      case PAUSE -> forAWhile(node::setPaused);
      case STUTTER -> stutter(node, dice.spread(1, 40), dice.spread(20, 190));
      case FALSE_DOUBTS -> doubtFalsely(node.id());
      case SPLIT -> partition("split", partitions.split(node.id()));
      case ISOLATION -> partition("isolation", partitions.isolate(node.id()));
      case ONE_WAY_PARTITION -> partition("one-way partition", partitions.oneWay(node.id()));
      case BROKEN_LINKS -> partition("broken links", partitions.partial(node.id()));
      case CHURN -> churn.begin(cluster.sequencer(0).orElse(node).id());
      case ATTRITION -> attrition.begin();
      case POSTHUMOUS_PROMISE -> outlivePromise(node);
      case CENSORSHIP -> censor(node.id());
      case STORM -> storm();
      case STALLED_DISK -> forAWhile(node::setDiskStalled);
      case BLOCKED_APPLY -> forAWhile(node::setApplyBlocked);
      case FULL_DISK -> forAWhile(node::setDiskFull);
      case FAILING_SYNCS -> forAWhile(node::setFailingSyncs);
      case WIPED_DISK -> tamper(node, budget.spendOnLoss(node.id()), node::wipe);
      case OLD_DISK -> rollBack(node);
      case WRONG_PATH -> wrongPaths.begin(node);
      case WITHDRAWAL -> withdrawals.begin(node);
      case FLIPPED_BIT -> tamper(node, budget.spendOnDeceit(node.id()), node::flipBit);
      case CLOCK_JUMP -> jumpClock();
    }
  }

  /** Pauses a node again and again, each time too briefly for a suspicion. */
  private void stutter(Node node, int pauses, int pauseMillis) {
    node.setPaused(true);
    campaign.after(
        pauseMillis,
        () -> {
          node.setPaused(false);
          if (pauses > 1) {
            campaign.after(dice.spread(5, 50), () -> stutter(node, pauses - 1, pauseMillis));
          }
        });
  }

  /** No promise may depend on a pace, so any nodes may hold any opinion for any time. */
  private void doubtFalsely(NodeId doubted) {
    world.trace().fault(doubted, "false doubts");
    for (Node node : cluster.nodes()) {
      if (dice.chance(0.8)) {
        node.misjudge(doubted, dice.chance(0.7) ? Pace.LATE : Pace.SLOW);
        Runnable end = () -> node.misjudge(doubted, Pace.GOOD);
        falseDoubtEnds.add(end);
        afterAWhile(
            () -> {
              falseDoubtEnds.remove(end);
              end.run();
            });
      }
    }
  }

  private void cutPower() {
    world.trace().fault("all", "power cut");
    cluster.nodes().forEach(Node::reboot);
  }

  /** Sets traps, and gives the group a reason to run into them. */
  private void ambush(Node node) {
    ambushes.arm();
    ambushes.arm();
    inject(dice.pick(List.of(Fault.CRASH, Fault.ISOLATION, Fault.WIPED_DISK, Fault.REBOOT)), node);
  }

  /** Causes a flush, holds it up at one node, and has another forget what it has just promised. */
  private void outlivePromise(Node slow) {
    Interception wedges =
        new Interception(
            cluster.network(),
            packet -> packet.to().equals(slow.id()) && packet.message() instanceof Message.Wedge);
    campaign.after(longestMillis, wedges::releaseIntoConnections);
    ambushes.atNextPromise(
        promiser -> {
          campaign.after(dice.spread(1, 50), () -> forget(cluster.node(promiser)));
          campaign.after(dice.spread(10, 900), wedges::releaseIntoConnections);
        });
    inject(dice.pick(List.of(Fault.POWER_CUT, Fault.ISOLATION)), cluster.sequencer(0).orElse(slow));
  }

  private void forget(Node node) {
    inject(dice.pick(List.of(Fault.REBOOT, Fault.WIPED_DISK, Fault.OLD_DISK)), node);
    campaign.after(dice.spread(1, 100), node::start);
  }

  private void strike(NodeId victim) {
    List<Fault> sudden = List.of(Fault.CRASH, Fault.REBOOT, Fault.PAUSE, Fault.ISOLATION);
    campaign.unlessOver(
        () -> inject(dice.pick(dice.chance(0.7) ? sudden : mix), cluster.node(victim)));
  }

  private void partition(String kind, List<Partitions.Cut> cuts) {
    world.trace().fault("net", kind);
    world.trace().print("net", () -> "cuts " + cuts);
    cuts.forEach(cut -> cluster.network().cut(cut.from(), cut.to()));
    afterAWhile(
        () -> {
          world.trace().print("net", () -> "mends " + cuts);
          cuts.forEach(cut -> cluster.network().mend(cut.from(), cut.to()));
        });
  }

  /** Holds back some types of a node's messages, while its heartbeats say that all is well. */
  private void censor(NodeId node) {
    List<Class<?>> types = dice.pick(dice.between(1, MessageTypes.ALL.size()), MessageTypes.ALL);
    Function<Packet, NodeId> end = dice.chance(0.5) ? Packet::from : Packet::to;
    Interception held =
        new Interception(
            cluster.network(),
            packet ->
                end.apply(packet).equals(node) && types.contains(packet.message().getClass()));
    world.trace().fault(node, "censorship");
    afterAWhile(held::lift);
    afterAWhile(held::releaseIntoConnections);
  }

  private void storm() {
    world.trace().fault("net", "storm");
    forAWhile(on -> cluster.network().setWeather(on ? Weather.draw(dice, 0.8) : climate));
  }

  private void takeImage() {
    if (mix.contains(Fault.OLD_DISK) || mix.contains(Fault.POSTHUMOUS_PROMISE)) {
      Node node = dice.pick(cluster.nodes());
      images.computeIfAbsent(node.id(), _ -> new ArrayList<>()).add(node.image());
      campaign.after(
          dice.between(0, IMAGE_INTERVAL_MILLIS / cluster.setup().size()), this::takeImage);
    }
  }

  private void rollBack(Node node) {
    List<Node.Image> old = images.get(node.id());
    if (old != null) {
      tamper(node, budget.spendOnDeceit(node.id()), () -> node.rollBack(dice.pick(old)));
    }
  }

  private void tamper(Node node, boolean allowed, Runnable damage) {
    if (allowed) {
      damage.run();
      if (dice.chance(0.5)) {
        world.trace().print(node.id(), () -> "reboots as well");
        node.reboot();
      }
    }
  }

  private void jumpClock() {
    if (!badClocks.isEmpty()) {
      dice.pick(badClocks).jumpWallClock(dice.between(-HOUR_MILLIS, HOUR_MILLIS));
    }
  }

  private void forAWhile(Consumer<Boolean> fault) {
    fault.accept(true);
    afterAWhile(() -> fault.accept(false));
  }

  private void afterAWhile(Runnable action) {
    campaign.after(
        dice.chance(0.4) ? dice.spread(1, longestMillis) : dice.between(0, longestMillis), action);
  }
}
