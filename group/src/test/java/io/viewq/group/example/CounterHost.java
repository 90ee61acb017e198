package io.viewq.group.example;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.EntryMemory;
import io.viewq.group.GroupConfig;
import io.viewq.group.Incarnation;
import io.viewq.group.NodeId;
import io.viewq.group.Seed;
import io.viewq.group.TransferSlots;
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
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** All that a group needs of its host, for three counters on one thread. */
final class CounterHost {
  private static final List<NodeId> NODES = List.of(new NodeId(1), new NodeId(2), new NodeId(3));

  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Runnable> events = new ArrayDeque<>();
  private final Map<NodeId, Replica> replicas = new TreeMap<>();
  private final IntFunction<EntryMemory> memoryOf;
  private long nowMillis;

  /** Whether the links can take more bulk data. */
  boolean linksHaveRoom = true;

  /** Decides which messages arrive. */
  Predicate<Message> network = _ -> true;

  CounterHost() {
    this(_ -> new EntryMemory(8 << 20, 8 << 20, 8 << 20));
  }

  /** Hosts one of several groups on the same nodes, whose memory it shares with the others. */
  CounterHost(IntFunction<EntryMemory> memoryOf) {
    this.memoryOf = memoryOf;
  }

  /** Starts a node with an empty disk. */
  ReplicatedCounter start(int number) {
    ReplicatedCounter counter = new ReplicatedCounter(() -> replica(number));
    start(number, counter, emptyJournal());
    return counter;
  }

  /** Starts a node whose disk holds only a restored backup. */
  void restore(int number, Seed backup) {
    ReplicatedCounter counter = new ReplicatedCounter(() -> replica(number));
    start(number, counter, emptyJournal(), backup.checkpointFor(NODES));
  }

  void start(int number, Application application, MemoryJournal journal) {
    start(number, application, journal, Checkpoint.ORIGIN);
  }

  private void start(int number, Application application, MemoryJournal journal, Checkpoint saved) {
    NodeId self = new NodeId(number);
    Environment environment =
        new Environment(
            new Incarnation(random.nextLong(), random.nextLong()),
            Clock.following(() -> nowMillis),
            random.split(),
            journal,
            HostRecords.NONE,
            transportFrom(self),
            events::add,
            new TransferSlots(1),
            memoryOf.apply(number));
    GroupConfig config = new GroupConfig(self, NODES, Tuning.DEFAULT);
    replicas.put(self, new Replica(config, environment, application, saved));
    replicas.values().forEach(replica -> replicas.keySet().forEach(replica::trust));
  }

  MemoryJournal emptyJournal() {
    return new MemoryJournal(events::add);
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
        if (!network.test(message)) {
          return;
        }
        events.add(
            () ->
                Optional.ofNullable(replicas.get(to))
                    .ifPresent(replica -> replica.receive(from, message)));
      }

      @Override
      public boolean hasRoom(NodeId to) {
        return linksHaveRoom;
      }
    };
  }
}
