package io.viewq.simulator.cluster;

import io.viewq.cluster.config.NodeConfig;
import io.viewq.cluster.topology.Topology;
import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.GroupConfig;
import io.viewq.group.NodeId;
import io.viewq.group.local.Environment;
import io.viewq.group.replica.Replica;
import io.viewq.node.directory.Directory;
import io.viewq.node.directory.FoundingPermit;
import io.viewq.node.directory.MapCache;
import io.viewq.node.directory.ReportedFoundings;
import io.viewq.node.directory.SeedFile;
import io.viewq.node.host.Host;
import io.viewq.node.host.ReplicaTap;
import io.viewq.node.peer.BadFrameException;
import io.viewq.node.peer.Hello;
import io.viewq.node.peer.Introduction;
import io.viewq.node.peer.PeerIdentity;
import io.viewq.node.peer.Purpose;
import io.viewq.service.ApplyFailure;
import java.io.IOException;
import java.util.Optional;

/** A process's real {@link Directory}, with all that a node puts around it. */
final class ProcessDirectory {
  private static final int REMOVED_MILLIS = 1_000;

  /** What each end of a link has said. */
  record Hellos(Hello caller, Hello answer) {}

  final NodeConfig config;
  final MapCache cache;
  final Directory directory;
  final ReportedFoundings founded;
  final Lane lane;

  private final Node node;
  private final PeerIdentity identity;

  ProcessDirectory(SimulatedProcess process, NodeConfig config) throws IOException {
    this.config = config;
    node = process.node;
    lane = process.newCpuLane();
    cache = new MapCache(config, new Seed(), node.disk);
    identity = new PeerIdentity(config, node.dice.generator().nextLong(), null, cache);
    directory =
        new Directory(
            config,
            cache,
            new FoundingPermit(config.cluster(), Optional.empty(), node.clock),
            process.storage,
            node.clock,
            lane,
            new SimulatedDirectoryLinks(process, this),
            identity.process());
    founded = new ReportedFoundings(config.self(), new SimulatedFoundings(process), cache);
    directory.watch(_ -> founded.check());
  }

  /** Whether a link that the other has would outlast this one's present map. */
  boolean takesNameOf(ProcessDirectory other) {
    try {
      identity.requireRightToLink(other.identity.hello(config.self(), Purpose.DATA));
      return true;
    } catch (BadFrameException _) {
      return false;
    }
  }

  Introduction introductionOf(Hello hello) {
    return identity.introductionOf(hello);
  }

  /** Like a real one, the process ends once its saved map shows that it has been removed. */
  void start(Host host) {
    if (cache.get().find(config.self()).isEmpty()) {
      lane.execute(node::crash);
    }
    directory.start(
        saved -> {
          host.follow(saved);
          if (saved.find(config.self()).isEmpty()) {
            lane.after(REMOVED_MILLIS, node::crash);
          }
        },
        host::groupsWithData);
  }

  /** The checkers of a group's history count on one machine for each name, and so stay out. */
  ReplicaTap tap() {
    return new ReplicaTap() {
      @Override
      public Replica start(
          int group,
          GroupConfig replica,
          Environment environment,
          Application application,
          Checkpoint saved) {
        return new Replica(
            replica, environment, new DurableSnapshots(application, node.stores, group), saved);
      }

      @Override
      public Application applicationOfCopy(int group, Application application, Checkpoint saved) {
        return new DurableSnapshots(application, node.stores, group);
      }

      @Override
      public void failed(int group, ApplyFailure failure) {
        throw new IllegalStateException(failure.thrown());
      }
    };
  }

  /** Whether its map has that name at the machine's address. */
  boolean finds(NodeId name, Node machine) {
    return cache.get().find(name).filter(it -> it.address().equals(machine.address())).isPresent();
  }

  /** Calls the other by that name, and returns the hellos unless either end refuses. */
  Optional<Hellos> greet(ProcessDirectory other, NodeId name, Purpose purpose) {
    Hello hello = identity.hello(name, purpose);
    Hello answer = other.identity.answerTo(hello);
    try {
      other.identity.admit(hello);
      identity.admit(answer);
      return Optional.of(new Hellos(hello, answer));
    } catch (BadFrameException _) {
      node.world.trace().reach("hello refused");
      return Optional.empty();
    }
  }

  private final class Seed implements SeedFile {
    @Override
    public Optional<Topology> read() {
      return node.files().seed();
    }

    @Override
    public void write(Topology map) {
      node.saveSeed(map);
    }
  }
}
