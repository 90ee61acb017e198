package io.viewq.simulator.directory;

import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.Cluster;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.NodeFiles;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.cluster.Setup;
import io.viewq.simulator.cluster.Sites;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.Scheduler;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.SingleOwnerChecker.Written;
import io.viewq.simulator.observe.Narrator;
import io.viewq.state.levels.Program;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A cluster with the real directory, under probes: what seeded and scripted runs have in common.
 */
final class DirectoryStory {
  static final String FIRST_SITE = "east";

  private static final List<String> FIRST_ZONES = List.of("dock", "yard", "west-yard");

  /** A node that can reach the directory again has heard its map by then. */
  private static final int CONTACT_MILLIS = 15_000;

  private static final int SPARE_MACHINES = 24;

  /**
   * What the directory's machines are brought back from.
   *
   * @param keeper the one whose disk was copied
   */
  record OldCopies(Map<Node, NodeFiles> files, Node keeper, Node.Image disk) {}

  final Machines machines;
  final Operator operator;
  final SingleOwnerChecker owners;

  private final ZoneProbes probes;
  private final List<Written> lastOfEachSide = new ArrayList<>();

  /** Founds a cluster with one group in each of the sites, and one that they share. */
  DirectoryStory(World world, int replicas, List<String> sites, int level) {
    Setup setup =
        Setup.plain(replicas)
            .with(new Sites(sites, 1, ""))
            .withSpares(replicas * (sites.size() - 1) + SPARE_MACHINES)
            .beginningOn(new Program("first", level, level));
    Cluster cluster = new Cluster(world, setup);
    cluster.nodes().forEach(machine -> machine.install(Program.CURRENT));
    machines = new Machines(world, cluster);
    CustodyChecker custody = new CustodyChecker(machines);
    operator = new Operator(machines, setup.config(), custody);
    owners = new SingleOwnerChecker(machines);
    probes = new ZoneProbes(machines, FIRST_ZONES, owners);
    world.watch(new Narrator(world.trace()));
    world.watch(owners);
    world.watch(custody);
    world.watch(new NumbersChecker(cluster));
    probes.start();
    operator.found();
  }

  /** Returns those that are being probed. */
  List<String> zones() {
    return probes.zones();
  }

  /** Copies the files of the directory's machines, and the disk of the first. */
  OldCopies copy() {
    machines.runFor(1_000);
    Topology map = operator.map();
    Map<Node, NodeFiles> files = new LinkedHashMap<>();
    machines.inReach().stream()
        .filter(node -> Operator.isIn(map, node))
        .filter(node -> map.directoryReplicas().contains(node.config().self()))
        .forEach(node -> files.put(node.machine(), node.machine().files()));
    Node keeper = files.keySet().iterator().next();
    return new OldCopies(files, keeper, keeper.image());
  }

  /**
   * Brings the directory's machines back from the copies, and recovers it. All other machines are
   * cut off, and go on serving.
   *
   * @param spared those of the directory's that are cut off instead
   */
  void forget(OldCopies old, Set<Node> spared) {
    var _ = owners.suspend();
    List<Node> lost = old.files().keySet().stream().filter(it -> !spared.contains(it)).toList();
    machines.cutOff(
        machines.installed().stream()
            .filter(it -> machines.sideOf(it) == 0 && !lost.contains(it))
            .toList());
    lost.forEach(Node::crash);
    old.files()
        .forEach(
            (machine, files) -> {
              if (lost.contains(machine)) {
                machine.install(files);
                machine.wipe();
              }
            });

    old.keeper().rollBack(old.disk());
    lost.forEach(Node::reboot);
    lost.forEach(Node::start);
    machines.runFor(2_000);
    owners.resume();
    operator.recoverDirectory();
  }

  /** Recovers the groups that wait, with the word that others may serve their zones. */
  void recoverGroups() {
    owners.allowSidesToDiffer(true);
    operator.recoverGroups();
  }

