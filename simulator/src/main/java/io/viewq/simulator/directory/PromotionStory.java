package io.viewq.simulator.directory;

import static java.util.Comparator.comparingLong;

import io.viewq.cluster.topology.Fence;
import io.viewq.cluster.topology.Fences;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Member;
import io.viewq.cluster.topology.Standbys;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.node.host.HostedCopy;
import io.viewq.simulator.check.CheckFailure;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.RunningNode;
import io.viewq.simulator.core.World;
import io.viewq.simulator.directory.SingleOwnerChecker.Written;
import io.viewq.simulator.directory.TwoErasChecker.Enqueued;
import io.viewq.state.levels.Program;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** A site with a standby, under robots: what seeded and scripted promotions have in common. */
final class PromotionStory {
  static final String SITE = DirectoryStory.FIRST_SITE;
  static final String HOST = "west";
  static final int REPLICAS = 3;

  private static final int PATIENCE_MILLIS = 60_000;

  final DirectoryStory story;
  final Operator operator;
  final Machines machines;
  final TwoErasChecker eras;
  private final Set<String> zonesThatLeft = new HashSet<>();

  /** The third site may be empty, for nodes without one. Those then have the whole directory. */
  PromotionStory(World world, String thirdSite) {
    story =
        new DirectoryStory(
            world, REPLICAS, List.of(thirdSite, SITE, HOST), Program.CURRENT.highestLevel());
    operator = story.operator;
    machines = story.machines;
    eras = new TwoErasChecker(machines);
    new Robots(machines, story::zones, eras).start();
  }

  void addStandby(int keepers) {
    var _ =
        operator
            .change(new MapChange.AddStandby(SITE, HOST, /* mbit= */ 10, keepers))
            .orElseThrow();
  }

  /** Returns whether every keeper has come to have a recent copy of each group. */
  boolean awaitCurrent() {
    return machines.poll(
        PATIENCE_MILLIS,
        () -> {
          Topology map = operator.map();
          List<NodeId> keepers = Standbys.of(map, SITE).orElseThrow().nodes();
          return machines.running().stream()
                  .filter(node -> keepers.contains(node.config().self()))
                  .flatMap(node -> node.host().copies().work().copies().stream())
                  .filter(
                      copy ->
                          copy.isWhole() && copy.obstacle().isEmpty() && copy.lagMillis() < 1_000)
                  .count()
              == (long) keepers.size() * Standbys.groupsOf(map, SITE).size();
        });
  }

  /** Returns an enqueue of each of the site's zones that the standby then has. */
  List<Enqueued> awaitCopied() {
    machines.runFor(2_000);
    Topology map = operator.map();
    List<Enqueued> last =
        story.zones().stream()
            .filter(zone -> map.siteOf(map.zones().groupOf(zone)).equals(SITE))
            .flatMap(zone -> enqueuedIn(zone, _ -> true).reversed().stream().limit(1))
            .toList();
    machines.runFor(1_000);
    return awaitCurrent() ? last : List.of();
  }

  /** Demands that no later split or switch has cost them. A zone that left may have no copy yet. */
  void requireKept(List<Enqueued> copied) {
    copied.stream()
        .filter(it -> !zonesThatLeft.contains(it.zone()))
        .forEach(it -> require(it, /* isServed= */ true, "a task that the standby had is missing"));
  }

  boolean move(String zone, String site) {
    if (!site.isEmpty() && !site.equals(SITE)) {
      zonesThatLeft.add(zone);
    }
    return operator.move(zone, site);
  }

  List<Node> machinesAt(String place) {
    Topology map = operator.map();
    return machines.installed().stream()
        .filter(
            it -> Operator.isIn(map, it) && map.find(it.name()).orElseThrow().site().equals(place))
        .toList();
  }

  /** Returns the new fence, unless the directory made none. The groups have yet to be recovered. */
  Optional<Fence> promote(String to) {
    var _ = story.owners.suspend();
    story.owners.allowSidesToDiffer(true);
    Topology before = operator.map();
    List<NodeId> running = machines.inReach().stream().map(it -> it.config().self()).toList();
    List<NodeId> absent =
        before.nodes().stream().map(Member::node).filter(it -> !running.contains(it)).toList();
    return operator
        .change(new MapChange.Promote(SITE, to, before.version(), absent, Map.of()))
        .flatMap(
            map ->
                Fences.of(map, SITE).stream()
                    .filter(it -> it.version() > before.version())
                    .findFirst());
  }

  /** Like the command, it waits for each running seat's replica, and takes parents first. */
  void recover(Fence fence) {
    for (Fence.Group old : fence.groups()) {
      int group = old.group();
      machines.await(
          "group %d begins its new era".formatted(group),
          3 * PATIENCE_MILLIS,
          () ->
              !operator.map().group(group).owesEra()
                  || (hasAllReplicas(group)
                      && operator.recoverGroup(group)
                      && !operator.map().group(group).owesEra()));
    }
    machines.await(
        "the map has the kept positions",
        PATIENCE_MILLIS,
        () -> latest(fence).groups().stream().allMatch(it -> it.keptTo() != Fence.UNKNOWN));
    machines.world.trace().reach("promoted");
  }

  private boolean hasAllReplicas(int group) {
    Topology map = operator.map();
    return machines.inReach().stream()
        .filter(
            node ->
                Operator.isIn(map, node) && map.replicasOf(group).contains(node.config().self()))
        .allMatch(
            node ->
                node.groups().contains(group)
                    && node.map().group(group).leastEra() >= map.group(group).leastEra());
  }

