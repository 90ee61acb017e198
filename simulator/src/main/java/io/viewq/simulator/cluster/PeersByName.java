package io.viewq.simulator.cluster;

import static java.util.stream.Collectors.toCollection;

import io.viewq.group.NodeId;
import io.viewq.group.detector.Heartbeat;
import io.viewq.group.detector.LinkMeter;
import io.viewq.group.message.Flow;
import io.viewq.group.message.Message;
import io.viewq.group.message.Transport;
import io.viewq.node.peer.Peers;
import io.viewq.node.peer.Purpose;
import io.viewq.simulator.observe.Observation.Carried;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The links of a process that has {@link NodeFiles}. Its host speaks of names and the network of
 * machines, and as on real sockets only the hello says which machine has a name.
 */
final class PeersByName implements Peers {
  /** How often it looks for machines that have been installed under a name that it wants. */
  private static final int LOOKUP_MILLIS = 500;

  private final SimulatedProcess process;
  private final SimulatedPeers machines;
  private final Map<NodeId, NodeId> machineByName = new HashMap<>();
  private Set<NodeId> wanted = Set.of();

  PeersByName(SimulatedProcess process, SimulatedPeers machines) {
    this.process = process;
    this.machines = machines;
  }

  /** Whether one has the other's address, both accept the hello, and neither name is in use. */
  boolean mayLinkTo(PeersByName other) {
    return hasSeatFor(other) && other.hasSeatFor(this) && (calls(other) || other.calls(this));
  }

  private boolean calls(PeersByName other) {
    ProcessDirectory own = process.directory();
    ProcessDirectory theirs = other.process.directory();
    NodeId name = theirs.config.self();
    return own.finds(name, other.process.node) && own.greet(theirs, name, Purpose.DATA).isPresent();
  }

  private boolean hasSeatFor(PeersByName other) {
    return machineOf(other.process.directory().config.self())
        .filter(it -> !it.equals(other.machines.self) && machines.connectionTo(it) != null)
        .isEmpty();
  }

  @Override
  public Data openData(DataListener listener) {
    Data links = machines.openData(new FromMachines(listener));
    process.ordering.every(LOOKUP_MILLIS, () -> links.setPeers(wantedMachines()));
    return new Data() {
      @Override
      public void setPeers(Set<NodeId> names) {
        wanted = names;
        links.setPeers(wantedMachines());
      }

      @Override
      public void setReading(boolean reading) {
        links.setReading(reading);
      }

      @Override
      public void probe() {
        links.probe();
      }

      @Override
      public int levelOf(NodeId peer) {
        return machineOf(peer).map(links::levelOf).orElse(0);
      }

      @Override
      public Transport transport(int group) {
        return new ToMachines(links.transport(group));
      }
    };
  }

  @Override
  public Heartbeats openHeartbeats(HeartbeatListener listener) {
    Heartbeats links =
        machines.openHeartbeats(
            new HeartbeatListener() {
              @Override
              public void received(NodeId from, Heartbeat heartbeat) {
                nameOf(from)
                    .filter(_ -> machines.connectionTo(from) != null)
                    .ifPresent(name -> listener.received(name, heartbeat));
              }

              @Override
              public void refused(NodeId peer) {
                nameOf(peer).ifPresent(listener::refused);
              }
            });
    return new Heartbeats() {
      @Override
      public void setPeers(Set<NodeId> names) {}

      @Override
      public void send(NodeId to, Heartbeat heartbeat) {
        machineOf(to).ifPresent(machine -> links.send(machine, heartbeat));
      }
    };
  }

  @Override
  public LinkMeter meter() {
    LinkMeter meter = machines.meter();
    return peer -> machineOf(peer).map(meter::read).orElse(LinkMeter.Reading.NONE);
  }

  /** A real link looks at its hello again with each new map. */
  private boolean keepsLinkTo(NodeId machine) {
    SimulatedProcess other = process.node.cluster.node(machine).process();
    return other == null || process.directory().takesNameOf(other.directory());
  }

  private Set<NodeId> wantedMachines() {
    return process.node.cluster.nodes().stream()
        .filter(machine -> machine.hasFiles() && wanted.contains(machine.name()))
        .map(Node::id)
        .collect(toCollection(TreeSet::new));
  }

  private Optional<NodeId> machineOf(NodeId name) {
    return Optional.ofNullable(machineByName.get(name));
  }

  private Optional<NodeId> nameOf(NodeId machine) {
    return Optional.of(process.node.cluster.node(machine).name())
        .filter(name -> machine.equals(machineByName.get(name)));
  }

  private final class FromMachines implements DataListener {
    private final DataListener host;

    FromMachines(DataListener host) {
      this.host = host;
    }

    @Override
    public void received(NodeId from, int group, Message message) {
      if (!keepsLinkTo(from)) {
        machines.refuse(from);
        return;
      }
      nameOf(from)
          .ifPresent(
              name -> {
                process.node.world.report(new Carried(from, machines.self, group));
                host.received(name, group, message);
              });
    }

    @Override
    public void connected(NodeId machine) {
      NodeId name = process.node.cluster.node(machine).name();
      machineByName.put(name, machine);
      host.connected(name);
    }

    @Override
    public void disconnected(NodeId machine) {
      nameOf(machine).ifPresent(host::disconnected);
    }

    @Override
    public void hasRoomAgain(NodeId machine) {
      nameOf(machine).ifPresent(host::hasRoomAgain);
    }
  }

  private final class ToMachines implements Transport {
    private final Transport network;

    ToMachines(Transport network) {
      this.network = network;
    }

    @Override
    public void send(NodeId to, Message message) {
      machineOf(to).ifPresent(machine -> network.send(machine, message));
    }

    @Override
    public boolean hasRoom(NodeId to) {
      return machineOf(to).filter(network::hasRoom).isPresent();
    }

    @Override
    public Flow flowTo(NodeId peer) {
      return machineOf(peer).map(network::flowTo).orElse(Flow.STUCK);
    }
  }
}
