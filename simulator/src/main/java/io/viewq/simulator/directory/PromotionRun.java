package io.viewq.simulator.directory;

import static io.viewq.simulator.directory.PromotionStory.HOST;
import static io.viewq.simulator.directory.PromotionStory.REPLICAS;
import static io.viewq.simulator.directory.PromotionStory.SITE;
import static java.util.stream.Collectors.joining;

import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Site;
import io.viewq.cluster.topology.Standby;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.group.flush.Consent;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.core.Dice;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.DirectoryStory.OldCopies;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A site with a standby is lost or cut off while zones move, split or switch. The operator promotes
 * the other side, may undo that, and at last discards the old data. Machines restart at any step.
 */
public final class PromotionRun {
  private static final int SETTLE_MILLIS = 20_000;

  private final Dice dice;
  private final boolean hasDirectoryApart;
  private final PromotionStory story;
  private final Operator operator;
  private final Machines machines;
  private List<TwoErasChecker.Enqueued> copied = List.of();

  public PromotionRun(World world) {
    dice = world.newDice();
    hasDirectoryApart = dice.chance(0.5);
    story = new PromotionStory(world, hasDirectoryApart ? "" : "north");
    operator = story.operator;
    machines = story.machines;
  }

  public void run() {
    story.addStandby(dice.chance(0.7) ? REPLICAS : dice.between(1, 2));
    for (int rounds = dice.chance(0.25) ? 2 : 1; rounds > 0; rounds--) {
      story.eras.forgetEnqueues();
      copied = dice.chance(0.9) ? story.awaitCopied() : List.of();
      change(dice.between(0, 3));
      loseOneSide();
    }
    story.eras.loseTrackOfResumes();
    story.story.finish();
    if (!story.awaitCurrent()) {
      throw CheckFailure.timeout(
          "the standby is current again",
          operator.map().site(SITE)
              + machines.running().stream()
                  .map(
                      it ->
                          "%n  %s: %s"
                              .formatted(it.config().self(), it.host().copies().work().copies()))
                  .collect(joining()));
    }
  }

  private void loseOneSide() {
    Topology map = operator.map();
    String place = map.site(SITE).orElseThrow().place();
    String other = place.equals(SITE) ? HOST : SITE;
    boolean losesOrigin = Standbys.of(map, SITE).orElseThrow().switching() && dice.chance(0.5);
    String lost = losesOrigin ? other : place;
    List<Node> old = story.machinesAt(lost);
    machines.cutOff(old);
    boolean isDestroyed = dice.chance(0.2);
    if (isDestroyed || dice.chance(0.3)) {
      machines.runFor(dice.spread(1, 3_000));
      old.forEach(isDestroyed ? Node::wipe : Node::reboot);
    }
    disturb();
    if (dice.chance(0.15)) {
      var _ = recountKeepers();
    }
    machines.runFor(dice.spread(10, 10_000));

    Optional<OldCopies> forgetful =
        mayLoseDirectory() && dice.chance(0.25)
            ? Optional.of(story.story.copy())
            : Optional.empty();
    Optional<Fence> fence = story.promote(losesOrigin ? place : other);
    if (fence.isEmpty()) {
      bringBack(old);
    } else if (forgetful.isEmpty() || isRemembered(fence.get(), forgetful.get(), old)) {
      followPromotion(fence.get(), old, isDestroyed);
    }
    story.recoverOtherGroups();
    operator.awaitSettled(SETTLE_MILLIS);
  }

  /** Whether its machines have no site, and no seat in a group that is leaving them. */
  private boolean mayLoseDirectory() {
    Topology map = operator.map();
    return hasDirectoryApart
        && map.directoryReplicas().stream()
            .flatMap(it -> map.groupsOf(it).stream())
            .allMatch(it -> map.siteOf(it).isEmpty());
  }

  /** Has the directory forget the promotion, and returns whether it has then taken that back. */
  private boolean isRemembered(Fence fence, OldCopies before, List<Node> old) {
    if (dice.chance(0.5)) {
      story.recover(fence);
    }
    machines.runFor(dice.spread(1_000, 3_000));
    story.story.forget(before, Set.of());
    bringBack(old);
    boolean isBack =
        Fences.of(operator.map(), SITE).stream().anyMatch(it -> it.version() == fence.version());
    machines.world.trace().reach(isBack ? "promotion taken back" : "promotion forgotten");
    if (!isBack) {
      story.recoverOtherGroups();
      story.requireKept(copied);
    }
    return isBack;
  }

  private void followPromotion(Fence fence, List<Node> old, boolean isDestroyed) {
    disturb();
    strikeDuringHandover(fence);
    boolean returnsEarly = dice.chance(0.25);
    if (returnsEarly) {
      old.forEach(Node::start);
      machines.reunite();
    }
    boolean isUndoneAtOnce = returnsEarly && !isDestroyed && dice.chance(0.3);
    if (isUndoneAtOnce) {
      machines.runFor(dice.spread(1, 3_000));
    } else {
      story.recover(fence);
      story.requireKeptAsTold(fence);
      story.requireKept(copied);
      workOnBothSides(old);
    }
    boolean isRebuilt = isDestroyed && fence.place().equals(SITE) && dice.chance(0.5);
    if (isRebuilt) {
      operator.replaceSite(SITE, REPLICAS).forEach(Node::start);
    }
    bringBack(old);
    if (!isUndoneAtOnce
        && !isRebuilt
        && Fences.of(operator.map(), SITE).stream()
            .flatMap(it -> it.nodes().stream())
            .allMatch(it -> operator.map().find(it).isPresent())) {
      story.awaitConfirmed(fence);
    }
    if (!isDestroyed && !isUndoneAtOnce) {
      story.requireGapIsKept(fence);
    }
    List<Node> away = List.of();
    if (isUndoneAtOnce || (!isDestroyed && dice.chance(0.4))) {
      if (dice.chance(0.3) && operator.awaitSettled(SETTLE_MILLIS)) {
        away = story.machinesAt(fence.place().equals(SITE) ? HOST : SITE);
        machines.cutOff(away);
      }
      undo(fence);
    }
    story.vouch();
    story.resume();
    disturb();
    story.discard();
    if (!away.isEmpty()) {
      bringBack(away);
    }
    if (dice.chance(0.5) && story.awaitCurrent()) {
      var _ = operator.change(new MapChange.SwitchSite(SITE, SITE));
    }
  }