  /** Returns the fence as the map has it now. */
  Fence latest(Fence fence) {
    return Fences.of(operator.map(), SITE).stream()
        .filter(it -> it.version() == fence.version())
        .findFirst()
        .orElseThrow();
  }

  /** Has the groups that may be resumed give tasks out again. */
  void resume() {
    machines.inReach().forEach(node -> eras.resuming(node.map()));
    operator.resume();
    machines.runFor(100);
    machines.inReach().forEach(node -> eras.resuming(node.map()));
  }

  /** Recovers and resumes the groups that wait, such as the host's own if its disks were lost. */
  void recoverOtherGroups() {
    var _ = story.owners.suspend();
    Topology map = operator.map();
    map.dataGroups()
        .filter(
            group ->
                map.showsFounded(group)
                    && operator.replicasOf(group).stream().noneMatch(it -> it.status().serving()))
        .forEach(operator::recoverGroup);
    resume();
    story.owners.resume();
  }

  void vouch() {
    var _ = operator.change(new MapChange.VouchForFence(SITE, operator.map().version()));
  }

  /** Returns once no member in reach has old data. No map reaches a removed node. */
  void discard() {
    machines.await(
        "the old data is discarded",
        PATIENCE_MILLIS,
        () ->
            operator
                .change(new MapChange.DiscardOldData(SITE, operator.map().version()))
                .isPresent());
    machines.await(
        "the old data is deleted",
        PATIENCE_MILLIS,
        () ->
            machines.inReach().stream()
                .filter(it -> Operator.isIn(operator.map(), it))
                .noneMatch(PromotionStory::hasOldData));
  }

  private static boolean hasOldData(RunningNode node) {
    return node.map()
        .dataGroups()
        .mapToObj(node.host().copies()::copy)
        .anyMatch(it -> it != null && it.copy().isFenced());
  }

  /** From then on, no zone may have two owners. */
  void awaitConfirmed(Fence fence) {
    machines.await(
        "the fence is confirmed",
        PATIENCE_MILLIS,
        () -> latest(fence).state() == Fence.State.CONFIRMED);
    story.owners.resume();
  }

  /**
   * Demands that each zone has its old era's enqueues up to the kept position, and no later one.
   */
  void requireKeptAsTold(Fence promotion) {
    Fence fence = latest(promotion);
    for (String zone : story.zones()) {
      Optional<Fence.Group> owner = fence.group(operator.map().zones().groupOf(zone));
      if (owner.isPresent()) {
        Fence.Group old = owner.get();
        List<Enqueued> all = enqueuedIn(zone, it -> it.era() < old.era());
        all.reversed().stream()
            .filter(it -> it.position() <= old.keptTo())
            .findFirst()
            .ifPresent(
                it ->
                    require(
                        it,
                        /* isServed= */ true,
                        "a task from before the kept position is missing"));
        boolean mayHaveMissedEra = old.formerEra() > 0 && old.keptTo() == 0;
        all.stream()
            .filter(it -> it.position() > old.keptTo() && !mayHaveMissedEra)
            .findFirst()
            .ifPresent(
                it ->
                    require(
                        it, /* isServed= */ false, "a task from after the kept position is there"));
      }
    }
  }

  /** Demands that an undoing has brought back all that the old side had acknowledged. */
  void requireOldSideIsBack(Fence promotion) {
    for (String zone : story.zones()) {
      promotion
          .group(operator.map().zones().groupOf(zone))
          .flatMap(
              old -> enqueuedIn(zone, it -> it.era() < old.era()).reversed().stream().findFirst())
          .ifPresent(
              it ->
                  require(it, /* isServed= */ true, "an undoing has lost a task of the old side"));
    }
  }

  /**
   * Demands that each enqueue in the gap is in a fenced copy, or was set aside with a survivor's.
   */
  void requireGapIsKept(Fence promotion) {
    for (Fence.Group old : latest(promotion).groups()) {
      Optional<Enqueued> last =
          eras.enqueued().stream()
              .filter(
                  it ->
                      it.group() == old.group()
                          && it.era() < old.era()
                          && it.position() > old.keptTo())
              .max(comparingLong(Enqueued::position));
      // No map fences a removed node, and a majority of such nodes can serve on by themselves.
      long removed = old.nodes().stream().filter(it -> operator.map().find(it).isEmpty()).count();
      if (last.isPresent() && 2 * removed < REPLICAS) {
        machines.await(
            "the old side's data is kept",
            PATIENCE_MILLIS,
            () -> machines.running().stream().anyMatch(node -> keeps(node, last.get())));
        machines.world.trace().reach("gap kept");
      }
    }
  }

  private static boolean keeps(RunningNode node, Enqueued task) {
    HostedCopy kept = node.host().copies().copy(task.group());
    return kept != null
        && kept.copy().fenced().isPresent()
        && kept.copy().delivered().position() >= task.position();
  }

  /** Returns them in the order of their positions, which go on through a split. */
  List<Enqueued> enqueuedIn(String zone, Predicate<Enqueued> matches) {
    return eras.enqueued().stream()
        .filter(it -> it.zone().equals(zone) && matches.test(it))
        .sorted(comparingLong(Enqueued::position))
        .toList();
  }

  void require(Enqueued task, boolean isServed, String otherwise) {
    Written sought =
        new Written(task.zone(), task.task(), new NodeId(1), 0, task.group(), task.era(), 0);
    // An old node may serve until it hears of its fence.
    long lastFence =
        Fences.of(operator.map(), SITE).stream().mapToLong(Fence::version).max().orElse(0);
    if (story.isServedSince(lastFence, sought) != isServed) {
      throw new CheckFailure(otherwise, task.toString());
    }
    machines.world.trace().reach(isServed ? "task kept" : "task in the gap");
  }
}
