package io.viewq.simulator.directory;

import io.viewq.cluster.topology.Adoption;
import io.viewq.cluster.topology.ForgottenPage;
import io.viewq.cluster.topology.ForgottenPage.History;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.Programs;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.DirectoryStory.OldCopies;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The changes of the cluster, and the losses of its directory, that one seed draws. */
public final class DirectoryRun {
  private static final int REPLICAS = 3;
  private static final int SETTLE_MILLIS = 20_000;

  private final Dice dice;
  private final DirectoryStory story;
  private final Operator operator;

  public DirectoryRun(World world) {
    dice = world.newDice();
    List<String> sites =
        dice.chance(0.7)
            ? List.of(DirectoryStory.FIRST_SITE)
            : List.of("", DirectoryStory.FIRST_SITE);
    int level = Programs.draw(dice).highestLevel();
    story = new DirectoryStory(world, REPLICAS, sites, level);
    operator = story.operator;
  }

  public void run() {
    change(dice.between(0, 1));
    operator.awaitSettled(SETTLE_MILLIS);
    OldCopies old = story.copy();
    change(dice.between(1, 3));
    Node last = List.copyOf(old.files().keySet()).getLast();
    Set<Node> spared = dice.chance(0.3) ? Set.of(last) : Set.of();
    for (int recoveries = dice.between(1, 2); recoveries > 0; recoveries--) {
      story.forget(old, spared);
      story.machines.runFor(dice.spread(100, 5_000));
      if (dice.chance(0.85)) {
        story.recoverGroups();
        change(dice.between(0, 2));
      }
      story.machines.runFor(dice.spread(1_000, 10_000));
    }
    if (dice.chance(0.3)) {
      story.cutPowerElsewhere();
    }
    story.reunite();
    decide();
    operator.startReturnedNodes();
    story.finish();
  }

  /** Adopts or discards each forgotten history, until no node knows of one. */
  private void decide() {
    story.machines.await(
        "no node knows of a forgotten history",
        180_000,
        () -> {
          Map<RunningNode, ForgottenPage> pages = operator.forgotten();
          if (!pages.isEmpty()) {
            decideOne(pages);
            story.disturb(dice);
            story.machines.runFor(dice.between(3_000, 8_000));
          }
          return pages.isEmpty();
        });
  }

  private void decideOne(Map<RunningNode, ForgottenPage> pages) {
    History history = dice.pick(List.copyOf(pages.values())).histories().getFirst();
    List<RunningNode> holders =
        pages.entrySet().stream()
            .filter(
                it ->
                    it.getValue().histories().getFirst().map().directoryEra()
                        == history.map().directoryEra())
            .map(Map.Entry::getKey)
            .toList();
    List<NodeId> inTheWay = new Adoption(operator.map(), history.map()).nodesInTheWay();
    boolean mayDiscard = holders.stream().allMatch(operator::mayDiscard);
    if (mayDiscard && operator.hasGivenUp(history)) {
      operator.discard(holders);
    } else if (history.obstacle().isEmpty()
        && !history.grants().isEmpty()
        && (!mayDiscard || dice.chance(0.6))) {
      operator.adopt(history);
    } else if (!inTheWay.isEmpty() && (!mayDiscard || dice.chance(0.6))) {
      inTheWay.forEach(operator::retire);
    } else if (mayDiscard) {
      operator.discard(holders);
    } else {
      story.machines.world.trace().reach("neither adopted nor discarded");
    }
  }

  /** The last may still be under way afterwards. */
  private void change(int count) {
    for (int left = count; left > 0; left--) {
      story.disturb(dice);
      if (changeOnce() && (left > 1 || dice.chance(0.7))) {
        operator.awaitSettled(SETTLE_MILLIS);
      }
      story.machines.runFor(dice.spread(10, 3_000));
    }
  }

  private boolean changeOnce() {
    Topology map = operator.map();
    String site = dice.pick(map.sites().stream().map(Site::name).toList());
    Member member = dice.pick(map.nodes());
    return switch (dice.between(0, 9)) {
      case 0, 1, 2 -> operator.add(dice.pick(List.of("west", "west", "north")), REPLICAS);
      case 3, 4, 5 -> operator.move(dice.pick(story.zones()), dice.chance(0.5) ? site : "");
      case 6 -> operator.halve(dice.pick(map.dataGroups().boxed().toList()), dice.between(1, 9));
      case 7 -> operator.add(site, 1);
      case 8 -> operator.replace(member.node());
      default -> operator.change(new MapChange.Remove(List.of(member.node()))).isPresent();
    };
  }
}
