package io.viewq.simulator.directory;

import static java.util.Comparator.comparingLong;

import io.viewq.api.backend.Backend.ReplicaState;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Adoption;
import io.viewq.cluster.topology.EraGrant;
import io.viewq.cluster.topology.ForgottenPage;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.MapPage;
import io.viewq.cluster.topology.NodeNumbers;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.ProposalResult;
import io.viewq.cluster.topology.SplitLineage;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.NodeId;
import io.viewq.group.Status;
import io.viewq.group.flush.Consent;
import io.viewq.group.log.Mark;
import io.viewq.node.directory.Founders;
import io.viewq.node.host.HostedReplicas;
import io.viewq.protocol.wire.QuarantineInfo;
import io.viewq.protocol.wire.Request;
import io.viewq.protocol.wire.Resume;
import io.viewq.protocol.wire.Search;
import io.viewq.protocol.wire.Sought;
import io.viewq.simulator.cluster.Node;
import io.viewq.simulator.cluster.NodeFiles;
import io.viewq.simulator.cluster.RunningNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/** Does what the {@code viewq} command does, with the machines that are in reach. */
final class Operator {
  private static final int PROPOSAL_MILLIS = 15_000;
  private static final int RECOVERY_MILLIS = 20_000;

  private final Machines machines;
  private final ClusterConfig cluster;
  private final CustodyChecker custody;

  /** By machine, the groups that were discarded without a majority. */
  private final Map<NodeId, List<Integer>> withoutLastTasks = new HashMap<>();

  private final Set<Address> discarded = new HashSet<>();

  Operator(Machines machines, ClusterConfig cluster, CustodyChecker custody) {
    this.custody = custody;
    this.machines = machines;
    this.cluster = cluster;
  }

  /** Returns the newest map that a node in reach goes by. */
  Topology map() {
    return contact().map();
  }

  /** Installs and starts the first nodes, and gives the word that the cluster is new. */
  void found() {
    for (Node machine : machines.unused().subList(0, cluster.nodes().size())) {
      machine.install(new NodeFiles(new NodeConfig(machine.id(), cluster)));
      machine.start();
    }
    contact().directory().permitFounding();
    machines.await(
        "the groups are founded",
        30_000,
        () -> map().isPublished() && map().dataGroups().allMatch(map()::showsFounded));
  }

  /** Adds that many unused machines to a site, which may be new. Returns whether it could. */
  boolean add(String site, int count) {
    List<Node> added = machines.unused().stream().limit(count).toList();
    MapChange change =
        new MapChange.Add(
            added.stream().map(it -> new MapChange.Newcomer(it.address(), "", site)).toList());
    return added.size() == count && changeAndStart(change, added);
  }

  boolean replace(NodeId node) {
    List<Node> heir = machines.unused().stream().limit(1).toList();
    return !heir.isEmpty()
        && changeAndStart(new MapChange.Replace(node, heir.getFirst().address()), heir);
  }

  /** Removes a node, or else replaces it. */
  void retire(NodeId node) {
    machines.world.trace().reach("node in the way retired");
    if (change(new MapChange.Remove(List.of(node))).isEmpty()) {
      var _ = replace(node);
    }
  }

  void upgrade() {
    machines
        .answer(contact().directory().askPrograms())
        .ifPresent(programs -> change(new MapChange.Upgrade(programs)));
  }

  boolean move(String zone, String site) {
    return change(new MapChange.MoveZones(List.of(zone), site)).isPresent();
  }

  boolean halve(int group, int salt) {
    int earlier = SplitLineage.of(map(), group).halvings().size();
    return change(new MapChange.Halve(group, earlier, salt)).isPresent();
  }

  /** Returns the map that has the change, unless the directory refuses or never answers. */
  Optional<Topology> change(MapChange change) {
    AtomicReference<ProposalResult> result = new AtomicReference<>();
    Proposal proposal = new Proposal(change, /* dryRun= */ false, /* force= */ true);
    custody.proposing(change, map());
    machines.poll(
        PROPOSAL_MILLIS,
        () -> {
          result.set(
              machines
                  .answer(contact().directory().propose(proposal))
                  .orElse(new ProposalResult.Unavailable()));
          return !(result.get() instanceof ProposalResult.Unavailable);
        });
    if (result.get() instanceof ProposalResult.Refused) {
      custody.refused(change);
    }
    String name = change.getClass().getSimpleName();
    Optional<Topology> made =
        result.get() instanceof ProposalResult.Accepted(Topology map)
            ? Optional.of(map)
            : Optional.empty();
    machines.world.trace().reach(name + (made.isPresent() ? " made" : " not made"));
    machines
        .world
        .trace()
        .print(
            "all",
            () ->
                "OPERATOR %s: %s"
                    .formatted(
                        change instanceof MapChange.Remind || change instanceof MapChange.Adopt
                            ? name
                            : change,
                        made.<Object>map(Topology::version).orElse(result.get())));
    made.ifPresent(it -> machines.poll(PROPOSAL_MILLIS, () -> map().version() >= it.version()));
    return made;
  }