  /** Cuts the power of a new seat while it makes replicas of its copies. */
  private void strikeDuringHandover(Fence fence) {
    List<Node> heirs = story.machinesAt(fence.place().equals(SITE) ? HOST : SITE);
    List<NodeId> lost = story.machinesAt(fence.place()).stream().map(Node::name).toList();
    for (int strikes = dice.chance(0.4) ? dice.between(1, 3) : 0; strikes > 0; strikes--) {
      machines.runFor(dice.spread(1, 300));
      Node heir = dice.pick(heirs);
      // A power cut would leave a group that has a seat at the lost site, or is about to, with one
      // voter of three.
      Topology map = operator.map();
      if (map.groupsOf(heir.name()).stream()
          .flatMap(it -> map.group(it).assignment().nodes().stream())
          .anyMatch(lost::contains)) {
        heir.crash();
      } else {
        heir.reboot();
      }
      heir.start();
    }
  }

  private void workOnBothSides(List<Node> old) {
    for (int steps = dice.between(0, 4); steps > 0; steps--) {
      switch (dice.between(0, 4)) {
        case 0 -> story.resume();
        case 1 -> {
          story.vouch();
          story.resume();
        }
        case 2 -> recoverAt(old);
        case 3 -> change(1);
        default -> disturb();
      }
      machines.runFor(dice.spread(100, 5_000));
    }
  }

  /** Someone at the site that is cut off restarts it, and tries to recover its groups. */
  private void recoverAt(List<Node> old) {
    List<Node> away = old.stream().filter(it -> machines.sideOf(it) != 0).toList();
    away.forEach(Node::reboot);
    away.stream().skip(dice.between(0, 1)).forEach(Node::start);
    machines.runFor(3_000);
    for (Node machine : away) {
      machine
          .running()
          .ifPresent(
              node -> {
                var _ =
                    node.host()
                        .recover(
                            group ->
                                Optional.of(Consent.TO_NEWEST_LOG)
                                    .filter(_ -> node.groups().contains(group)));
              });
    }
  }

  private void undo(Fence promotion) {
    disturb();
    Optional<Fence> undoing = story.promote(promotion.place());
    if (undoing.isPresent()) {
      story.recover(undoing.get());
      story.requireOldSideIsBack(promotion);
      machines.runFor(dice.spread(100, 5_000));
      machines.world.trace().reach("promotion undone");
    }
  }

  /** A removed node stops at its peers' hellos, which only real links act on. */
  private void bringBack(List<Node> old) {
    old.forEach(Node::start);
    disturb();
    if (dice.chance(0.3)) {
      // It is probably turning its replicas into copies by then.
      Node struck = dice.pick(old);
      machines
          .world
          .scheduler()
          .afterMillis(
              dice.spread(10, 2_000),
              () -> {
                struck.reboot();
                struck.start();
              });
    }
    story.story.reunite(
        () -> old.stream().filter(it -> !Operator.isIn(operator.map(), it)).forEach(Node::crash));
  }

  private void disturb() {
    story.story.disturb(dice);
  }

  private boolean recountKeepers() {
    Standby standby = Standbys.of(operator.map(), SITE).orElseThrow();
    return operator
        .change(
            new MapChange.AddStandby(
                SITE, standby.host(), standby.mbit(), dice.between(1, REPLICAS)))
        .isPresent();
  }

  /** The last may still be under way afterwards. */
  private void change(int count) {
    for (int left = count; left > 0; left--) {
      Topology map = operator.map();
      String site = dice.pick(map.sites().stream().map(Site::name).toList());
      boolean isMade =
          switch (dice.between(0, 7)) {
            case 0 -> story.move(dice.pick(story.story.zones()), dice.chance(0.7) ? SITE : site);
            case 1 -> story.move(SITE + "-dock", dice.chance(0.5) ? site : "");
            case 2 -> operator.halve(dice.pick(Standbys.groupsOf(map, SITE)), dice.between(1, 9));
            case 3 -> operator.replace(dice.pick(map.stayingAt(site)));
            case 4 -> operator.add(dice.chance(0.5) ? SITE : HOST, 1);
            case 5 -> recountKeepers();
            default ->
                operator
                    .change(
                        new MapChange.SwitchSite(SITE, Standbys.of(map, SITE).orElseThrow().host()))
                    .isPresent();
          };
      if (isMade && (left > 1 || dice.chance(0.3))) {
        operator.awaitSettled(SETTLE_MILLIS);
      }
      machines.runFor(dice.spread(10, 3_000));
    }
  }
}
