package io.viewq.group.example;

import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.GroupConfig;
import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.group.Tuning;
import io.viewq.group.local.Environment;
import io.viewq.group.local.HostRecords;
import io.viewq.group.message.Message;
import io.viewq.group.message.Transport;
import io.viewq.group.replica.Replica;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;

/** All that a group needs of its host, for three counters on one thread. */
final class CounterHost {
  private static final List<NodeId> NODES = List.of(new NodeId(1), new NodeId(2), new NodeId(3));

  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Runnable> events = new ArrayDeque<>();
  private final Map<NodeId, Replica> replicas = new TreeMap<>();
  private long nowMillis;

  /** Starts a node with an empty disk. */
  ReplicatedCounter start(int number) {
    NodeId self = new NodeId(number);
    ReplicatedCounter counter = new ReplicatedCounter(() -> replicas.get(self));
    Environment environment =
        new Environment(
            new Incarnation(random.nextLong(), random.nextLong()),
            Clock.following(() -> nowMillis),
            random.split(),
            new MemoryJournal(events::add),
            HostRecords.NONE,
            transportFrom(self),
            events::add,
            new Semaphore(1));
    GroupConfig config = new GroupConfig(self, NODES, Tuning.DEFAULT);
    replicas.put(self, new Replica(config, environment, counter, Checkpoint.ORIGIN));
    replicas.values().forEach(replica -> replicas.keySet().forEach(replica::trust));
    return counter;
  }

  Replica replica(int number) {
    return replicas.get(new NodeId(number));
  }

  void crash(int number) {
    NodeId node = new NodeId(number);
    replicas.remove(node);
    replicas.values().forEach(replica -> replica.suspect(node, "crashed"));
  }

  void run(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += Replica.TICK_MILLIS) {
      replicas.values().forEach(Replica::tick);
      events.add(() -> {});
      while (!events.isEmpty()) {
        events.remove().run();
        replicas.values().forEach(Replica::drain);
      }
    }
  }

  private Transport transportFrom(NodeId from) {
    return new Transport() {
      @Override
      public void send(NodeId to, Message message) {
        events.add(
            () ->
                Optional.ofNullable(replicas.get(to))
                    .ifPresent(replica -> replica.receive(from, message)));
      }

      @Override
      public boolean hasRoom(NodeId to) {
        return true;
      }
    };
  }
}
