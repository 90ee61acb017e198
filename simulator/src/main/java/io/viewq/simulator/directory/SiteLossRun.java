package io.viewq.simulator.directory;

import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.SingleOwnerChecker.Written;
import io.viewq.state.levels.Program;
import java.util.List;

/**
 * A site is backed up, and later lost while zones move. The operator restores it on new machines or
 * removes it. The old machines may only be cut off, and return at any step.
 */
public final class SiteLossRun {
  private static final int REPLICAS = 3;
  private static final int SETTLE_MILLIS = 20_000;

  /** Every store has been saved by then. */
  private static final int SAVE_MILLIS = 15_000;

  private static final String SITE = DirectoryStory.FIRST_SITE;

  private final Dice dice;
  private final DirectoryStory story;
  private final Operator operator;
  private final Machines machines;

  public SiteLossRun(World world) {
    dice = world.newDice();
    List<String> sites = dice.chance(0.5) ? List.of("", SITE) : List.of(SITE, "north", "west");
    story = new DirectoryStory(world, REPLICAS, sites, Program.CURRENT.highestLevel());
    operator = story.operator;
    machines = story.machines;
  }

  public void run() {
    machines.runFor(5_000);
    change(dice.between(0, 2));
    operator.awaitSettled(SETTLE_MILLIS);
    List<Written> backedUp = story.owners.lastTasks();
    machines.runFor(SAVE_MILLIS);
    SiteBackup backup = SiteBackup.of(SITE, operator.map(), nodesOfSite());
    change(dice.between(0, 3));

    List<Node> old = nodesOfSite().stream().map(RunningNode::machine).toList();
    machines.cutOff(old);
    if (dice.chance(0.4)) {
      old.forEach(Node::reboot);
    }
    machines.runFor(dice.spread(100, 10_000));
    List<Written> beforeLoss = story.owners.suspend();
    story.owners.allowSidesToDiffer(true);
    Topology before = operator.map();
    boolean restores = dice.chance(0.7);
    if (restores) {
      restore(backup);
    } else {
      operator.change(new MapChange.RemoveSite(SITE, before.dataGroups().boxed().toList()));
    }
    Topology after = operator.map();
    List<Integer> reseated =
        after.dataGroups().filter(it -> after.group(it).leastEra() > 0).boxed().toList();
    story.owners.resume();

    boolean returnsEarly = dice.chance(0.4);
    if (returnsEarly) {
      bringBack(old);
    }
    reseated.forEach(this::recover);
    operator.resume();
    machines.runFor(dice.spread(100, 10_000));
    if (!returnsEarly) {
      bringBack(old);
    }
    story.finish();

    beforeLoss.stream().filter(it -> !reseated.contains(ownerOf(it))).forEach(this::requireServed);
    backedUp.stream()
        .filter(it -> restores && comesFrom(backup, it, reseated))
        .forEach(this::requireServed);
    machines.await("the old nodes have left", 120_000, () -> operator.map().isSettled());
  }

  /** Any of the new machines may be left out, but one. */
  private void restore(SiteBackup backup) {
    List<Node> heirs = operator.replaceSite(SITE, REPLICAS);
    for (Node heir : heirs) {
      if (heir.equals(heirs.getLast()) || dice.chance(0.7)) {
        backup.fill(heir);
      }
    }
    heirs.forEach(Node::start);
    machines.runFor(dice.spread(1_000, 5_000));
  }

  /** Like the command, it gives a parent the time to make its children again. */
  private void recover(int group) {
    machines.await("group " + group + " is recovered", 60_000, () -> operator.recoverGroup(group));
    machines.runFor(5_000);
    List<ReplicaState> ready =
        operator.replicasOf(group).stream().filter(it -> it.status().ready()).toList();
    if (!ready.stream().allMatch(ReplicaState::isQuarantined)) {
      throw new CheckFailure("a restored group is not quarantined", "group " + group);
    }
    machines.world.trace().reach("reseated group recovered");
  }

  /** A removed node stops at its peers' hellos, which only real links act on. */
  private void bringBack(List<Node> old) {
    old.forEach(Node::start);
    story.reunite(
        () -> old.stream().filter(it -> !Operator.isIn(operator.map(), it)).forEach(Node::crash));
  }

  private int ownerOf(Written task) {
    return operator.map().zones().groupOf(task.zone());
  }

  /**
   * Whether the task is in the backup, and its zone's group is restored or made again from that.
   */
  private boolean comesFrom(SiteBackup backup, Written task, List<Integer> reseated) {
    return backup.stores().containsKey(task.group())
        && SplitLineage.of(operator.map(), ownerOf(task)).line().reversed().stream()
            .takeWhile(reseated::contains)
            .anyMatch(backup.stores()::containsKey);
  }

  private void requireServed(Written task) {
    if (!story.isServed(task)) {
      throw new CheckFailure("a task has vanished with a site", task.toString());
    }
    machines.world.trace().reach("task outlived a site");
  }

  private List<RunningNode> nodesOfSite() {
    Topology map = operator.map();
    return machines.running().stream()
        .filter(
            node -> map.find(node.config().self()).filter(it -> it.site().equals(SITE)).isPresent())
        .toList();
  }

  /** The last may still be under way afterwards. */
  private void change(int count) {
    for (int left = count; left > 0; left--) {
      Topology map = operator.map();
      String site = dice.pick(map.sites().stream().map(Site::name).toList());
      boolean isMade =
          switch (dice.between(0, 5)) {
            case 0, 1, 2 -> operator.move(dice.pick(story.zones()), dice.chance(0.8) ? site : "");
            case 3 -> operator.move(SITE + "-dock", site);
            case 4 ->
                operator.halve(dice.pick(map.dataGroups().boxed().toList()), dice.between(1, 9));
            default -> operator.replace(dice.pick(map.stayingAt(site)));
          };
      if (isMade && (left > 1 || dice.chance(0.4))) {
        operator.awaitSettled(SETTLE_MILLIS);
      }
      machines.runFor(dice.spread(10, 3_000));
    }
  }
}