  /** Whether no move, split or new site is left after that time. */
  boolean awaitSettled(long limitMillis) {
    return machines.poll(limitMillis, () -> map().isSettled());
  }

  /** Recovers the directory, and waits for the first map that it makes. */
  void recoverDirectory() {
    long before = map().version();
    machines.await(
        "the directory is recovered",
        2 * RECOVERY_MILLIS,
        () -> recover(cluster.directory()) && map().version() > before);
    machines.world.trace().reach("directory recovered");
  }

  /** Recovers the waiting groups that have a majority of their seats in reach. */
  void recoverGroups() {
    Topology map = map();
    List<Integer> waiting =
        map.dataGroups()
            .filter(group -> map.showsFounded(group) && !serves(replicasOf(group)))
            .filter(group -> 2 * seatsInReach(group).size() > map.replicasOf(group).size())
            .boxed()
            .toList();
    if (!waiting.isEmpty() && map.level() < EraGrant.LEVEL) {
      upgrade();
    }
    waiting.forEach(this::recoverGroup);
    resume();
  }

  /** Returns whether the group serves afterwards. It stays quarantined. */
  boolean recoverGroup(int group) {
    machines.world.trace().print("all", () -> "OPERATOR recovers group " + group);
    boolean serves = machines.poll(RECOVERY_MILLIS, () -> recover(group));
    if (serves) {
      machines.world.trace().reach("group recovered");
    }
    return serves;
  }

  /** Returns the site's new machines, which have their files and have yet to start. */
  List<Node> replaceSite(String site, int count) {
    List<Node> heirs = machines.unused().stream().limit(count).toList();
    Optional<Topology> made =
        change(
            new MapChange.ReplaceSite(
                site,
                map().stayingAt(site),
                heirs.stream().map(it -> new MapChange.Newcomer(it.address(), "")).toList()));
    if (made.isEmpty()) {
      return List.of();
    }
    MapPage page = MapPage.of(cluster, made.get());
    heirs.forEach(
        it ->
            it.install(
                new NodeFiles(page.configAt(it.address(), Founders.of(cluster)), made, Set.of())));
    return heirs;
  }

  /** Returns the nodes that know something which the directory lacks, with what they say. */
  Map<RunningNode, ForgottenPage> forgotten() {
    Map<RunningNode, ForgottenPage> pages = new LinkedHashMap<>();
    for (RunningNode node : machines.inReach()) {
      machines
          .answer(node.directory().forgotten(new HostedReplicas(node.host())::isStalled))
          .filter(page -> !page.histories().isEmpty())
          .ifPresent(page -> pages.put(node, page));
    }
    return pages;
  }

  void adopt(ForgottenPage.History history) {
    machines.world.trace().print("all", () -> "OPERATOR adopts " + history.grants());
    machines.world.trace().reach("adopted");
    var _ = change(MapChange.Adopt.of(history.map(), map()));
  }

  /** Discards what those nodes know, and starts the members among them again. */
  void discard(List<RunningNode> nodes) {
    List<Node> ended = new ArrayList<>();
    Topology map = map();
    forgotten()
        .forEach(
            (node, page) -> {
              if (nodes.stream().anyMatch(it -> it.machine().equals(node.machine()))) {
                withoutLastTasks.put(node.machine().id(), page.stalled());
              }
            });
    for (RunningNode node : nodes) {
      machines.world.trace().print(node.machine().id(), () -> "OPERATOR discards");
      if (machines.answer(node.directory().discard(node.host()::setTasksAside)).orElseThrow()) {
        machines.world.trace().reach("discarded");
        ended.add(node.machine());
        discarded.add(node.machine().address());
      }
    }
    ended.forEach(Node::crash);
    ended.stream().filter(machine -> isIn(map, machine)).forEach(Node::start);
  }

  /** Whether that machine's group was discarded with {@code --without-last-tasks}. */
  boolean hasWaivedLastTasks(NodeId machine, int group) {
    return withoutLastTasks.getOrDefault(machine, List.of()).contains(group);
  }