  /** Reboots the machines that are cut off, so that they return with their logs unapplied. */
  void cutPowerElsewhere() {
    List<Node> away =
        machines.installed().stream()
            .filter(it -> it.isRunning() && machines.sideOf(it) != 0)
            .toList();
    away.forEach(Node::reboot);
    away.forEach(Node::start);
  }

  /** Mends the cuts. From soon after, nothing excuses a second owner. */
  void reunite() {
    reunite(operator::stopNodesThatRefuseAll);
  }

  /** The same, where {@code stopRemoved} ends the nodes that no map will reach. */
  void reunite(Runnable stopRemoved) {
    lastOfEachSide.addAll(owners.suspend());
    machines.reunite();

    machines.runFor(CONTACT_MILLIS);
    stopRemoved.run();
    owners.allowSidesToDiffer(false);
    owners.resume();
    machines.runFor(10_000);
  }

  /** Demands that every zone serves, and that no side's last tasks have vanished. */
  void finish() {
    owners.resume();
    machines.await(
        "every zone serves",
        120_000,
        () -> {
          // A site that was forgotten as it opened gets its groups late, and they wait for a word.
          machines.runFor(5_000);
          operator.recoverGroups();
          return owners.lastTasks().stream().map(Written::zone).distinct().count()
              == zones().size();
        });
    Topology map = operator.map();
    for (Written task : lastOfEachSide) {
      if (!owners.isSetAside(task)
          && !wasGivenUp(task, map)
          && !operator.hasWaivedLastTasks(task.machine(), task.group())
          && !isServed(task)) {
        throw new CheckFailure("a task has vanished", task.toString());
      }
    }
  }

  /**
   * Whether an operator has recovered its group since, or one that has taken its zone from that.
   */
  private static boolean wasGivenUp(Written task, Topology map) {
    Stream<Integer> heirs =
        SplitLineage.of(map, map.zones().groupOf(task.zone())).line().stream()
            .dropWhile(group -> group != task.group());
    return Stream.concat(Stream.of(task.group()), heirs)
        .filter(map::hasGroup)
        .anyMatch(group -> map.group(group).assignment().lineup().era() > task.era());
  }

  boolean isServed(Written task) {
    return isServed(task, machines::running);
  }

  /** Leaves out the machines that are cut off, or that have yet to hear of that map. */
  boolean isServedSince(long mapVersion, Written task) {
    return isServed(
        task,
        () -> machines.inReach().stream().filter(it -> it.map().version() >= mapVersion).toList());
  }

  private boolean isServed(Written task, Supplier<List<RunningNode>> nodes) {
    Set<Boolean> answers = new TreeSet<>();
    machines.await("a zone answers", 30_000, () -> answers.addAll(answersAbout(task, nodes.get())));
    return answers.equals(Set.of(true));
  }

  /** Asks every replica for the task, and returns whether those that answer at once have it. */
  Set<Boolean> answersAbout(Written task) {
    return answersAbout(task, machines.running());
  }

  private Set<Boolean> answersAbout(Written task, List<RunningNode> nodes) {
    Set<Boolean> answers = new TreeSet<>();
    for (RunningNode node : nodes) {
      node.groups().forEach(group -> probes.find(node, group, task, answers::add));
    }
    machines.runFor(100);
    return Set.copyOf(answers);
  }

  /** Has a node restart, or miss the directory's maps while its groups go on, for some seconds. */
  void disturb(Dice dice) {
    Node machine = dice.pick(machines.running()).machine();
    Scheduler scheduler = machines.world.scheduler();
    long fromMillis = dice.spread(1, 3_000);
    long untilMillis = fromMillis + dice.spread(100, 8_000);
    if (dice.chance(0.3)) {
      scheduler.afterMillis(fromMillis, () -> restart(machine));
    } else if (dice.chance(0.4)) {
      scheduler.afterMillis(fromMillis, () -> machine.setCutFromRegistry(true));
      scheduler.afterMillis(untilMillis, () -> machine.setCutFromRegistry(false));
    }
  }

  private static void restart(Node machine) {
    if (machine.isRunning()) {
      machine.crash();
      machine.start();
    }
  }
}
