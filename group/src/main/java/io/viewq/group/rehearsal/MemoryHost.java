package io.viewq.group.rehearsal;

import io.viewq.group.Application;
import io.viewq.group.Checkpoint;
import io.viewq.group.Clock;
import io.viewq.group.EntryMemory;
import io.viewq.group.GroupConfig;
import io.viewq.group.Incarnation;
import io.viewq.group.Journal;
import io.viewq.group.NodeId;
import io.viewq.group.TransferSlots;
import io.viewq.group.local.Environment;
import io.viewq.group.local.HostRecords;
import io.viewq.group.message.Message;
import io.viewq.group.message.Transport;
import io.viewq.group.replica.Replica;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** All that a group needs of its hosts, for all its replicas on one thread and a made-up clock. */
public class MemoryHost {

  /** Those that run. One that is taken out gets no ticks and no messages. */
  protected final Map<NodeId, Replica> replicas = new TreeMap<>();

  private final RandomGenerator random;
  private final Queue<Runnable> events = new ArrayDeque<>();
  private long nowMillis;

  protected MemoryHost(RandomGenerator random) {
    this.random = random;
  }

  /** Starts a replica, which all the others trust. */
  protected final void start(
      GroupConfig config,
      Application application,
      Journal journal,
      EntryMemory memory,
      Checkpoint saved) {
    Environment environment =
        new Environment(
            new Incarnation(random.nextLong(), random.nextLong()),
            Clock.following(() -> nowMillis),
            random,
            journal,
            HostRecords.NONE,
            transportFrom(config.self()),
            events::add,
            new TransferSlots(1),
            memory);
    replicas.put(config.self(), new Replica(config, environment, application, saved));
    replicas.values().forEach(replica -> replicas.keySet().forEach(replica::trust));
  }

  public final Journal emptyJournal() {
    return new MemoryJournal(events::add);
  }

  public final void run(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += Replica.TICK_MILLIS) {
      replicas.values().forEach(Replica::tick);
      do {
        for (int due = events.size(); due > 0; due--) {
          events.remove().run();
        }
        replicas.values().forEach(Replica::drain);
      } while (!events.isEmpty());
    }
  }

  /** Decides which messages the network carries. */
  protected boolean carries(Message message) {
    return true;
  }

  protected boolean linksHaveRoom() {
    return true;
  }

  private Transport transportFrom(NodeId from) {
    return new Transport() {
      @Override
      public void send(NodeId to, Message message) {
        if (carries(message)) {
          events.add(() -> arrive(from, to, message));
        }
      }

      @Override
      public boolean hasRoom(NodeId to) {
        return linksHaveRoom();
      }
    };
  }

  private void arrive(NodeId from, NodeId to, Message message) {
    Replica receiver = replicas.get(to);
    if (receiver != null) {
      receiver.receive(from, Message.decode(ByteBuffer.wrap(message.encode())));
    }
  }
}
