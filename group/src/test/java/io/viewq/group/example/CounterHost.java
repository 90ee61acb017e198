package io.viewq.group.example;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.EntryMemory;
import io.viewq.group.GroupConfig;
import io.viewq.group.Journal;
import io.viewq.group.NodeId;
import io.viewq.group.Seed;
import io.viewq.group.Tuning;
import io.viewq.group.message.Message;
import io.viewq.group.rehearsal.MemoryHost;
import io.viewq.group.replica.Replica;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Hosts three counters. */
final class CounterHost extends MemoryHost {
  private static final List<NodeId> NODES = List.of(new NodeId(1), new NodeId(2), new NodeId(3));

  private final IntFunction<EntryMemory> memoryOf;

  /** Whether the links can take more bulk data. */
  boolean linksHaveRoom = true;

  /** Decides which messages arrive. */
  Predicate<Message> network = _ -> true;

  CounterHost() {
    this(_ -> new EntryMemory(8 << 20, 8 << 20, 8 << 20));
  }

  /** Hosts one of several groups on the same nodes, whose memory it shares with the others. */
  CounterHost(IntFunction<EntryMemory> memoryOf) {
    super(new SplittableRandom(1));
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

  void start(int number, Application application, Journal journal) {
    start(number, application, journal, Checkpoint.ORIGIN);
  }

  private void start(int number, Application application, Journal journal, Checkpoint saved) {
    GroupConfig config = new GroupConfig(new NodeId(number), NODES, Tuning.DEFAULT);
    start(config, application, journal, memoryOf.apply(number), saved);
  }

  Replica replica(int number) {
    return replicas.get(new NodeId(number));
  }

  void crash(int number) {
    NodeId node = new NodeId(number);
    replicas.remove(node);
    replicas.values().forEach(replica -> replica.suspect(node, "crashed"));
  }

  /**
   * Brings back a replica that has been left out since its {@link #crash}, with all that it had.
   */
  void resume(int number, Replica replica) {
    replicas.put(new NodeId(number), replica);
    replicas.values().forEach(it -> replicas.keySet().forEach(it::trust));
  }

  @Override
  protected boolean carries(Message message) {
    return network.test(message);
  }

  @Override
  protected boolean linksHaveRoom() {
    return linksHaveRoom;
  }
}