  /**
   * Stops the nodes that can never hear of the recovery, since they have removed all that know of
   * it. {@code viewq status} tells an operator to.
   */
  void stopNodesThatRefuseAll() {
    long era = map().directoryEra();
    List<RunningNode> aware =
        machines.running().stream().filter(it -> it.map().directoryEra() == era).toList();
    for (RunningNode node : machines.running()) {
      if (!node.directory().isFenced()
          && aware.stream().allMatch(it -> NodeNumbers.isRemoved(node.map(), it.config().self()))) {
        machines.world.trace().reach("node stopped that refused all");
        node.machine().crash();
      }
    }
  }

  /** Ends the quarantine of the groups in reach, without which no new site opens. */
  void resume() {
    for (RunningNode node : machines.inReach()) {
      for (ReplicaState replica : machines.answer(node.host().replicas()).orElse(List.of())) {
        if (replica.isQuarantined() && replica.status().role() == Status.Role.SEQUENCER) {
          resume(node, replica.group());
        }
      }
    }
  }

  private static void resume(RunningNode node, int group) {
    Search.Builder search = Search.newBuilder().setSought(Sought.QUARANTINES).setGroup(group);
    ZoneProbes.send(
        node,
        group,
        Request.newBuilder().setSearch(search),
        reply -> {
          for (QuarantineInfo found : reply.getFound().getQuarantinesList()) {
            Resume.Builder resume = Resume.newBuilder().setGroup(group).setEra(found.getEra());
            ZoneProbes.send(node, group, Request.newBuilder().setResume(resume), _ -> {});
          }
        });
  }

  /** Whether the history has a node that has been discarded, and that the cluster does not list. */
  boolean hasGivenUp(ForgottenPage.History history) {
    return history.map().nodes().stream()
        .anyMatch(it -> discarded.contains(it.address()) && !map().lists(it.node(), history.map()));
  }

  /** Starts the machines that had been removed, if an adoption has brought them back. */
  void startReturnedNodes() {
    Topology map = map();
    for (Node machine : machines.installed()) {
      if (!machine.isRunning() && isIn(map, machine)) {
        machine.install(
            new NodeFiles(machine.files().config(), Optional.of(map), machine.files().founded()));
        machine.wipe();
        machine.start();
      }
    }
  }

  /** Whether {@code viewq cluster discard} would go ahead. */
  boolean mayDiscard(RunningNode node) {
    Topology map = map();
    return !node.directory().isFenced()
        || new Adoption(map, node.map())
            .groupsThatMayNeed(node.config().self()).stream()
                .allMatch(
                    group ->
                        2 * replicasOf(group).stream().filter(it -> it.status().ready()).count()
                            > map.replicasOf(group).size());
  }

  /** Gives the word once, unless the group serves. Returns whether it does. */
  private boolean recover(int group) {
    List<ReplicaState> replicas = replicasOf(group);
    if (serves(replicas)) {
      return true;
    }
    Mark newest =
        replicas.stream()
            .flatMap(it -> it.logEnd().stream())
            .reduce(Mark.ORIGIN, (one, other) -> other.isAfter(one) ? other : one);
    Consent consent = new Consent(newest, /* mayStartEmpty= */ true);
    for (RunningNode node : seatsInReach(group)) {
      var _ = node.host().recover(it -> Optional.of(consent).filter(_ -> it == group));
    }
    machines.runFor(1_000);
    return false;
  }

  private static boolean serves(List<ReplicaState> replicas) {
    return replicas.stream().anyMatch(it -> it.status().serving());
  }

  List<ReplicaState> replicasOf(int group) {
    return seatsInReach(group).stream()
        .flatMap(node -> machines.answer(node.replicas()).orElse(List.of()).stream())
        .filter(replica -> replica.group() == group)
        .toList();
  }

  private List<RunningNode> seatsInReach(int group) {
    Topology map = map();
    return machines.inReach().stream()
        .filter(
            node ->
                isIn(map, node)
                    && !node.directory().isFenced()
                    && map.replicasOf(group).contains(node.config().self()))
        .toList();
  }

  static boolean isIn(Topology map, RunningNode node) {
    return isIn(map, node.machine());
  }

  static boolean isIn(Topology map, Node machine) {
    return map.find(machine.name())
        .filter(it -> it.address().equals(machine.address()))
        .isPresent();
  }

  private boolean changeAndStart(MapChange change, List<Node> added) {
    Optional<Topology> made = change(change);
    for (Node machine : made.isPresent() ? added : List.<Node>of()) {
      Address address = machine.address();
      MapPage page = MapPage.of(cluster, made.orElseThrow());
      machine.install(new NodeFiles(page.configAt(address, Founders.of(cluster))));
      machine.start();
    }
    return made.isPresent();
  }

  private RunningNode contact() {
    return machines.inReach().stream()
        .filter(node -> isIn(node.map(), node))
        .max(comparingLong(node -> node.map().version()))
        .orElseThrow();
  }
}
