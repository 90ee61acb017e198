package io.viewq.simulator.cluster;

import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.ConfigException;
import io.viewq.cluster.topology.Editor;
import io.viewq.cluster.topology.MapChange;
import io.viewq.cluster.topology.Placement;
import io.viewq.cluster.topology.Proposal;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Assignment;
import io.viewq.group.NodeId;
import io.viewq.protocol.ZoneTable;
import io.viewq.simulator.core.World;
import io.viewq.simulator.observe.Observation.LevelRose;
import io.viewq.simulator.observe.Observation.Wished;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The registry of a cluster with sites. The directory's own {@link Editor} makes its maps. */
public final class EditedRegistry extends Registry {
  private final Setup setup;
  private final World world;
  private final Editor editor;
  private Topology map;
  private ZoneTable zones;

  EditedRegistry(Setup setup, ClusterConfig config, World world) {
    this.setup = setup;
    this.world = world;
    editor = new Editor(config);
    map = Topology.of(config);
    zones = map.zones();
  }

  public Topology map() {
    return map;
  }

  /** Does what {@code viewq cluster add} does for the {@linkplain Sites#added added site}. */
  public void addSite() {
    String site = setup.sites().added();
    change(
        new MapChange.Add(
            setup.nodesOf(site).stream()
                .map(node -> new MapChange.Newcomer(Setup.addressOf(node), "", site))
                .toList()));
  }

  /** Removes that site's nodes again, unless it has its groups by now. */
  public void callSiteOff() {
    if (map.plannedSite(setup.sites().added()).isPresent()) {
      world.trace().reach("site called off");
      change(new MapChange.Remove(setup.nodesOf(setup.sites().added())));
    }
  }

  /**
   * Asks the nodes now what they run, as {@code viewq cluster upgrade} does.
   *
   * @return gives their answers to the directory, which may refuse to raise the level
   */
  public Runnable askForUpgrade(List<Node> nodes) {
    List<MapChange.NodeProgram> answers = new ArrayList<>();
    Map<NodeId, Integer> highest = new HashMap<>();
    for (Node node : nodes) {
      node.answeringProgram()
          .ifPresent(
              program -> {
                answers.add(new MapChange.NodeProgram(node.id(), program));
                highest.put(node.id(), program.highestLevel());
              });
    }
    return () -> {
      int before = map.level();
      try {
        change(Proposal.of(new MapChange.Upgrade(answers)));
      } catch (ConfigException _) {
        world.trace().reach("upgrade refused");
      }
      if (map.level() != before) {
        world.trace().reach("level raised");
        world.report(
            new LevelRose(
                map.level(),
                map.nodes().stream().map(it -> highest.getOrDefault(it.node(), 0)).toList()));
      }
    };
  }

  /**
   * Does what {@code viewq zone move} or {@code viewq cluster split} does.
   *
   * @throws io.viewq.cluster.config.ConfigException if the directory refuses
   */
  public void split(MapChange command, boolean force) {
    change(new Proposal(command, /* dryRun= */ false, force));
  }

  /** Whether that site has its groups. */
  public boolean isSiteOpen() {
    return map.site(setup.sites().added()).isPresent();
  }

  @Override
  public Assignment of(int group) {
    return map.group(group).assignment();
  }

  @Override
  public List<Integer> groups() {
    return zones.groups();
  }

  @Override
  public int groupOf(String zone) {
    return zones.groupOf(zone);
  }

  @Override
  public int firstGroupOf(String zone) {
    int group = groupOf(zone);
    while (zones.parentOf(group).isPresent()) {
      group = zones.parentOf(group).orElseThrow();
    }
    return group;
  }

  @Override
  boolean isAtRest() {
    return map.sitesUnderWay().isEmpty()
        && map.splitsUnderWay().isEmpty()
        && groups().stream().map(map::group).allMatch(Placement::hasArrived);
  }

  @Override
  long version() {
    return map.version();
  }

  @Override
  void take(MapChange.Report report) {
    change(report);
  }

  @Override
  Topology firstMap(ClusterConfig config) {
    return withoutDirectory(Topology.of(config));
  }

  @Override
  Consumer<Node> news() {
    Topology present = map;
    return node -> {
      // As on a real node, a map from before it was added is passed over.
      if (present.version() > node.map().version() && present.lastNumber() >= node.id().number()) {
        node.follow(withoutDirectory(present));
      }
    };
  }

  private void change(MapChange change) {
    change(new Proposal(change, /* dryRun= */ false, /* force= */ true));
  }

  private void change(Proposal proposal) {
    Topology edited = editor.apply(map, proposal);
    if (edited.splits().size() > setup.sites().splits()) {
      throw new ConfigException("the setup allows no further split");
    }
    if (!edited.equals(map)) {
      map = Editor.publish(edited);
      zones = map.zones();
      world
          .trace()
          .print("all", () -> "MAP %d after %s".formatted(map.version(), proposal.change()));
      groups().forEach(group -> world.report(new Wished(group, of(group).wish())));
    }
  }

  private Topology withoutDirectory(Topology real) {
    if (real.groups().isEmpty()) {
      return real;
    }
    List<Placement> groups = new ArrayList<>(real.groups());
    List<NodeId> nowhere = List.of(new NodeId(setup.nodes().size() + 1));
    groups.set(
        real.directory(),
        new Placement(Assignment.founding(nowhere), nowhere, /* founded= */ true));
    return real.withGroups(groups);
  }
}
